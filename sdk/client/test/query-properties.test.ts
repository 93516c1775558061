// Seeded properties of scans, indexes, memoized queries and the feed, against a naive model.
import { expect, test } from "vitest";
import { createRecord } from "../src/eventlog/record.js";
import { drop, type IndexKey, type Json, keep, type QueryView, type Reducer, type ViewIndex } from "../src/index.js";
import { QueryEngine } from "../src/query/engine.js";
import { Layer } from "../src/syncstate/layer.js";
import { LocalView } from "../src/syncstate/local-view.js";
import { PendingList } from "../src/syncstate/pending.js";
import type { AppFunctions } from "../src/syncstate/replay.js";
import { StoredView } from "../src/syncstate/stored-view.js";
import { hasPrefix, Random, scanIndexModel, scanModel } from "./support/query-model.js";

/** Sets key to value, or deletes it if value is null. The rebase drops it while the key blocker exists. */
type Edit = { key: string; value: Json; blocker: string };

const INDEX: ViewIndex = { prefix: "a", getKeys: (value) => value as IndexKey[] };

const createEvent = (id: number, data: Json) =>
  createRecord({ clientId: "device", id: `${id}`, type: "edit", conflictKeys: null, dataJson: JSON.stringify(data) });

function applyEdit(target: { set(key: string, value: Json): void; delete(key: string): void }, { key, value }: Edit) {
  if (value === null) target.delete(key);
  else target.set(key, value);
}

test("the scans and counts of stacked layers equal the model while the view grows and shrinks", () => {
  const random = new Random(1);
  const bottom = new Layer(new StoredView());
  const [top, expected] = [new Layer(bottom), new Map<string, Json>()];
  const editKeys = (layer: Layer, values: Map<string, Json>, editCount: number, deletionPercent: number) => {
    const existingKeys = [...values.keys(), ""];
    const reduce: Reducer = (transaction) => {
      for (let index = 0; index < editCount; index++) {
        const isDeletion = random.drawInteger(100) < deletionPercent;
        const key = isDeletion ? random.drawItem(existingKeys) : random.drawKey(5);
        for (const target of [transaction, values])
          applyEdit(target, { key, value: isDeletion ? null : index } as Edit);
      }
    };
    layer.reduce(reduce, createEvent(0, 0));
  };
  for (let step = 0; step < 200; step++) {
    const deletionPercent = step % 120 < 50 ? 10 : 97;
    editKeys(bottom, expected, random.drawItem([1, 5, 200]), deletionPercent);
    if (random.drawInteger(3) > 0) bottom.mergeIntoStored();
    const values = new Map(expected);
    editKeys(top, values, random.drawItem([0, 5, 200]), 60);
    const [prefix, options] = [random.drawKey(1), random.drawOptions(() => random.drawKey())];
    expect(JSON.stringify(top.scan(prefix, options))).toBe(JSON.stringify(scanModel(values, prefix, options)));
    expect(top.count(prefix, options)).toBe(scanModel(values, prefix, { ...options, limit: undefined }).length);
    top.rollBack(0);
  }
});

/** The parts of a replica that hold its view, with a model of each. */
class Device {
  readonly isViewOutdated = false;
  readonly #app: AppFunctions = {
    reduce: (transaction, { data }) => applyEdit(transaction, data as Edit),
    rebase: (view, { data }) => (view.get((data as Edit).blocker) === undefined ? keep() : drop("blocked")),
  };
  readonly #pending = new PendingList("device");
  readonly #confirmedValues = new Map<string, Json>();
  #confirmed = new Layer(new StoredView());
  #eventCount = 0;
  machine = { localView: new LocalView(this.#app, this.#confirmed, this.#pending) };

  constructor(readonly random: Random) {}

  computeValues(): Map<string, Json> {
    const values = new Map(this.#confirmedValues);
    for (const { original, resolution } of this.#pending.events) {
      const edit = original.event.data as Edit;
      if (!resolution && !values.has(edit.blocker)) applyEdit(values, edit);
    }
    return values;
  }

  #drawEdit(): Edit {
    const { random } = this;
    const drawList = <Item>(drawItem: () => Item) => Array.from({ length: random.drawInteger(3) }, drawItem);
    const value = random.drawInteger(3) === 0 ? null : drawList(() => drawList(() => random.drawElement()));
    return { key: random.drawItem(["a", "a", ""]) + random.drawKey(1), value, blocker: random.drawKey(2) };
  }

  #confirmEdit(edit: Edit): void {
    const firstWrite = this.#confirmed.nextWrite;
    this.#confirmed.reduce(this.#app.reduce, createEvent(0, edit));
    this.machine.localView.invalidateWrites(firstWrite);
    applyEdit(this.#confirmedValues, edit);
  }

  /** Changes the stored view without events, as a snapshot or another tab's checkpoint does. */
  #replaceMachine(kind: "snapshot" | "copy" | "checkpoint"): void {
    this.#confirmed.mergeIntoStored();
    const stored = kind === "snapshot" ? new StoredView() : this.#confirmed.stored;
    const edit = this.#drawEdit();
    applyEdit(this.#confirmedValues, edit);
    if (kind === "copy") stored.clear();
    if (kind === "checkpoint") stored.setValue(edit.key, edit.value ?? undefined);
    else stored.applyChanges(structuredClone(this.#confirmedValues));
    if (this.random.drawInteger(2) === 0) this.#resolveEvent("dropped", false);
    this.#confirmed = new Layer(stored);
    this.machine = { localView: new LocalView(this.#app, this.#confirmed, this.#pending) };
  }

  #resolveEvent(kind: "confirmed" | "dropped", isReported = true): void {
    const [event] = this.#pending.events;
    if (!event) return;
    if (kind === "confirmed") this.#confirmEdit(event.original.event.data as Edit);
    this.#pending.resolve(event, { kind, record: event.original, isReplaced: false, reason: "" }, 0);
    if (isReported) this.machine.localView.invalidateEvent(event);
    this.#pending.takeOutcomes(0);
  }

  runAction(): void {
    const commit = () => this.#pending.add(createEvent(this.#eventCount++, this.#drawEdit()), {});
    this.random.drawItem([
      commit,
      commit,
      commit,
      () => this.#confirmEdit(this.#drawEdit()),
      () => this.#confirmEdit(this.#drawEdit()),
      () => this.#confirmed.mergeIntoStored(),
      () => this.#resolveEvent("confirmed"),
      () => this.#resolveEvent("dropped"),
      () => this.#replaceMachine(this.random.drawItem(["snapshot", "copy", "checkpoint"])),
    ])();
  }
}

/** Returns one read, on a view and on the model. */
function drawRead(random: Random): [(view: QueryView) => unknown, (values: Map<string, Json>) => unknown] {
  const [key, options] = [random.drawItem(["", "a", random.drawKey(2)]), random.drawOptions(() => random.drawKey(2))];
  const drawTuple = () => Array.from({ length: random.drawInteger(2) }, () => random.drawElement());
  const [tuple, indexOptions] = [drawTuple(), random.drawOptions(() => [random.drawElement(), ...drawTuple()])];
  return random.drawItem<ReturnType<typeof drawRead>>([
    [(view) => view.get(key), (values) => values.get(key)],
    [(view) => view.scan(key, options), (values) => scanModel(values, key, options)],
    [(view) => view.count(key, options), (values) => scanModel(values, key, { ...options, limit: undefined }).length],
    [
      (view) => view.scanIndex(INDEX, tuple, indexOptions).map((entry) => entry.slice(0, 2)),
      (values) => scanIndexModel(values, INDEX, tuple, indexOptions),
    ],
    [
      (view) => view.countIndex(INDEX, tuple, indexOptions),
      (values) => scanIndexModel(values, INDEX, tuple, { ...indexOptions, limit: undefined }).length,
    ],
  ]);
}

test.for([1, 2, 3, 4, 5, 6])(
  "queries and feeds follow the model through every kind of change, seed %d",
  async (seed) => {
    const random = new Random(seed);
    const device = new Device(random);
    const engine = new QueryEngine(device, [INDEX]);
    const queries = Array.from({ length: 40 }, () => {
      const [read, readModel] = drawRead(random);
      const state = { runCount: 0, lastRead: "", readModel };
      const getResult = engine.memoizeQuery((view) => {
        state.runCount++;
        return JSON.stringify([read(view)]);
      });
      return { state, getResult };
    });
    const [feed, copy] = [await engine.openFeed("a"), new Map<string, Json>()];
    for (let step = 0; step < 400; step++) {
      for (let count = random.drawInteger(4); count > 0; count--) device.runAction();
      const values = device.computeValues();
      for (const { state, getResult } of queries) {
        if (random.drawInteger(4) > 0) continue;
        const [expected, previousRunCount] = [JSON.stringify([state.readModel(values)]), state.runCount];
        expect(getResult()).toBe(expected);
        expect(state.runCount - previousRunCount).toBe(expected === state.lastRead ? 0 : 1);
        state.lastRead = expected;
      }
      if (random.drawInteger(5) > 0) continue;
      for (const { key, value, previous } of feed.takeChanges()) {
        expect(previous).toEqual(copy.get(key));
        expect(value).not.toEqual(previous);
        applyEdit(copy, { key, value: value ?? null } as Edit);
      }
      expect(copy).toEqual(new Map([...values].filter(([key]) => hasPrefix(key, "a"))));

      const [reverse, entries] = [step % 2 === 0, [] as [string, Json, string][]];
      for (let isEnd = false; !isEnd;) {
        const bound = { [reverse ? "before" : "after"]: entries.at(-1)?.[2] };
        const page = engine.view.scanIndex(INDEX, [], { ...bound, reverse, limit: 2 });
        entries.push(...page);
        isEnd = page.length === 0;
      }
      expect(entries.map((entry) => entry.slice(0, 2))).toEqual(scanIndexModel(values, INDEX, [], { reverse }));
    }
  },
);
