// Fault 1 of K180 without Lineal. A stub replaces the leader, sends one update, and records what the session pushes.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { LiveStoreEvent } from "@livestore/common/schema";
import { createStorePromise } from "@livestore/livestore";
import { Effect, LogLevel, Stream } from "@livestore/utils/effect";
import { events, notes, schema } from "./app.mjs";

const pushed = [];
const updateLatch = Effect.unsafeMakeLatch();
const createUpdate = () => {
  const { name, seqNum, parentSeqNum } = pushed[0];
  const event = { name, seqNum, parentSeqNum, args: { text: "remote" }, clientId: "b", sessionId: "b" };
  return { payload: { _tag: "upstream-advance", newEvents: [new LiveStoreEvent.Client.EncodedWithMeta(event)] } };
};
const stub = {
  pull: () => Stream.concat(Stream.fromEffect(Effect.map(updateLatch.await, createUpdate)), Stream.never),
  push: (batch) => Effect.sync(() => pushed.push(...batch)),
};
const adapter = (options) =>
  Effect.map(makeAdapter({ storage: { type: "in-memory" } })(options), (session) => {
    return { ...session, leaderThread: { ...session.leaderThread, events: stub } };
  });
const store = await createStorePromise({ schema, adapter, storeId: "notes", logLevel: LogLevel.Warning });
const texts = Array.from({ length: 10 }, (_, index) => `a${index}`);
for (const text of texts) {
  store.commit(events.noteAdded({ text }));
  if (pushed.length > 0 && !process.argv.includes("--control")) updateLatch.unsafeOpen();
  await sleep(0);
}
await sleep(2000);
const missing = texts.filter((text) => !pushed.some(({ args }) => args.text === text));
const view = store.query(notes.orderBy("position", "asc")).map(({ text }) => text);
console.log(`expected a push of every commit; actual: missing [${missing}], view [${view}]`);
process.exit(missing.length > 0 ? 1 : 0);
