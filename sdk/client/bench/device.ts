// The measured device. It runs in the page and on Node.js.
import { createReader, drop, keep, openStore, type Reducer, type StorageBackend, type Store } from "@lineal/client";
import { encodeText } from "../src/eventlog/bytes.js";
import { hashBytes } from "../src/eventlog/cursor.js";

/** The fields that the apps read in the payloads of the harness and of bench/interfaces. */
export type Events = Record<
  string,
  { id: string; job_id?: string; expected_revision?: string | null; entity?: string }
>;
export type Values = Record<string, unknown>;

export const REDUCERS = {
  /** The harness's app: a revision for each job. */
  revisions(transaction, { data }) {
    if (data.expected_revision !== undefined) transaction.set(`job/${data.job_id}`, data.id);
  },
  /** A record for each job, which every event reads and replaces. */
  jobs(transaction, { type, data }) {
    const job = transaction.get(`job/${data.job_id}`) as { eventCount: number } | undefined;
    transaction.set(`job/${data.job_id}`, {
      ...job,
      eventCount: (job?.eventCount ?? 0) + 1,
      lastType: type,
      lastId: data.id,
    });
  },
  /** Up to 28 payloads of each job, which gives a depot a view of over 30 MB compressed. */
  recent: (transaction, { data }) => transaction.set(`job/${data.job_id}/${transaction.getSeq() % 28}`, data),
  /** The worst case: each payload under its own key. */
  rows: (transaction, { data }) => transaction.set(data.id, data),
  /** The app of bench/interfaces: the last payload of each entity. */
  entities: (transaction, { data }) => transaction.set(data.entity as string, data),
} satisfies Record<string, Reducer<Events, Values>>;

export interface DeviceOptions {
  urls: string[];
  storeId: string;
  reducer: keyof typeof REDUCERS;
}

const getTime = () => performance.timeOrigin + performance.now();

/** Returns a function that ends the measurement and returns the longest gap between two timer ticks. */
function watchEventLoop(): () => number {
  let [lastTime, longestGapMs] = [performance.now(), 0];
  const timer = setInterval(() => {
    longestGapMs = Math.max(longestGapMs, performance.now() - lastTime);
    lastTime = performance.now();
  }, 4);
  return () => {
    clearInterval(timer);
    return Math.round(longestGapMs);
  };
}

/** Returns the sum of the CRC-32Cs of each key and its value. */
function hashView(store: Store<Events, Values>): number {
  const entries = store.query((view) => view.scan(""));
  return entries.reduce(
    (sum, [key, value]) => (sum + hashBytes(encodeText(key + JSON.stringify(value))).high) >>> 0,
    0,
  );
}

function getQuantile(samples: number[], share: number): number | undefined {
  return samples.toSorted((first, second) => first - second)[Math.floor(share * (samples.length - 1))];
}

export function formatQuantiles(samples: number[]): string {
  const format = (share: number) => getQuantile(samples, share)?.toFixed(1);
  return `p50=${format(0.5)} p90=${format(0.9)} p99=${format(0.99)} max=${format(1)} count=${samples.length}`;
}

/** Estimates from one page the time that JSON.parse alone needs for eventCount payloads. */
async function estimateParseMs(options: DeviceOptions, eventCount: number): Promise<number> {
  const { messages } = await createReader(options.storeId, options).readPage({ limit: 1000 });
  const payloads = messages.flatMap((message) => (message.kind === "confirmed" ? [message.event.dataJson] : []));
  const [startTime, passCount] = [performance.now(), 20];
  for (let pass = 0; pass < passCount; pass++) for (const payload of payloads) JSON.parse(payload);
  return ((performance.now() - startTime) * eventCount) / (passCount * payloads.length);
}

/** Times a catch-up into an empty storage, up to the end of the last write, and checks the stored result. */
export async function measureCatchUp(options: DeviceOptions, storage: StorageBackend) {
  const { urls, storeId, reducer } = options;
  const stopWatching = watchEventLoop();
  const startTime = performance.now();
  // With a token, each new URL costs a CORS preflight.
  const server = { urls, getToken: () => "bench" };
  const store = await openStore<Events, Values>({
    storeId,
    storage,
    server,
    reduce: REDUCERS[reducer],
    isViewShared: true,
  });
  await store.waitUntilSynced();
  const liveMs = performance.now() - startTime;
  await store.close();
  const [endTime, longestGapMs] = [performance.now(), stopWatching()];
  const reopened = await openStore<Events, Values>({ storeId, storage });
  const reopenMs = performance.now() - endTime;
  const viewChecksum = hashView(reopened);
  const { seq, cursor } = reopened.getStatus();
  await reopened.close();
  if (viewChecksum !== hashView(store)) throw new Error("the stored view differs from the one in memory");
  return {
    eventsPerSecond: Math.round((1000 * seq) / (endTime - startTime)),
    liveMs,
    durationMs: endTime - startTime,
    reducerMs: await estimateParseMs(options, seq),
    longestGapMs,
    reopenMs,
    viewChecksum,
    seq,
    cursor,
  };
}

export interface CommitOptions extends DeviceOptions {
  /** Events in the format of lineal export. */
  lines: string[];
  singleCount: number;
}

const BACKLOG_COMMIT_COUNT = 100;

/** Commits singleCount events one at a time and then the rest in bulk, while a second device follows. */
export async function measureCommits(options: CommitOptions, createStorage: (name: string) => StorageBackend) {
  const { urls, storeId, reducer, lines, singleCount } = options;
  const events = lines.map((line) => {
    const { type, data, conflict_keys: conflictKeys } = JSON.parse(line);
    return { type, data, conflictKeys };
  });
  const openDevice = (name: string) =>
    openStore<Events, Values>({ storeId, storage: createStorage(name), server: { urls }, reduce: REDUCERS[reducer] });
  const [writer, follower] = [await openDevice("writer"), await openDevice("follower")];
  await Promise.all([writer.waitUntilSynced(), follower.waitUntilSynced()]);
  let onChange = () => {};
  follower.subscribe(() => onChange());
  const waitForDelivery = async (seq: number) => {
    while (follower.getStatus().seq < seq) await new Promise<void>((resolve) => (onChange = resolve));
  };
  const [commitMs, visibleMs]: [number[], number[]] = [[], []];
  for (const [index, event] of events.slice(0, singleCount).entries()) {
    const startTime = performance.now();
    await writer.commit(event);
    commitMs.push(performance.now() - startTime);
    await waitForDelivery(index + 1);
    visibleMs.push(performance.now() - startTime);
  }
  const startTime = performance.now();
  for (let index = singleCount; index < events.length; index += BACKLOG_COMMIT_COUNT)
    await writer.commitAll(events.slice(index, index + BACKLOG_COMMIT_COUNT));
  await waitForDelivery(events.length);
  const backlogMs = performance.now() - startTime;
  await Promise.all([writer.close(), follower.close()]);
  return {
    commitMs: getQuantile(commitMs, 0.5),
    visibleMs: getQuantile(visibleMs, 0.5),
    backlogMs,
    viewChecksum: hashView(follower),
  };
}

export interface LiveOptions extends DeviceOptions {
  durationMs: number;
  commitsPerSecond: number;
  isKeyed: boolean;
}

/** Follows a busy store and commits to it. onLive is awaited after the catch-up. */
export async function measureLive(options: LiveOptions, storage: StorageBackend, onLive: () => Promise<void>) {
  const { urls, storeId, reducer, durationMs, commitsPerSecond, isKeyed } = options;
  const deliveries: [seq: number, time: number][] = [];
  const store = await openStore<Events, Values>({
    storeId,
    storage,
    server: { urls },
    reduce: REDUCERS[reducer],
    isViewShared: true,
    rebase: (view, { data }) => (view.get(data.id) ? drop("exists") : keep()),
    onConfirmed: (events) => deliveries.push([events.at(-1)?.seq ?? 0, getTime()]),
  });
  await store.waitUntilSynced();
  await onLive();
  deliveries.length = 0;
  const stopWatching = watchEventLoop();
  const states = new Set<string>();
  store.subscribe(() => states.add(store.getStatus().state));
  const commitNote = async () => {
    const [startTime, id] = [performance.now(), crypto.randomUUID()];
    const receipt = await store.commit({ type: "note_added", data: { id }, conflictKeys: isKeyed ? [id] : null });
    await receipt.wait();
    return performance.now() - startTime;
  };
  const commits: Promise<number>[] = [];
  const timer =
    commitsPerSecond > 0 ? setInterval(() => commits.push(commitNote()), 1000 / commitsPerSecond) : undefined;
  await new Promise((resolve) => setTimeout(resolve, durationMs));
  clearInterval(timer);
  const result = {
    deliveries: deliveries.slice(),
    longestGapMs: stopWatching(),
    states: [...states],
    commitMs: await Promise.all(commits),
  };
  await store.close();
  return result;
}
