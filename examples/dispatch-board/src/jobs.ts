// The board's events, reducer and rebase function. The module does no I/O.
//
// A job has at most one owner, and only the owner changes its status. The log is never rewritten:
// an undo is a new event with the opposite effect, which names the event that it compensates.
import {
  drop,
  keep,
  type LogEvent,
  type NewEvent,
  type Store,
  type Transaction,
  type View,
  type ViewIndex,
} from "@lineal/client";

export const MAX_TITLE_LENGTH = 80;
const MAX_UNDO_DEPTH = 20;

export const STATUS_LABELS = { claimed: "Claimed", on_site: "On site", done: "Done" };
export type JobStatus = keyof typeof STATUS_LABELS;

interface Change {
  jobId: string;
  /** The technician who made the change. */
  by: string;
  /** The ID of the event that this one compensates. */
  undoes?: string;
}

export interface Events {
  job_created: Change & { title: string; createdAt: number };
  job_cancelled: Change;
  job_claimed: Change;
  job_released: Change;
  status_changed: Change & { from: JobStatus; to: JobStatus };
}

export interface Job {
  id: string;
  title: string;
  createdAt: number;
  status: JobStatus | "open" | "cancelled";
  owner: string | null;
  /** The job's events that have not been undone, oldest first. Only the last can be undone. */
  undoStack: AppliedAction[];
}

export interface Values {
  [key: `job/${string}`]: Job;
}

export const COLUMN_BY_STATUS = { open: "Open", claimed: "In progress", on_site: "In progress", done: "Done" };

export const JOBS_BY_COLUMN: ViewIndex<Job> = {
  prefix: "job/",
  getKeys: ({ status, createdAt }) => (status === "cancelled" ? [] : [[COLUMN_BY_STATUS[status], createdAt]]),
};

/** Lists each job under the technician who can undo its latest change. */
export const JOBS_BY_LAST_AUTHOR: ViewIndex<Job> = {
  prefix: "job/",
  getKeys: ({ status, createdAt, undoStack }) =>
    status === "cancelled" ? [] : undoStack.slice(-1).map(({ data }) => [data.by, createdAt]),
};

export type BoardStore = Store<Events, Values>;
export type BoardEvent = LogEvent<Events>;
export type Action = { [Type in keyof Events]: { type: Type; data: Events[Type] } }[keyof Events];
/** An action with the ID of its event. */
export type AppliedAction = Action & { id: string };

/** Returns action as an event that conflicts only with events of the same job. */
export function createEvent(action: Action): NewEvent<Events> {
  return { ...action, conflictKeys: [`job/${action.data.jobId}`] };
}

export function getJob(view: View<Values>, jobId: string): Job | undefined {
  return view.get(`job/${jobId}`);
}

/** Checks the type and payload, which the SDK does not: any HTTP client can append to the store. */
export function isWellFormed(event: BoardEvent): boolean {
  if (typeof event.data?.jobId !== "string" || typeof event.data.by !== "string") return false;
  if (event.data.undoes !== undefined && typeof event.data.undoes !== "string") return false;
  switch (event.type) {
    case "job_created":
      return typeof event.data.title === "string" && Number.isFinite(event.data.createdAt);
    case "status_changed":
      return [event.data.from, event.data.to].every(
        (status) => typeof status === "string" && Object.hasOwn(STATUS_LABELS, status),
      );
    default:
      return ["job_cancelled", "job_claimed", "job_released"].includes(event.type);
  }
}

/** Returns why action cannot be applied to job, or undefined if it can. */
export function findConflict(job: Job | undefined, { type, data }: Action): string | undefined {
  if (type === "job_created") return job && "the job already exists";
  if (!job) return "the job does not exist";
  if (job.status === "cancelled") return "the job was cancelled";
  if (data.undoes !== undefined && data.undoes !== job.undoStack.at(-1)?.id) return "the job has changed since";
  if (type === "job_claimed" || type === "job_cancelled") {
    return job.owner === null ? undefined : `already claimed by ${job.owner}`;
  }
  if (job.owner !== data.by) return `not claimed by ${data.by}`;
  const expectedStatus = type === "status_changed" ? data.from : "claimed";
  return job.status === expectedStatus ? undefined : "the job's status has changed since";
}

export function rebase(view: View<Values>, event: BoardEvent) {
  const conflict = findConflict(getJob(view, event.data.jobId), event);
  return conflict ? drop(conflict) : keep();
}

export function reduce(transaction: Transaction<Values>, event: BoardEvent): void {
  if (!isWellFormed(event)) return;
  const { jobId, undoes } = event.data;
  const job = getJob(transaction, jobId);
  // An event appended over HTTP has not passed the rebase function.
  if (findConflict(job, event)) return;
  const applied = { id: event.id, type: event.type, data: event.data } as AppliedAction;
  if (event.type === "job_created") {
    const { title, createdAt } = event.data;
    transaction.set(`job/${jobId}`, {
      id: jobId,
      title,
      createdAt,
      status: "open",
      owner: null,
      undoStack: [applied],
    });
  } else if (job) {
    const undoStack = undoes ? job.undoStack.slice(0, -1) : [...job.undoStack, applied].slice(-MAX_UNDO_DEPTH);
    transaction.set(`job/${jobId}`, { ...job, ...getChangedFields(event), undoStack });
  }
}

function getChangedFields({ type, data }: Exclude<Action, { type: "job_created" }>): Partial<Job> {
  switch (type) {
    case "job_cancelled":
      return { status: "cancelled" };
    case "job_claimed":
      return { status: "claimed", owner: data.by };
    case "job_released":
      return { status: "open", owner: null };
    case "status_changed":
      return { status: data.to };
  }
}

/** Returns the action that compensates event. A cancellation is final. */
export function createUndo({ id, type, data }: AppliedAction): Action | undefined {
  const change = { jobId: data.jobId, by: data.by, undoes: id };
  switch (type) {
    case "job_created":
      return { type: "job_cancelled", data: change };
    case "job_claimed":
      return { type: "job_released", data: change };
    case "job_released":
      return { type: "job_claimed", data: change };
    case "status_changed":
      return { type, data: { ...change, from: data.to, to: data.from } };
    case "job_cancelled":
      return undefined;
  }
}
