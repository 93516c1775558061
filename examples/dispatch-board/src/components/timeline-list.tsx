import { HEAD } from "@lineal/client";
import { useView } from "@lineal/client/react";
import { useEffect, useState } from "react";
import {
  type AppliedAction,
  type BoardStore,
  createUndo,
  findConflict,
  getJob,
  isWellFormed,
  JOBS_BY_LAST_AUTHOR,
} from "../jobs.js";
import { applyMessage, isRetracted, MAX_CONFIRMED_ENTRY_COUNT, type TimelineEntry } from "../timeline.js";
import { ActionButton, type DeviceProps } from "./action-button.js";
import { ActionText } from "./action-text.js";

const MAX_UNDOABLE_JOB_COUNT = 200;
/** A depot replaces all entries 40 times a second, which nobody can read. */
const RENDER_INTERVAL_MS = 250;
const STATE_LABELS = { pending: "Pending", rolled_back: "Rolled back", dropped: "Dropped" };

export function TimelineList(props: DeviceProps) {
  const { store, technician } = props.device;
  const { entries, streamError } = useTimeline(store);
  // The view has each job's latest change, so Undo remains after that change has left the entries.
  const listedIds = new Set(entries.filter((entry) => !isRetracted(entry)).map(({ event }) => event.id));
  const options = { limit: MAX_UNDOABLE_JOB_COUNT, reverse: true };
  const earlierActions = useView(store, (view) => view.scanIndex(JOBS_BY_LAST_AUTHOR, [technician], options), [
    technician,
  ])
    .flatMap(([, job]) => job.undoStack.slice(-1))
    .filter(({ id }) => !listedIds.has(id));
  return (
    <section className="timeline" aria-label="Timeline">
      <h3>Timeline</h3>
      {streamError && <p className="notice">The timeline has stopped. {streamError}</p>}
      <ol>
        {entries.toReversed().map((entry) => {
          const key = JSON.stringify([entry.event.clientId, entry.event.id, isRetracted(entry)]);
          return <TimelineRow key={key} seq={entry.event.seq} {...entry} {...props} />;
        })}
        {earlierActions.map((action) => (
          <TimelineRow key={action.data.jobId} event={action} state="confirmed" {...props} />
        ))}
      </ol>
    </section>
  );
}

interface TimelineRowProps extends DeviceProps, Omit<TimelineEntry, "event"> {
  event: AppliedAction;
  seq?: number;
}

function TimelineRow({ event, seq, state, reason, device, commitAction }: TimelineRowProps) {
  const job = useView(device.store, (view) => getJob(view, event.data.jobId), [event.data.jobId]);
  const isApplied = state === "pending" || state === "confirmed";
  const undo = isApplied && event.data.by === device.technician ? createUndo(event) : undefined;
  return (
    <li className={state}>
      <span className="seq">{state === "confirmed" && (seq ?? "…")}</span>
      <span className="description">
        <ActionText action={event} title={job?.title} />
        {event.data.undoes && <em> (reverts an earlier change)</em>}
      </span>
      {state !== "confirmed" && (
        <span className={`badge ${state}`}>
          {STATE_LABELS[state]}
          {reason && `: ${reason}`}
        </span>
      )}
      {undo && !findConflict(job, undo) && (
        <ActionButton action={undo} commitAction={commitAction}>
          Undo
        </ActionButton>
      )}
    </li>
  );
}

/** Starts from the events that the device retains, which needs no server, and follows its stream from there. */
function useTimeline(store: BoardStore) {
  const [entries, setEntries] = useState<readonly TimelineEntry[]>([]);
  const [streamError, setStreamError] = useState("");
  useEffect(() => {
    const controller = new AbortController();
    const { signal } = controller;
    // Both calls run in one task, so HEAD is exactly the end of the retained events.
    const events = store.getRetainedEvents().filter(isWellFormed).slice(-MAX_CONFIRMED_ENTRY_COUNT);
    const messages = store.stream({ after: HEAD, isLive: true, includePending: true, signal });
    let latest: readonly TimelineEntry[] = events.map((event) => ({ event, state: "confirmed" }));
    let timer: ReturnType<typeof setTimeout> | undefined;
    let renderTime = -Infinity;
    const renderEntries = () => {
      [timer, renderTime] = [undefined, performance.now()];
      setEntries(latest);
    };
    setEntries(latest);
    async function followStream() {
      for await (const message of messages) {
        latest = applyMessage(latest, message, store.clientId);
        timer ??= setTimeout(renderEntries, renderTime + RENDER_INTERVAL_MS - performance.now());
      }
    }
    followStream().catch((error) => signal.aborted || setStreamError(String(error)));
    return () => {
      controller.abort();
      clearTimeout(timer);
    };
  }, [store]);
  return { entries, streamError };
}
