import { makeAdapter } from "@livestore/adapter-node";
import type { Adapter } from "@livestore/common";
import { createStorePromise } from "@livestore/livestore";
import { Cause, Effect, FiberId, LogLevel, Stream } from "@livestore/utils/effect";
import { expect, onTestFinished, test } from "vitest";
import { guardAdapter } from "../src/index.js";
import { createStoreId } from "./support/device.js";
import { events, schema } from "./support/schema.js";

test("a guarded session repeats the requests that a shared worker interrupts", async () => {
  const interruption = Cause.interrupt(FiberId.none);
  let [pullCount, pushCount] = [0, 0];
  // The first pull and the first push are interrupted, and the second push after the leader has applied it.
  const adapter: Adapter = (options) =>
    Effect.map(makeAdapter({ storage: { type: "in-memory" } })(options), (session) => {
      const { leaderThread } = session;
      const { pull, push } = leaderThread.events;
      const interrupted: typeof leaderThread.events = {
        ...leaderThread.events,
        pull: (options) => (++pullCount === 1 ? Stream.failCause(interruption) : pull(options)),
        push: (batch) => {
          if (++pushCount > 2) return push(batch);
          return Effect.zipRight(pushCount === 1 ? Effect.void : push(batch), Effect.failCause(interruption));
        },
      };
      return { ...session, leaderThread: { ...leaderThread, events: interrupted } };
    });
  const storeId = createStoreId();
  const store = await createStorePromise({ schema, adapter: guardAdapter(adapter), storeId, logLevel: LogLevel.None });
  onTestFinished(() => store.shutdownPromise());
  for (const text of ["first", "second"]) {
    store.commit(events.noteAdded({ text }));
    await expect.poll(() => store.syncStatus().pendingCount).toBe(0);
  }
  const { pending } = (await store._dev.syncStates()).leader;
  expect(pending.map(({ args }) => args.text)).toEqual(["first", "second"]);
});
