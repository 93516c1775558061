// The measured device. It runs in the page and on Node.js.
import { drop, keep, openStore, type Reducer, type StorageBackend } from "@lineal/client";

/** The fields of the harness's payloads that the app reads. */
type Events = Record<string, { id: string; job_id?: string; expected_revision?: string | null }>;
type Values = Record<string, unknown>;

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
  /** The worst case: each payload under its own key. */
  rows: (transaction, { data }) => transaction.set(data.id, data),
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

/** Times a catch-up into an empty storage, up to the end of the last write, and checks the stored result. */
export async function measureCatchUp({ urls, storeId, reducer }: DeviceOptions, storage: StorageBackend) {
  const stopWatching = watchEventLoop();
  const startTime = performance.now();
  const store = await openStore<Events, Values>({ storeId, storage, server: { urls }, reduce: REDUCERS[reducer] });
  await store.waitUntilSynced();
  await store.close();
  const [endTime, longestGapMs] = [performance.now(), stopWatching()];
  const reopened = await openStore<Events, Values>({ storeId, storage });
  const reopenMs = Math.round(performance.now() - endTime);
  const entries = store.query((view) => view.scan(""));
  const isEqual = reopened.query((view) =>
    entries.every(([key, value]) => JSON.stringify(view.get(key)) === JSON.stringify(value)),
  );
  const { seq, cursor } = reopened.getStatus();
  await reopened.close();
  if (!isEqual) throw new Error("the stored view differs from the one in memory");
  return {
    eventsPerSecond: Math.round((1000 * seq) / (endTime - startTime)),
    longestGapMs,
    reopenMs,
    keyCount: entries.length,
    seq,
    cursor,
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
