import { drop, expoSqliteStorage, keep, openStore, type Store, type ViewIndex } from "@lineal/client/react-native";

export interface Job {
  id: string;
  title: string;
  createdAt: number;
  owner: string | null;
}

interface Events {
  job_created: Omit<Job, "owner">;
  job_claimed: { id: string; by: string };
}

interface Values {
  [key: `job/${string}`]: Job;
}

export type CrewStore = Store<Events, Values>;

export const JOBS_BY_TIME: ViewIndex<Job> = { prefix: "job/", getKeys: (job) => [[job.createdAt]] };

let opening: Promise<CrewStore> | undefined;

/** The screen and the background task share one store, because a database permits only one. */
export function getStore(url = process.env.EXPO_PUBLIC_LINEAL_URL ?? "http://127.0.0.1:7400"): Promise<CrewStore> {
  opening ??= openStore<Events, Values>({
    storeId: "crew-7",
    storage: expoSqliteStorage("crew-7.db"),
    server: { urls: [url] },
    indexes: [JOBS_BY_TIME],
    reduce(transaction, { type, data }) {
      const job = transaction.get(`job/${data.id}`);
      if (type === "job_created" && !job) transaction.set(`job/${data.id}`, { ...data, owner: null });
      if (type === "job_claimed" && job?.owner === null) transaction.set(`job/${data.id}`, { ...job, owner: data.by });
    },
    rebase(view, { type, data }) {
      const owner = type === "job_claimed" && view.get(`job/${data.id}`)?.owner;
      return owner ? drop(`already claimed by ${owner}`) : keep();
    },
  });
  return opening;
}
