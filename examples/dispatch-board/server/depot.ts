// Simulates a depot: many jobs, and crews that add, claim and finish them.
import { setTimeout as sleep } from "node:timers/promises";
import { memoryStorage, openStore } from "@lineal/client";
import type { BoardConfig } from "../src/config.js";
import {
  type Action,
  type BoardStore,
  createEvent,
  type Events,
  JOBS_BY_COLUMN,
  type Job,
  rebase,
  reduce,
  type Values,
} from "../src/jobs.js";

const TASKS = ["Repair the boiler", "Replace a meter", "Inspect the lift", "Splice a fibre cable"];
const CREW_COUNT = 500;
const BATCH_LENGTH = 2000;
const TICK_INTERVAL_MS = 10;
/** The crews choose among the oldest jobs of a column, so the board's lists change all the time. */
const CHOICE_COUNT = 500;

const drawInteger = (count: number) => Math.floor(Math.random() * count);

function createNextAction({ id: jobId, status, owner }: Job): Action {
  if (owner === null) return { type: "job_claimed", data: { jobId, by: `Crew ${drawInteger(CREW_COUNT)}` } };
  const [from, to] = status === "claimed" ? (["claimed", "on_site"] as const) : (["on_site", "done"] as const);
  return { type: "status_changed", data: { jobId, by: owner, from, to } };
}

export class Depot {
  #jobCount = 0;

  private constructor(readonly store: BoardStore) {}

  /** Resolves once jobCount jobs are confirmed, some of them in progress. */
  static async create({ storeId, nodeUrls }: BoardConfig, jobCount: number): Promise<Depot> {
    const options = { storeId, storage: memoryStorage(), server: { urls: nodeUrls }, reduce, rebase };
    const depot = new Depot(await openStore<Events, Values>({ ...options, indexes: [JOBS_BY_COLUMN] }));
    while (depot.#jobCount < jobCount) {
      const length = Math.min(BATCH_LENGTH, jobCount - depot.#jobCount);
      await depot.#commitActions(Array.from({ length }, () => depot.#createJob()));
      await depot.#commitActions(depot.#advanceJobs("Open", length / 40));
      await depot.store.waitUntilSynced();
    }
    return depot;
  }

  /** Commits eventRate events a second, until the process ends. A job's life has four events. */
  async commitChanges(eventRate: number): Promise<never> {
    for (let [startTime, jobCount] = [performance.now(), 0]; ; await sleep(TICK_INTERVAL_MS)) {
      const dueCount = Math.floor(((performance.now() - startTime) * eventRate) / 4000) - jobCount;
      const length = Math.min(dueCount, CHOICE_COUNT / 2);
      jobCount += length;
      await this.#commitActions([
        ...Array.from({ length }, () => this.#createJob()),
        ...this.#advanceJobs("Open", length),
        ...this.#advanceJobs("In progress", 2 * length),
      ]);
    }
  }

  #commitActions(actions: Action[]): Promise<unknown> {
    return this.store.commitAll(actions.map(createEvent));
  }

  #createJob(): Action {
    const number = ++this.#jobCount;
    const title = `${TASKS[drawInteger(TASKS.length)]} at site ${number}`;
    return { type: "job_created", data: { jobId: crypto.randomUUID(), by: "Dispatch", title, createdAt: number } };
  }

  #advanceJobs(column: string, count: number): Action[] {
    const entries = this.store.query((view) => view.scanIndex(JOBS_BY_COLUMN, [column], { limit: CHOICE_COUNT }));
    const chosen = Array.from({ length: count }, () => entries.splice(drawInteger(entries.length), 1)).flat();
    return chosen.map(([, job]) => createNextAction(job));
  }
}
