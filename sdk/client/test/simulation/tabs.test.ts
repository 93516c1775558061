// docs/testing.md describes the simulation.
import { expect, test } from "vitest";
import { compileSdk, type SdkLoader, type SourceEdit } from "./browser.js";
import { runSimulation } from "./simulation.js";

const FIRST_SEED = Number(process.env.FIRST_SEED ?? 1);
const SEED_COUNT = Number(process.env.SEED_COUNT ?? 100);
const PLANTED_BUG_SEED_COUNT = 300;

const PLANTED_BUGS: Record<string, SourceEdit> = {
  "no fence stops a former owner's checkpoint": [
    "storage/indexeddb.ts",
    "? this.tabs.runOwnerTransaction(writes, reads)",
    "? this.connection.runTransaction(writes, reads)",
  ],
  "a former owner keeps its unsaved state": ["store/runtime.ts", "await this.saver.reload();", ""],
  "a deferred checkpoint loses its changes of the view": [
    "storage/saved-state.ts",
    "...mergeViewUpdates(first, second),",
    "",
  ],
  "a full quota deletes pending rows without their checkpoint": [
    "storage/indexeddb.ts",
    "this.#reserveTermSignal = undefined;",
    "this.#reserveTermSignal = undefined; await this.#freeSpace(listDeletions({ deleteThrough: { pending: batch.deleteThrough.pending } }));",
  ],
  "a failed checkpoint advances the keys of the logs": ["storage/saved-state.ts", "restoreIndexes?.();", ";"],
  "an older tab follows the view of a newer one": ["store/saver.ts", "this.#isSuperseded = true;", ""],
  "a recovery forgets the confirmed events": [
    "store/replica.ts",
    "createRecovery(this.own)",
    "createRecovery({ ...this.own, events: [] })",
  ],
};

/** With these limits, the small views of a run get rolling copies that span several checkpoints. */
const SMALL_VIEW_LOG_LIMITS: SourceEdit[] = [
  ["storage/view-log.ts", "VIEW_SLACK_SIZE = 1 << 20", "VIEW_SLACK_SIZE = 1000"],
  ["storage/view-log.ts", "IS_INTERPRETED ? 1024 : 2048", "4"],
  ["storage/view-log.ts", "ROLLING_CHANGE_SHARE = 0.25", "ROLLING_CHANGE_SHARE = 0.5"],
];

/** Returns the first failure with its seed, or undefined. */
async function findFailure(loadSdk: SdkLoader, seedCount: number, hasTopics = false): Promise<string | undefined> {
  for (let seed = FIRST_SEED; seed < FIRST_SEED + seedCount; seed++) {
    const error = await runSimulation(loadSdk, seed, hasTopics).then(() => undefined, String);
    if (error) return `seed ${seed}: ${error}`;
  }
  return undefined;
}

test(
  "simulated tabs keep their promises",
  async () => expect(await findFailure(await compileSdk(), SEED_COUNT)).toBeUndefined(),
  120_000 + 1000 * SEED_COUNT,
);

test(
  "simulated tabs keep their promises during rolling copies of the view",
  async () => expect(await findFailure(await compileSdk(...SMALL_VIEW_LOG_LIMITS), SEED_COUNT / 2)).toBeUndefined(),
  120_000 + 1000 * SEED_COUNT,
);

/** With this limit, a run rewrites its held events between switches too. */
const SMALL_HELD_LOG_LIMIT: SourceEdit = [
  "storage/held-rows.ts",
  "MAX_EXCESS_ROW_COUNT = 1024",
  "MAX_EXCESS_ROW_COUNT = 3",
];

test(
  "simulated tabs keep their promises while they change their topics",
  async () => expect(await findFailure(await compileSdk(SMALL_HELD_LOG_LIMIT), SEED_COUNT / 2, true)).toBeUndefined(),
  120_000 + 1000 * SEED_COUNT,
);

test("the simulation finds that a switch does not store its backfill", async () => {
  const bug: SourceEdit = [
    "storage/held-rows.ts",
    "const records = additions ??",
    "const records = (isSwitch && additions ? [] : additions) ??",
  ];
  expect(await findFailure(await compileSdk(bug), PLANTED_BUG_SEED_COUNT, true)).toMatch(
    /the confirmed view at seq \d+ is wrong/,
  );
});

test("the simulation finds that a rolling copy omits a key", async () => {
  const bug: SourceEdit = ["storage/view-log.ts", "keyCount: view.size,", "keyCount: Math.max(view.size - 8, 0),"];
  const loadSdk = await compileSdk(...SMALL_VIEW_LOG_LIMITS, bug);
  expect(await findFailure(loadSdk, PLANTED_BUG_SEED_COUNT)).toMatch(/the confirmed view at seq \d+ is wrong/);
});

test("a seed determines its run", async () => {
  const loadSdk = await compileSdk();
  expect(await runSimulation(loadSdk, FIRST_SEED)).toBe(await runSimulation(loadSdk, FIRST_SEED));
});

test.for(Object.entries(PLANTED_BUGS))("the simulation finds that %s", async ([, bug], { annotate, skip }) => {
  const loadSdk = await compileSdk(bug);
  skip(!process.env.PLANTED_BUGS, "the search takes a minute; set PLANTED_BUGS=1");
  const failure = await findFailure(loadSdk, PLANTED_BUG_SEED_COUNT);
  expect(failure).toBeDefined();
  await annotate(failure?.split("\n")[0] ?? "");
});
