// One run: tabs commit under random faults, the faults end, and the results must keep the SDK's promises.
import assert from "node:assert/strict";
import { parseCursor } from "../../src/eventlog/cursor.js";
import { createRecord, type LogRecord } from "../../src/eventlog/record.js";
import type { LinealError, Outcome, Receipt, Store, StoreOptions, Topics, ViewIndex } from "../../src/index.js";
import { type SdkLoader, SimulatedBrowser } from "./browser.js";
import { type Process, Scheduler } from "./scheduler.js";
import { SimulatedServer, STORE_ID } from "./server.js";

const ACTION_COUNT = 80;
const MAX_TAB_COUNT = 4;
/** Two such events do not share a row of the pending log. */
const LARGE_TEXT_SIZE = 50_000;
/** Covers the longest backoff of a takeover. */
const SETTLE_TIMEOUT_MS = 600_000;
/** Exceeds the SDK's reserve. */
const LARGE_QUOTA_DEFICIT = 2 << 20;
const TOPIC_NAMES = ["a", "b", "crew/1", "crew/2"];

/** An event with a job is dropped if another has that job. */
type Payload = { number: number; job?: number; text?: string; key?: string };
type Values = { get(key: string): unknown; set(key: string, value: number): unknown; delete(key: string): unknown };

function reduceEvent(version: number, view: Values, { number, job }: Payload): void {
  view.set("digest", (Number(view.get("digest") ?? version) * 31 + number) % 1_000_003);
  view.set(`event/${number}`, Number(view.get(`event/${number}`) ?? 0) + 1);
  view.set(`slot/${number % 5}`, number);
  view.delete(`slot/${(number + 2) % 5}`);
  if (job !== undefined) view.set(`job/${job}`, number);
}

function replayLog(version: number, log: readonly LogRecord[]): string {
  const view = new Map<string, unknown>();
  for (const { event } of log) reduceEvent(version, view, event.data as Payload);
  return JSON.stringify([...view].sort(([first], [second]) => (first < second ? -1 : 1)));
}

function followsName(topics: Topics | null, name: string): boolean {
  return topics?.some((topic) => (typeof topic === "string" ? topic === name : name.startsWith(topic.prefix))) ?? true;
}

/** Is independent of the SDK's selection. */
function selectEvents(log: readonly LogRecord[], { clientId }: Store, topics: Topics | null): LogRecord[] {
  return log.filter(
    (record) =>
      record.clientId === clientId ||
      !record.conflictKeys ||
      [...record.conflictKeys, ...record.topics].some((name) => followsName(topics, name)),
  );
}

const SLOTS_BY_VALUE: ViewIndex<number> = { prefix: "slot/", getKeys: (number) => [[-number]] };

interface Tab {
  readonly process: Process;
  readonly version: number;
  store?: Store;
  isClosed?: boolean;
  /** The version of the reducer that had built the view at the open. */
  firstViewVersion?: number;
}

interface Commit {
  readonly tab: Tab;
  readonly payload: Payload;
  /** Neither is set if the tab was killed during the call. */
  receipt?: Receipt;
  error?: LinealError;
  outcome?: Outcome | LinealError;
}

/** Returns a description of the result, which the seed determines. It throws if a promise is broken. */
export function runSimulation(loadSdk: SdkLoader, seed: number, hasTopics = false): Promise<string> {
  return new Simulation(loadSdk, seed, hasTopics).run();
}

class Simulation {
  readonly #scheduler: Scheduler;
  readonly #browser: SimulatedBrowser;
  readonly #server: SimulatedServer;
  #tabs: Tab[] = [];
  readonly #commits: Commit[] = [];
  readonly #reportedOutcomes: Outcome[] = [];
  readonly #trace: string[] = [];
  #failure: unknown;
  #eventCount = 0;
  #newestVersion = 1;
  #hasRestored = false;

  constructor(
    loadSdk: SdkLoader,
    seed: number,
    readonly hasTopics: boolean,
  ) {
    this.#scheduler = new Scheduler(seed);
    this.#browser = new SimulatedBrowser(this.#scheduler, loadSdk);
    this.#server = new SimulatedServer(this.#scheduler);
  }

  async run(): Promise<string> {
    try {
      await this.#runActions();
      await this.#checkFinalState();
      return `${this.#scheduler.time} ${this.#server.log.map(({ id }) => id)}`;
    } catch (cause) {
      const statuses = this.#tabs.map(({ store }) => store?.getStatus());
      const state = JSON.stringify(statuses, (_, value) => (value instanceof Error ? value.message : value));
      throw new Error(`${(cause as Error).message}\n${this.#trace.join("\n")}\n${state}`, { cause });
    }
  }

  async #runTasks(durationMs: number, isDone = () => false): Promise<boolean> {
    const result = await this.#scheduler.runTasks(durationMs, () => this.#failure !== undefined || isDone());
    if (this.#failure) throw this.#failure;
    return result;
  }

  readonly #recordFailure = (error: unknown): void => {
    this.#failure ??= error;
  };

  async #runActions(): Promise<void> {
    const [scheduler, { indexedDb }] = [this.#scheduler, this.#browser];
    const limitQuota = (freeSize: number) => (indexedDb.quotaSize = indexedDb.measureUsage() + freeSize);
    const faults: Record<string, (tab: Tab) => unknown> = {
      suspend: ({ process }) => (process.state = "suspended"),
      kill: (tab) => this.#killTab(tab),
      close: (tab) => this.#runInTab(tab, (store) => this.#closeTab(tab, store)),
      goOffline: (tab) => this.#runInTab(tab, (store) => store.goOffline()),
      disconnect: () => this.#server.closeConnections(),
      fillQuota: () => limitQuota(scheduler.drawInteger(2000)),
      exceedQuota: () => limitQuota(-LARGE_QUOTA_DEFICIT),
      restoreBackup: () => this.#restoreBackup(),
      deployVersion: () => (this.#newestVersion = 2),
    };
    const work: typeof faults = {
      commit: (tab) => this.#runInTab(tab, (store) => this.#commitEvents(tab, store)),
      appendForeignEvent: () => this.#appendForeignEvent(),
      open: () => this.#tabs.length < MAX_TAB_COUNT && this.#openTab(1 + scheduler.drawInteger(this.#newestVersion)),
      resume: ({ process }) => process.resume(),
      goOnline: (tab) => this.#runInTab(tab, (store) => store.goOnline()),
      freeQuota: () => (indexedDb.quotaSize = Infinity),
      ...(this.hasTopics && {
        setTopics: (tab) => this.#runInTab(tab, (store) => this.#setTopics(store, this.#drawTopics())),
      }),
    };
    // A run with few kinds of faults reaches states that the others would interrupt.
    const names = [...Object.keys(faults).filter(() => scheduler.drawNumber() < 0.6), ...Object.keys(work)];
    names.push(...Array<string>(4).fill("commit"), "open", "resume");
    if (this.hasTopics) names.push("setTopics", "appendForeignEvent", "appendForeignEvent");
    for (let index = 0; index < ACTION_COUNT; index++) {
      const tab = scheduler.drawElement(this.#tabs) ?? this.#openTab(this.#newestVersion);
      const name = scheduler.drawElement(names) as string;
      this.#trace.push(`${scheduler.time.toFixed()} ms: ${name} in tab ${this.#tabs.indexOf(tab)}`);
      (faults[name] ?? work[name])?.(tab);
      await this.#runTasks(scheduler.drawNumber(scheduler.drawElement([10, 10, 300, 300, 3000, 10_000])));
    }
  }

  #drawTopics(): Topics | null {
    const candidates = [...TOPIC_NAMES, { prefix: "crew/" }];
    return this.#scheduler.drawNumber() < 0.15 ? null : candidates.filter(() => this.#scheduler.drawNumber() < 0.45);
  }

  #setTopics(store: Store, topics: Topics | null): Promise<void> {
    return store
      .setTopics(topics)
      .catch((error) => assert.match(`${error.code} ${error.message}`, /^closed|^newer_version|quota/));
  }

  #runInTab(tab: Tab, action: (store: Store) => unknown): void {
    const runAction = async () => tab.store && !tab.isClosed && action(tab.store);
    tab.process.scheduleTask(0, () => runAction().catch(this.#recordFailure));
  }

  #openTab(version: number, startOffline = false): Tab {
    const { process, sdk } = this.#browser.openTab();
    const tab: Tab = { process, version };
    const options: StoreOptions = {
      storeId: STORE_ID,
      storage: sdk.indexedDbStorage("device"),
      server: this.#server.createAccess(process),
      reducerVersion: version,
      minSnapshotBacklog: Infinity,
      startOffline,
      ...(this.hasTopics && this.#trace.length === 0 && { topics: this.#drawTopics() }),
      reduce: (transaction, { data }) => reduceEvent(version, transaction, data as Payload),
      rebase: (view, { data }) => (view.get(`job/${(data as Payload).job}`) ? sdk.drop("taken") : sdk.keep()),
      indexes: [SLOTS_BY_VALUE],
      onOutcome: (outcome) => void this.#reportedOutcomes.push(outcome),
    };
    const followStore = (store: Store) => {
      tab.store = store;
      const checkView = async () => this.#checkView(tab, store);
      store.subscribe(() => checkView().catch(this.#recordFailure));
      return Promise.all([checkView(), this.#recoverAfterMismatches(store)]);
    };
    sdk.openStore(options).then(followStore).catch(this.#recordFailure);
    this.#tabs.push(tab);
    return tab;
  }

  #killTab(tab: Tab): void {
    this.#browser.killTab(tab.process);
    this.#tabs = this.#tabs.filter((other) => other !== tab);
  }

  async #closeTab(tab: Tab, store: Store): Promise<void> {
    tab.isClosed = true;
    await store.close();
    this.#killTab(tab);
  }

  #restoreBackup(): void {
    this.#hasRestored = true;
    this.#server.restoreBackup(this.#scheduler.drawInteger(this.#server.log.length + 1));
  }

  /** Calls recover whenever store stops with a history mismatch, as an app does. */
  async #recoverAfterMismatches(store: Store): Promise<void> {
    for await (const { lastError } of store.changes()) {
      if (lastError?.code !== "history_mismatch") continue;
      await store
        .recover()
        .catch((error) => assert.match(`${error.code} ${error.message}`, /^closed|^newer_version|quota/));
    }
  }

  /** Each job belongs to one key. */
  #createPayload(key?: string): Payload {
    const scheduler = this.#scheduler;
    const job =
      scheduler.drawNumber() < 0.25
        ? { job: key ? 10 * TOPIC_NAMES.indexOf(key) + scheduler.drawInteger(2) : scheduler.drawInteger(6) }
        : {};
    const text = scheduler.drawNumber() < 0.04 ? { text: "x".repeat(LARGE_TEXT_SIZE) } : {};
    return { number: ++this.#eventCount, ...job, ...text, ...(key && { key }) };
  }

  #appendForeignEvent(): void {
    const key = this.hasTopics ? this.#scheduler.drawElement([...TOPIC_NAMES, undefined]) : undefined;
    const payload = this.#createPayload(key);
    const scope = !key
      ? { conflictKeys: null }
      : payload.job === undefined
        ? { conflictKeys: [], topics: [key] }
        : { conflictKeys: [key] };
    const fields = { clientId: "other", id: `other-${payload.number}`, type: "event", ...scope };
    this.#server.appendRecords([createRecord({ ...fields, dataJson: JSON.stringify(payload) })]);
  }

  async #commitEvents(tab: Tab, store: Store): Promise<void> {
    const length = 1 + this.#scheduler.drawInteger(3);
    const keys = TOPIC_NAMES.filter((name) => followsName(store.getStatus().topics, name));
    const drawKey = () => (this.hasTopics ? (this.#scheduler.drawElement(keys) ?? "a") : undefined);
    const commits = Array.from({ length }, (): Commit => ({ tab, payload: this.#createPayload(drawKey()) }));
    this.#commits.push(...commits);
    const committing = store.commitAll(
      commits.map(({ payload }) => ({
        type: "event",
        data: payload,
        ...(payload.key && { conflictKeys: [payload.key], topics: [`own/${payload.number}`] }),
      })),
    );
    const receipts = await committing.catch((error: LinealError) => {
      if (!this.hasTopics || error.code !== "not_subscribed") assert.match(error.message, /storage quota/);
      for (const commit of commits) commit.error = error;
      return [];
    });
    for (const [index, receipt] of receipts.entries()) {
      const commit = Object.assign(commits[index] as Commit, { receipt });
      const recordOutcome = (outcome: Outcome | LinealError) => (commit.outcome = outcome);
      receipt.wait().then(recordOutcome, recordOutcome);
    }
    this.#checkView(tab, store);
  }

  #checkView(tab: Tab, store: Store): void {
    const { isViewOutdated, lastError, topics } = store.getStatus();
    if (lastError?.code === "storage") assert.match(lastError.message, /storage quota/);
    const viewVersion = isViewOutdated ? 3 - tab.version : tab.version;
    tab.firstViewVersion ??= viewVersion;
    assert(viewVersion <= Math.max(tab.version, tab.firstViewVersion), "a tab has switched to a newer reducer's view");
    store.queryConfirmed((view, cursor) => {
      if (topics) {
        // The cursor is local, so any history of that length may be the device's.
        const { seq } = parseCursor(cursor);
        const logs = [...this.#server.logsByCursor.values()].filter(({ length }) => length === seq);
        const expected = logs.map((log) => replayLog(viewVersion, selectEvents(log, store, topics)));
        assert(expected.includes(JSON.stringify(view.scan(""))), `the confirmed view at seq ${seq} is wrong`);
        const held = replayLog(
          viewVersion,
          store.getRetainedEvents().map((event) => createRecord(event)),
        );
        assert.equal(
          held,
          JSON.stringify(view.scan("")),
          `the confirmed view at seq ${seq} is wrong for the held events`,
        );
        return;
      }
      const log = this.#server.logsByCursor.get(cursor);
      assert(log, `the server never had the cursor ${cursor}`);
      const expected = replayLog(viewVersion, log);
      assert.equal(JSON.stringify(view.scan("")), expected, `the confirmed view at seq ${log.length} is wrong`);
    });
    store.query((view) => {
      for (const [key, count] of view.scan("event/")) assert.equal(count, 1, `${key} is applied ${count} times`);
      const slots = [0, 1, 2, 3, 4].map((slot) => [`slot/${slot}`, view.get(`slot/${slot}`)] as [string, number]);
      const expected = slots
        .filter(([, number]) => number !== undefined)
        .sort(([, first], [, second]) => second - first);
      const indexed = view.scanIndex(SLOTS_BY_VALUE).map(([key, number]) => [key, number]);
      assert.equal(JSON.stringify(indexed), JSON.stringify(expected), "the index differs from the view");
      // A recovery starts from an empty view.
      for (const { payload, receipt, tab: author } of this.#commits)
        if (
          author === tab &&
          receipt &&
          !this.#hasRestored &&
          payload.job === undefined &&
          followsName(topics, payload.key ?? "")
        )
          assert(view.get(`event/${payload.number}`), `the view of its tab lacks event ${payload.number}`);
    });
  }

  /** Waits until the open tabs have the whole log and no pending events. */
  async #waitUntilSynced(): Promise<void> {
    const isSynced = ({ store, isClosed }: Tab) => {
      const status = store?.getStatus();
      const isAtHead = status?.state === "live" && status.seq === this.#server.log.length;
      return !isClosed && isAtHead && status.pendingCount === 0 && !status.lastError && !status.isChangingTopics;
    };
    const isDone = () => this.#tabs.every(isSynced) && this.#browser.indexedDb.countRows("pending") === 0;
    assert(await this.#runTasks(SETTLE_TIMEOUT_MS, isDone), "the tabs do not sync after the faults have ended");
  }

  async #checkFinalState(): Promise<void> {
    this.#trace.push(`${this.#scheduler.time.toFixed()} ms: end of the faults`);
    this.#browser.indexedDb.quotaSize = Infinity;
    for (const tab of this.#tabs) {
      if (tab.version < this.#newestVersion) this.#killTab(tab);
      tab.process.resume();
    }
    const lastTab = this.#openTab(this.#newestVersion);
    await this.#runTasks(3000);
    this.#runInTab(lastTab, (store) => store.goOnline());
    await this.#waitUntilSynced();
    if (this.hasTopics) await this.#checkLastSwitch(lastTab);
    this.#runInTab(lastTab, (store) => this.#commitEvents(lastTab, store));
    await this.#runTasks(3000);
    assert(this.#commits.at(-1)?.receipt, "a commit fails after the faults have ended");
    await this.#waitUntilSynced();
    await this.#runTasks(1000);
    this.#checkOutcomes(lastTab.store as Store);

    for (const tab of this.#tabs) this.#killTab(tab);
    const reopened = this.#openTab(this.#newestVersion, true);
    await this.#runTasks(3000);
    assert.equal(reopened.store?.getStatus().seq, this.#server.log.length, "the storage lacks events");
  }

  async #checkLastSwitch(lastTab: Tab): Promise<void> {
    const topics = ["a", { prefix: "crew/" }];
    this.#runInTab(lastTab, (store) => store.setTopics(topics));
    const hasSwitched = ({ store }: Tab) => JSON.stringify(store?.getStatus().topics) === JSON.stringify(topics);
    assert(await this.#runTasks(SETTLE_TIMEOUT_MS, () => this.#tabs.every(hasSwitched)), "a tab lacks the last topics");
    await this.#waitUntilSynced();
    assert.equal(this.#server.blindWriteCount, 0, "the device has pushed an event whose key it does not follow");
    for (const { clientId, topics, event } of this.#server.log)
      if (clientId !== "other")
        assert.equal(topics.join(), `own/${(event.data as Payload).number}`, "an event has lost its topics");
  }

  #checkOutcomes(store: Store): void {
    const unresolvedIds = new Set(store.getUnresolvedEvents().map(({ event }) => event.id));
    let lostCount = 0;
    const { log, dropSeqs } = this.#server;
    const seqByNumber = new Map(log.map(({ event }) => [(event.data as Payload).number, event.seq]));
    const lastSeqByTab = new Map<Tab, number>();
    for (const { tab, payload, receipt, error, outcome } of this.#commits) {
      const [seq, subject] = [seqByNumber.get(payload.number), `event ${payload.number}`];
      assert(!(error && seq), `${subject} is in the log although its commit failed`);
      assert(receipt || error || tab.process.state === "killed", `the commit of ${subject} never returns`);
      if (!receipt) continue;
      const outcomes = this.#reportedOutcomes.filter(({ event }) => event.id === receipt.id);
      assert(outcomes.length > 0, `onOutcome lacks ${subject}`);
      if (outcome instanceof Error)
        assert.match(outcome.code, /closed|newer_version|history_mismatch/, outcome.message);
      else if (outcome) outcomes.push(outcome);
      else assert.equal(tab.process.state, "killed", `the receipt of ${subject} never resolves`);
      if (this.#hasRestored) {
        const isWithdrawn = unresolvedIds.has(receipt.id) || outcomes.some(({ kind }) => kind === "dropped");
        const isUnfollowed = !followsName(store.getStatus().topics, payload.key ?? "");
        if (!seq && !(isWithdrawn && (payload.job !== undefined || isUnfollowed))) lostCount++;
        continue;
      }
      assert(seq || (payload.job !== undefined && dropSeqs.has(receipt.id)), `${subject} is lost`);
      assert(!seq || seq > (lastSeqByTab.get(tab) ?? 0), `${subject} has overtaken an earlier one of its tab`);
      if (seq) lastSeqByTab.set(tab, seq);
      for (const { kind, event } of outcomes)
        assert.equal(kind === "confirmed" ? event.seq : kind, seq ?? "dropped", `an outcome of ${subject} is wrong`);
    }
    // A full quota leaves 128 KiB of own events, which two large ones do not exceed.
    const largeCount = this.#commits.filter(({ payload, error }) => payload.text && !error).length;
    const mayDiscard = largeCount > 2 && this.#browser.indexedDb.quotaErrorCount > 0;
    const maxLostCount = mayDiscard ? store.getStatus().unrecoverableCount : 0;
    assert(lostCount <= maxLostCount, `${lostCount} events are lost, expected at most ${maxLostCount}`);
  }
}
