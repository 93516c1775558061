// A device or a reader of the TypeScript SDK. It mirrors model.go and device.go, and writes the same records.
// A device gets its commits on the standard input. A reader runs until that input ends.
import { createHmac } from "node:crypto";
import { once } from "node:events";
import { readFileSync, writeSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

/** @typedef {import("../sdk/client/src/index.js").LogEvent} LogEvent */
/** @typedef {import("../sdk/client/src/index.js").Message} Message */
/** @typedef {{ get(key: string): string | undefined }} View */

const config = JSON.parse(process.env.LINEAL_AUDIT_DEVICE);
const sdk = await import(`${config.SDKDirectory}/index.js`);
const { sqliteFileStorage } = await import(`${config.SDKDirectory}/node.js`);

const STAMP_PREFIX = '{"stamp":"';
const STAMP_END = STAMP_PREFIX.length + 16;
const WHOLE_STORE = "*";
const CONFLICT_KEYS = ["job/1", "job/2", "job/3", "job/4"];
const RECOVERY_TIMEOUT_MS = 120_000;

let randomState = (config.Seed % 2147483646) + 1;

/** @param {number} limit */
function drawInteger(limit) {
  randomState = (randomState * 48271) % 2147483647;
  return randomState % limit;
}

/** @param {object} record */
function writeRecord(record) {
  // Rounding up keeps a sighting from preceding a read that began before it.
  const line = Buffer.from(`${JSON.stringify({ ...record, Time: new Date(Date.now() + 1) })}\n`);
  for (let offset = 0; offset < line.length; ) {
    try {
      offset += writeSync(1, line, offset);
    } catch (error) {
      if (error.code !== "EAGAIN") throw error;
    }
  }
}

/** FNV-1a with 64 bits, whose prime is 2^40 + 0x1b3. @param {string[]} parts */
function computeDigest(...parts) {
  let [high, low] = [0xcbf29ce4, 0x84222325];
  for (const byte of Buffer.from(`${parts.join("\0")}\0`)) {
    low = (low ^ byte) >>> 0;
    const product = low * 0x1b3;
    high = (Math.imul(high, 0x1b3) + (low << 8) + Math.floor(product / 2 ** 32)) >>> 0;
    low = product >>> 0;
  }
  return high.toString(16).padStart(8, "0") + low.toString(16).padStart(8, "0");
}

/** @param {readonly string[] | null} keys */
const formatScope = (keys) => keys?.join(",") ?? WHOLE_STORE;

/** @param {LogEvent} event */
function summarizeEvent({ seq, clientId, id, type, conflictKeys, dataJson }) {
  const Stamp = dataJson.slice(STAMP_PREFIX.length, STAMP_END);
  const DataDigest = computeDigest(dataJson.slice(STAMP_END));
  return { Seq: seq, ClientID: clientId, ID: id, Type: type, Scope: formatScope(conflictKeys), Stamp, DataDigest };
}

/** @param {View} view @param {string} scope */
const computeStamp = (view, scope) => computeDigest(...scope.split(",").map((key) => (key && view.get(key)) ?? ""));

/** @param {string} stamp */
const isRejectedStamp = (stamp) => stamp.charCodeAt(stamp.length - 3) % 3 === 0;

/** @param {View & { set(key: string, value: string): void }} transaction @param {LogEvent} event */
function reduceEvent(transaction, { clientId, id, conflictKeys, dataJson }) {
  // A read of seq would give the event the whole store as its scope.
  const { Scope, Stamp, DataDigest } = summarizeEvent({ conflictKeys, dataJson });
  for (const scope of [WHOLE_STORE, ...(conflictKeys ?? CONFLICT_KEYS)]) {
    transaction.set(scope, computeDigest(transaction.get(scope) ?? "", `${clientId} ${id}`, Scope, Stamp, DataDigest));
  }
}

const recordedDrops = new Set();

/** @param {View} view @param {LogEvent} event */
function rebaseEvent(view, event) {
  let { type, conflictKeys, dataJson } = event;
  if (type === "plain") return sdk.keep();
  if (type === "failing") throw new Error("the rebase function fails on this type");
  let stamp = computeStamp(view, formatScope(conflictKeys));
  if (type === "conditional" && isRejectedStamp(stamp)) {
    if (!recordedDrops.has(event.id + stamp)) {
      const { clientId, id } = event;
      writeRecord({ Kind: "drop", Event: summarizeEvent({ clientId, id, type, conflictKeys, dataJson }), Text: stamp });
    }
    recordedDrops.add(event.id + stamp);
    return sdk.drop(`rejected stamp ${stamp}`);
  }
  if (type === "widening" && isRejectedStamp(stamp)) [conflictKeys, stamp] = [null, computeStamp(view, WHOLE_STORE)];
  return sdk.replace({ type, conflictKeys, dataJson: STAMP_PREFIX + stamp + dataJson.slice(STAMP_END) });
}

function signToken() {
  const encode = (value) => Buffer.from(JSON.stringify(value)).toString("base64url");
  const claims = { exp: Math.floor(Date.now() / 1000 + config.TokenLifetime / 1e9), lineal: config.Rights };
  const text = `${encode({ alg: "HS256", typ: "JWT" })}.${encode(claims)}`;
  return `${text}.${createHmac("sha256", config.Credentials.Secret).update(text).digest("base64url")}`;
}

const server = { urls: config.URLs, getToken: config.Credentials ? signToken : undefined };

/** @param {string} cursor */
const decodeSeq = (cursor) => Number(Buffer.from(cursor.slice(0, 12), "base64url").readBigUInt64BE(1));

/** Runs action with a signal that parent or a random timeout aborts. */
async function runWithTimeout(/** @type {AbortSignal} */ parent, /** @type {number} */ maxTimeoutMs, action) {
  const controller = new AbortController();
  const abort = () => controller.abort();
  const timer = setTimeout(abort, drawInteger(maxTimeoutMs));
  parent.addEventListener("abort", abort);
  try {
    await action(controller.signal);
  } catch (error) {
    if (!controller.signal.aborted) throw error;
  } finally {
    clearTimeout(timer);
    parent.removeEventListener("abort", abort);
  }
}

async function runReader() {
  const controller = new AbortController();
  once(process.stdin.resume(), "end").then(() => controller.abort());
  const reader = sdk.createReader(config.StoreID, server);
  const store = await sdk.openStore({ storeId: config.StoreID, server, storage: sdk.memoryStorage() });
  let [after, Seq] = [undefined, 0];
  const readStream = async (signal, isLive) => {
    const Start = new Date();
    for await (const message of reader.stream({ after, isLive, signal })) {
      after = message.cursor;
      if (message.kind === "caught_up") writeRecord({ Kind: "read", Start, Seq });
      if (message.kind !== "confirmed") continue;
      Seq = message.event.seq;
      writeRecord({ Kind: "delivery", Event: summarizeEvent(message.event) });
    }
  };
  const recordSync = async (signal) => {
    const Start = new Date();
    await store.waitUntilSynced({ signal });
    writeRecord({ Kind: "read", Result: "synced", Start, Seq: store.getStatus().seq });
  };
  const repeat = async (action) => {
    for (; !controller.signal.aborted; await sleep(50)) await runWithTimeout(controller.signal, 6000, action);
  };
  await Promise.all([repeat((signal) => readStream(signal, drawInteger(2) === 0)), repeat(recordSync)]);
  await readStream(AbortSignal.timeout(RECOVERY_TIMEOUT_MS), false);
  await store.close();
}

async function runDevice() {
  const { promise: opened, resolve: reportOpened } = createDeferred();
  const store = await sdk.openStore({
    storeId: config.StoreID,
    clientId: config.ClientID,
    storage: sqliteFileStorage(config.Path),
    server,
    startOffline: true,
    reduce: reduceEvent,
    rebase: rebaseEvent,
    async onConfirmed(events) {
      await opened;
      for (const event of events) writeRecord({ Kind: "delivery", Event: summarizeEvent(event) });
    },
    onOutcome: ({ kind, event, reason }) =>
      writeRecord({ Kind: "outcome", Result: kind, Event: summarizeEvent(event), Text: reason }),
  });
  const writeView = () => {
    const { callbackLag: CallbackLag, topics } = store.getStatus();
    const Topics = topics && {
      names: topics.filter((topic) => typeof topic === "string"),
      prefixes: topics.flatMap((topic) => topic.prefix ?? []),
    };
    store.queryConfirmed((view, cursor) =>
      writeRecord({ Kind: "view", Seq: decodeSeq(cursor), CallbackLag, Topics, Text: view.get(WHOLE_STORE) }),
    );
  };
  let after = config.StreamCursor || undefined;
  /** @param {Message} message */
  const writeMessage = ({ kind, event, eventIds, cursor }) => {
    after = cursor;
    writeRecord({ Kind: "message", Result: kind, Event: event && summarizeEvent(event), EventIDs: eventIds, Text: cursor });
  };
  const readStream = async (signal, isLive) => {
    for await (const message of store.stream({ after, includePending: true, isLive, signal })) writeMessage(message);
  };
  const readPage = async (signal) => {
    const page = await store.readPage({ after, includePending: true, limit: 1 + drawInteger(40), signal });
    page.messages.forEach(writeMessage);
  };
  const followStream = async (loadSignal) => {
    for (; !loadSignal.aborted; await sleep(drawInteger(100))) {
      const mode = drawInteger(4);
      await runWithTimeout(loadSignal, 1000, (signal) => (mode < 2 ? readStream(signal, mode === 0) : readPage(signal))).catch(
        (error) => {
          if (!error.code || ["history_mismatch", "invalid"].includes(error.code)) throw error; // the others are temporary
        },
      );
    }
  };
  const commitEvents = async (signal) => {
    for (const { Connection, SetsTopics, Topics, IsAtomic, Events, Delay } of JSON.parse(readFileSync(0, "utf8"))) {
      if (signal.aborted) break;
      if (Connection === "offline") store.goOffline();
      if (Connection === "online") store.goOnline();
      if (SetsTopics) await store.setTopics(Topics && [...(Topics.names ?? []), ...(Topics.prefixes ?? []).map((prefix) => ({ prefix }))]);
      writeView();
      const events = Events.map(({ Type, Data, ConflictKeys, Topics }) => {
        return { type: Type, dataJson: Buffer.from(Data, "base64").toString(), conflictKeys: ConflictKeys, topics: Topics ?? undefined };
      });
      writeRecord({ Kind: IsAtomic ? "atomic" : "attempt", Events: events.map(summarizeEvent) });
      const receipts = await (IsAtomic ? store.commitAtomic(events) : store.commitAll(events)).catch((error) => {
        if (error.code !== "not_subscribed" || config.Profile !== "filtered") throw error;
        return [];
      });
      for (const [index, { id }] of receipts.entries()) {
        writeRecord({ Kind: "commit", Event: summarizeEvent({ ...events[index], clientId: config.ClientID, id }) });
      }
      await sleep(Delay / 1e6);
    }
  };

  writeView();
  reportOpened();
  store.goOnline();
  if (config.CommitDuration > 0) {
    const controller = new AbortController();
    setTimeout(() => controller.abort(), config.CommitDuration / 1e6);
    await Promise.all([commitEvents(controller.signal), followStream(controller.signal)]);
    if (store.getStatus().state === "stopped") throw store.getStatus().lastError;
  } else {
    const signal = AbortSignal.timeout(RECOVERY_TIMEOUT_MS);
    await store.waitUntilSynced({ signal });
    for await (const { seq, callbackLag, isChangingTopics } of store.changes({ signal })) {
      if (seq >= config.FinalSeq && callbackLag === 0 && !isChangingTopics) break;
    }
    await readStream(signal, false);
  }
  writeView();
  await store.close();
}

function createDeferred() {
  let resolve;
  const promise = new Promise((callback) => {
    resolve = callback;
  });
  return { promise, resolve };
}

await (config.Path ? runDevice() : runReader());
process.exit(0);
