// Runs in each tab: commits at random, and prints what the store reports. Epoch 1 begins with the recovery.
import {
  CONTENDED_KEY_COUNT,
  computeDigest,
  createRandomText,
  createReducer,
  getRevision,
  rebaseEvent,
  STORE_ID,
} from "./app.js";

const STOP_CODES = ["closed", "newer_version", "history_mismatch", "reducer"];
const EXPECTED_CODES = ["overloaded", ...STOP_CODES, "network", "unavailable", "callback"];
const sleep = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));
const drawInteger = (limit) => Math.floor(Math.random() * limit);
const printRecord = (kind, fields) => console.log(JSON.stringify({ kind, ...fields }));
const printViolation = (rule, detail) => printRecord("violation", { rule, detail });

function printOutcome(source, { kind, event }) {
  printRecord("outcome", { source, outcomeKind: kind, id: event.id, seq: event.seq, dataJson: event.dataJson });
}

export class Tab {
  store;
  isCommitting = true;

  constructor(sdk, config) {
    this.sdk = sdk;
    this.config = config;
  }

  get epoch() {
    return Math.min(this.store?.getStatus().recoveryCount ?? 0, 1);
  }

  async startWorkload() {
    this.store = await this.#openStore();
    this.#recoverAfterMismatch();
    this.#runCommitLoop();
  }

  async #openStore() {
    const { url, clientId, reducerVersion, retainedSize, hasSlowCallbacks } = this.config;
    const store = await this.sdk.openStore({
      storeId: STORE_ID,
      storage: this.sdk.indexedDbStorage("device"),
      server: { urls: [url] },
      clientId,
      reducerVersion,
      retainedSize,
      reduce: createReducer(reducerVersion),
      rebase: rebaseEvent,
      minSnapshotBacklog: 200,
      onOutcome: async (outcome) => {
        if (hasSlowCallbacks && Math.random() < 0.1) await sleep(drawInteger(200));
        printOutcome("callback", outcome);
      },
      onConfirmed: async (events) => {
        const { epoch } = this;
        if (hasSlowCallbacks && Math.random() < 0.1) await sleep(drawInteger(300));
        if (hasSlowCallbacks && Math.random() < 0.02) throw new Error("injected failure of onConfirmed");
        printRecord("batch", { epoch, firstSeq: events[0].seq, lastSeq: events.at(-1).seq, eventCount: events.length });
      },
    });
    store.subscribe(() => this.#checkState(store, this.epoch));
    return store;
  }

  #checkState(store, epoch) {
    const { reducerVersion, hasQuota } = this.config;
    const { lastError, isViewOutdated, cursor, seq } = store.getStatus();
    if (store.query((view) => view.get("sum"))) printViolation("the view splits an atomic commit", seq);
    if (lastError && !EXPECTED_CODES.includes(lastError.code) && !(hasQuota && lastError.message.startsWith("a write")))
      printViolation(`lastError is ${lastError.code}`, lastError.message);
    if (isViewOutdated || Math.random() < 0.75) return;
    const [view, viewCursor] = store.queryConfirmed((confirmed, position) => [new Map(confirmed.scan("")), position]);
    if (viewCursor !== cursor) printViolation("the view's cursor differs from the status", seq);
    printRecord("view", { epoch, reducerVersion, seq, digest: computeDigest(view) });
    for (const event of store.getPendingEvents()) {
      if (rebaseEvent(view, event).kind !== "keep") printViolation("a pending event is not rebased", event.id);
      createReducer(reducerVersion)(view, event);
    }
    if (computeDigest(view) !== computeDigest(store.query((local) => local.scan(""))))
      printViolation("the local view differs from a replay", seq);
  }

  /** Resumes from its cursor at random. To limit the output, most bulk events are listed in the next record. */
  async #followStream(store, epoch) {
    const { cursors, filter } = this.config;
    const precedingIds = [];
    for (let after = cursors[epoch]; ;) {
      try {
        for await (const { kind, event, eventIds, cursor } of store.stream({
          after,
          isLive: true,
          includePending: true,
          filter,
        })) {
          if (epoch !== this.epoch) return;
          after = cursor;
          if (event?.type === "bulk" && event.seq % 50) {
            precedingIds.push(event.id);
            continue;
          }
          const dataJson = event?.type === "bulk" ? "" : event?.dataJson;
          printRecord("stream", {
            epoch,
            precedingIds: precedingIds.splice(0),
            messageKind: kind,
            id: event?.id,
            dataJson,
            eventIds,
            cursor,
          });
          if (Math.random() < 0.005) await sleep(300);
          if (Math.random() < 0.003) break;
        }
      } catch (error) {
        if (!STOP_CODES.includes(error.code)) printViolation("a stream fails", error.message);
        if (error.code !== "reducer") return;
        await sleep(200);
      }
    }
  }

  async #recoverAfterMismatch() {
    let streamEpoch;
    for await (const { lastError } of this.store.changes()) {
      if (streamEpoch !== this.epoch) this.#followStream(this.store, this.epoch);
      streamEpoch = this.epoch;
      if (lastError?.code !== "history_mismatch") continue;
      await sleep(drawInteger(1500));
      await this.store.recover().catch(({ code, message }) => {
        if (!STOP_CODES.includes(code) && !this.config.hasQuota) printViolation("a recovery fails", message);
      });
    }
  }

  async #runCommitLoop() {
    for (; this.isCommitting; await sleep(drawInteger(this.config.maxCommitIntervalMs)))
      this.#commitEvents(this.store, this.epoch);
  }

  async #commitEvents(store, epoch) {
    const [nonce, firstKey] = [Math.random(), drawInteger(CONTENDED_KEY_COUNT)];
    const createEvent = (key, amount) => ({
      type: drawInteger(3) ? "increment" : "compare_and_set",
      data: {
        key,
        amount,
        nonce,
        revision: store.query((view) => getRevision(view, key)),
        padding: createRandomText(this.config.hasQuota ? 1500 : 0),
      },
      conflictKeys: drawInteger(5) ? [`entry/${key}`] : null,
    });
    const committed = drawInteger(4)
      ? store.commitAll([createEvent(firstKey)])
      : store.commitAtomic([createEvent(firstKey, 5), createEvent((firstKey + 1) % CONTENDED_KEY_COUNT, -5)]);
    const receipts = await committed.catch(({ message }) => {
      if (this.config.hasQuota && /quota/.test(message) && !/failed/.test(message))
        printRecord("failed_commit", { nonce });
      else printViolation("a commit fails", message);
    });
    if (!receipts) return;
    printRecord("commit", { epoch, ids: receipts.map(({ id }) => id) });
    for (const receipt of receipts) {
      receipt.wait().then(
        (outcome) => printOutcome("receipt", outcome),
        ({ code, message }) =>
          STOP_CODES.includes(code)
            ? printRecord("rejected_receipt", { id: receipt.id })
            : printViolation("a receipt fails", message),
      );
    }
  }
}
