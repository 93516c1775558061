// The device of the poor-link mode. It uses only the first release's API, so that any build of the SDK can run it.
import { drop, indexedDbStorage, keep, openStore } from "@lineal/client";

type Payload = { id: string; job_id?: string; expected_revision?: unknown; commitTime?: number };

export interface WriterOptions {
  urls: string[];
  storeId: string;
  /** One is committed every commitIntervalMs. */
  events: { type: string; data: Payload; conflictKeys: string[] }[];
  commitIntervalMs: number;
}

export interface WriterResult {
  deliveries: [seq: number, time: number][];
  droppedCount: number;
}

async function runWriter({ urls, storeId, events, commitIntervalMs }: WriterOptions): Promise<WriterResult> {
  const deliveries: WriterResult["deliveries"] = [];
  const getRevision = (view: { get(key: string): unknown }, data: Payload) => view.get(`job/${data.job_id}`) ?? null;
  const store = await openStore<Record<string, Payload>, Record<string, unknown>>({
    storeId,
    storage: indexedDbStorage("bench"),
    server: { urls },
    reduce(transaction, { data }) {
      if (data.expected_revision !== undefined) transaction.set(`job/${data.job_id}`, data.id);
    },
    rebase: (view, { data }) =>
      data.expected_revision === undefined || data.expected_revision === getRevision(view, data)
        ? keep()
        : drop("expected_revision is not the job's revision"),
    onConfirmed: (confirmed) => deliveries.push([confirmed.at(-1)?.seq ?? 0, Date.now()]),
  });
  await store.waitUntilSynced();
  await fetch("/start");
  const startTime = Date.now();
  const outcomes = [];
  for (const [index, event] of events.entries()) {
    const data = { ...event.data, id: crypto.randomUUID(), commitTime: startTime + index * commitIntervalMs };
    await new Promise((resolve) => setTimeout(resolve, data.commitTime - Date.now()));
    if (data.expected_revision !== undefined) data.expected_revision = store.query((view) => getRevision(view, data));
    outcomes.push((await store.commit({ ...event, data })).wait());
  }
  const droppedCount = (await Promise.all(outcomes)).filter(({ kind }) => kind === "dropped").length;
  await store.close();
  return { deliveries, droppedCount };
}

const answer = await runWriter((await (await fetch("/job")).json()).options).then(
  (result) => ({ result }),
  (error) => ({ error: String(error) }),
);
await fetch("/job", { method: "POST", body: JSON.stringify(answer) });
