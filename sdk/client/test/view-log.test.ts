import { expect, test } from "vitest";
import type { Json } from "../src/index.js";
import type { Batch, Row } from "../src/storage/database.js";
import { applyViewRows, ViewLog, weighRow } from "../src/storage/view-log.js";
import { StoredView } from "../src/syncstate/stored-view.js";
import { Random } from "./support/query-model.js";

const SLACK_SIZE = 4000;
const KEY_COUNT = 600;
const VALUE_SIZE = 200;

const createTab = () => ({ log: new ViewLog<number>("view", SLACK_SIZE), view: new StoredView() });

test.for([1, 2, 3, 4])(
  "readers get the view through rolling copies, failed writes and takeovers, seed %d",
  async (seed) => {
    const random = new Random(seed);
    let rows: Row[] = [];
    let supersededKey = 0;
    let [owner, follower, completedCount] = [createTab(), createTab(), 0];
    const readRows = async (tab: typeof owner) => {
      applyViewRows(tab.view, await tab.log.decodeRows(rows.filter(({ key }) => key > tab.log.lastKey)));
      expect(Object.fromEntries(tab.view.values)).toEqual(Object.fromEntries(owner.view.values));
      return tab;
    };
    const changeKeys = (changes: Map<string, Json | undefined>, changeCount: number) => {
      for (let index = 0; index < changeCount; index++) {
        const value = random.drawInteger(4) === 0 ? undefined : `${random.drawInteger(1e6)}`.padEnd(VALUE_SIZE);
        changes.set(`key/${random.drawInteger(KEY_COUNT)}`, value);
      }
      owner.view.applyChanges(changes);
    };
    for (let step = 0; step < 1200; step++) {
      const changes = new Map<string, Json | undefined>();
      changeKeys(changes, step === 0 ? 2 * KEY_COUNT : random.drawInteger(12));
      const encodeBatch = async () => {
        const batch: Batch = {
          append: { pending: random.drawInteger(4) < seed - 1 ? ["commit"] : [] },
          deleteThrough: {},
          readAfter: {},
        };
        await owner.log.addUpdate(
          batch,
          { view: owner.view.values, viewChanges: step > 0 ? changes : undefined },
          step,
        );
        return batch;
      };
      if (step > 0 && random.drawInteger(100) === 0) {
        const backup = owner.log.clone();
        await encodeBatch();
        owner.log = backup;
      }
      const { append, deleteThrough } = await encodeBatch();
      for (const value of append.view ?? []) rows.push({ key: (rows.at(-1)?.key ?? 0) + 1, value });
      // A crash may omit a deletion.
      if (random.drawInteger(5) > 0) rows = rows.filter(({ key }) => key > (deleteThrough.view ?? 0));
      const text = append.view?.join("") ?? "";
      if (deleteThrough.view) supersededKey = deleteThrough.view;
      if (text.includes('"weights"')) completedCount++;
      const neededRows = rows.filter(({ key }) => key > supersededKey);
      expect(neededRows.reduce((weight, { value }) => weight + weighRow(value), 0)).toBeLessThan(
        8 * KEY_COUNT * VALUE_SIZE,
      );
      if (deleteThrough.view || random.drawInteger(50) === 0) await readRows(createTab());
      if (random.drawInteger(step % 400 < 200 ? 5 : 150) === 0) await readRows(follower);
      if (random.drawInteger(150) === 0) [owner, follower] = [await readRows(follower), owner];
    }
    expect(completedCount).toBeGreaterThan(0);
  },
);

test("an undisturbed owner completes its copies in small checkpoints", async () => {
  const { log, view } = createTab();
  const saveKeys = async (startIndex: number, keyCount: number) => {
    const viewChanges = Array.from(
      { length: keyCount },
      (_, index) => [`key/${(startIndex + index) % KEY_COUNT}`, "x".repeat(VALUE_SIZE)] as const,
    );
    const batch: Batch = { append: {}, deleteThrough: {}, readAfter: {} };
    view.applyChanges(viewChanges);
    await log.addUpdate(batch, { view: view.values, viewChanges }, 0);
    return batch.append.view?.join("") ?? "";
  };
  await saveKeys(0, KEY_COUNT);
  let completedCount = 0;
  for (let step = 0; step < 1200; step++) {
    const text = await saveKeys(6 * step, 6);
    expect(text.length).toBeLessThan((KEY_COUNT * VALUE_SIZE) / 4);
    if (text.includes('"weights"')) completedCount++;
  }
  expect(completedCount).toBeGreaterThan(5);
});

test("a small checkpoint after a large one stays small", async () => {
  const { log, view } = createTab();
  const saveKeys = async (startIndex: number, keyCount: number) => {
    const viewChanges = Array.from({ length: keyCount }, (_, index) => [`key/${startIndex + index}`, 0] as const);
    view.applyChanges(viewChanges);
    return log.addUpdate({ append: {}, deleteThrough: {}, readAfter: {} }, { view: view.values, viewChanges }, 0);
  };
  const largeSize = await saveKeys(0, 50_000);
  for (const startIndex of [0, 50_000]) {
    for (let index = 0; index < 3; index++) expect(await saveKeys(index, 1)).toBeLessThan(largeSize / 10);
    await saveKeys(startIndex, 50_000);
  }
});

test("the log stays bounded if every checkpoint shares its transaction with a commit", async () => {
  const { log, view } = createTab();
  const rowWeights: number[] = [];
  let [deletedKey, peakWeight] = [0, 0];
  for (let step = 0; step < 3000; step++) {
    const viewChanges = Array.from({ length: 10 }, (_, index) => [
      `key/${(10 * step + index) % KEY_COUNT}`,
      `${step}`.padEnd(VALUE_SIZE),
    ]) as [string, Json][];
    view.applyChanges(viewChanges);
    const batch: Batch = { append: { pending: ["commit"] }, deleteThrough: {}, readAfter: {} };
    await log.addUpdate(batch, { view: view.values, viewChanges }, step);
    rowWeights.push(...(batch.append.view ?? []).map(weighRow));
    const storedWeight = rowWeights.slice(deletedKey).reduce((sum, weight) => sum + weight, 0);
    peakWeight = Math.max(peakWeight, storedWeight);
    deletedKey = batch.deleteThrough.view ?? deletedKey;
  }
  expect(peakWeight).toBeLessThan(10 * KEY_COUNT * VALUE_SIZE);
});
