import { expect, test } from "vitest";
import { createRecord } from "../src/eventlog/record.js";
import { drop, keep, replace } from "../src/index.js";
import { readGroup, replayGroup } from "../src/syncstate/group.js";
import { Layer } from "../src/syncstate/layer.js";
import { LocalView } from "../src/syncstate/local-view.js";
import { type PendingEvent, PendingList } from "../src/syncstate/pending.js";
import { type AppFunctions, reduceForeign } from "../src/syncstate/replay.js";
import { StoredView } from "../src/syncstate/stored-view.js";

/** Each event of this device is an operation, which is its type, on two keys. */
function createDevice() {
  const counts = { event: 0, replay: 0 };
  const app: AppFunctions = {
    reduce(transaction, { type, data }) {
      const [source, target] = data as [string, string];
      if (type === "copy") transaction.set(target, transaction.get(source) ?? null);
      else if (type === "delete") transaction.delete(target);
      else if (type === "count") transaction.set(target, JSON.stringify(transaction.scan(source.slice(1))).length % 3);
      else if (type === "last") {
        const [entry] = transaction.scan("", { before: source, limit: 1, reverse: true });
        transaction.set(target, [entry?.[0] ?? null, transaction.count(source.slice(1))]);
      } else if (type === "order") transaction.set(target, source < target ? { x: 1, y: 1 } : { y: 1, x: 1 });
      else transaction.set(target, [source]);
      if (type === "fail" && transaction.get(source)) throw new Error("source exists");
    },
    rebase(view, { type, data }) {
      counts.replay++;
      if (!["drop", "replace"].includes(type) || !view.get((data as [string])[0])) return keep();
      return type === "drop" ? drop("source exists") : replace({ type: "copy", data });
    },
    skipEvent: () => true,
  };
  const [confirmed, pending] = [new Layer(new StoredView()), new PendingList("device")];
  const local = new LocalView(app, confirmed, pending);
  const createEvent = (type: string, source: unknown, target: unknown) => {
    const dataJson = JSON.stringify([`${source}`, `${target}`]);
    return createRecord({ clientId: "device", id: `${counts.event++}`, type, conflictKeys: null, dataJson });
  };
  const confirmEvent = (record: ReturnType<typeof createEvent>) => {
    const firstWrite = confirmed.nextWrite;
    reduceForeign(app, confirmed, record);
    local.invalidateWrites(firstWrite);
    confirmed.mergeIntoStored();
  };
  const resolveEvent = (event: PendingEvent, kind: "confirmed" | "dropped") => {
    if (kind === "confirmed") confirmEvent(event.original);
    pending.resolve(event, { kind, record: event.original, isReplaced: false, reason: "" }, 0);
    local.invalidateEvent(event);
    pending.takeOutcomes(0);
  };
  return { counts, app, confirmed, pending, local, createEvent, confirmEvent, resolveEvent };
}

test("the local view equals a full replay", () => {
  let state = 1;
  const drawItem = <T>(items: readonly T[]) => {
    state = (state * 48271) % (2 ** 31 - 1);
    return items[state % items.length] as T;
  };
  const keys = ["a", "aa", "ab", "b", "ba", "bb", "aab"];
  const types = ["set", "copy", "delete", "count", "last", "order", "fail", "drop", "replace"];
  for (let run = 0; run < 100; run++) {
    const { app, confirmed, pending, local, createEvent, confirmEvent, resolveEvent } = createDevice();
    const drawEvent = () => createEvent(drawItem(types), drawItem(keys), drawItem(keys));
    for (let step = 0; step < 200; step++) {
      const unresolved = pending.events.filter((event) => !event.resolution);
      const action = drawItem(["commit", "group", "foreign", "own", "own", "drop", "query", "query"]);
      if (action === "commit") pending.add(drawEvent(), {});
      if (action === "group") for (let count = 0; count < 3; count++) pending.add(drawEvent(), { groupId: `${step}` });
      if (action === "foreign") confirmEvent(drawEvent());
      if (action === "own" && unresolved[0]) resolveEvent(unresolved[0], "confirmed");
      if (action === "drop" && unresolved[0]) resolveEvent(drawItem(unresolved), "dropped");
      if (action !== "query") continue;
      const [expected, expectedRecords] = [new Layer(confirmed), [] as string[]];
      for (let index = 0; index < pending.events.length;) {
        const group = pending.events[index]?.resolution ? [] : readGroup(pending.events, index);
        for (const { version } of replayGroup(app, expected, group)) {
          if (!version.drop) expectedRecords.push(version.record.id + version.record.type);
        }
        index += Math.max(group.length, 1);
      }
      expect(JSON.stringify(local.updateView().scan(""))).toBe(JSON.stringify(expected.scan("")));
      expect(local.listRecords().map(({ id, type }) => id + type)).toEqual(expectedRecords);
    }
  }
});

test("only the events whose reads have changed are replayed", () => {
  const { counts, pending, local, createEvent, confirmEvent, resolveEvent } = createDevice();
  // Ten chains of copies, in which event i reads what event i-10 wrote.
  for (let index = 0; index < 1000; index++) pending.add(createEvent("copy", index, index + 10), {});
  const countReplays = (change: () => void) => {
    local.updateView();
    counts.replay = 0;
    change();
    local.updateView();
    return counts.replay;
  };
  expect(countReplays(() => confirmEvent(createEvent("set", "value", "unrelated")))).toBe(0);
  expect(countReplays(() => resolveEvent(pending.events[0] as PendingEvent, "confirmed"))).toBe(0);
  expect(countReplays(() => confirmEvent(createEvent("set", "value", 5)))).toBe(100);
  expect(countReplays(() => confirmEvent(createEvent("set", "value", 5)))).toBe(0);
});
