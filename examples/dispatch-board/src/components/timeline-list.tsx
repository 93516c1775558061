import { HEAD } from "@lineal/client";
import { useView } from "@lineal/client/react";
import { useEffect, useState } from "react";
import { type BoardStore, createUndo, describeAction, findConflict, getJob, isWellFormed } from "../jobs.js";
import { applyMessage, MAX_SETTLED_ENTRY_COUNT, type TimelineEntry } from "../timeline.js";
import { ActionButton, type DeviceProps } from "./action-button.js";

const STATE_LABELS = { pending: "Pending", rolled_back: "Rolled back", dropped: "Dropped" };

export function TimelineList(props: DeviceProps) {
  const { entries, streamError } = useTimeline(props.device.store);
  return (
    <section className="timeline" aria-label="Timeline">
      <h3>Timeline</h3>
      {streamError && <p className="notice">The timeline has stopped. {streamError}</p>}
      <ol>
        {entries.toReversed().map((entry) => {
          const { event, state } = entry;
          const isRetracted = state === "rolled_back" || state === "dropped";
          return <TimelineRow key={JSON.stringify([event.clientId, event.id, isRetracted])} entry={entry} {...props} />;
        })}
      </ol>
    </section>
  );
}

function TimelineRow({
  entry: { event, state, reason },
  device,
  commitAction,
}: DeviceProps & { entry: TimelineEntry }) {
  const job = useView(device.store, (view) => getJob(view, event.data.jobId));
  const isApplied = state === "pending" || state === "confirmed";
  const undo = isApplied && event.data.by === device.technician ? createUndo(event) : undefined;
  return (
    <li className={state}>
      <span className="seq">{state === "confirmed" && event.seq}</span>
      <span className="description">{describeAction(event, job?.title)}</span>
      {event.data.undoes && <span className="badge">Undo</span>}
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
    const events = store.getRetainedEvents().filter(isWellFormed).slice(-MAX_SETTLED_ENTRY_COUNT);
    const messages = store.stream({ after: HEAD, isLive: true, includePending: true, signal });
    setEntries(events.map((event) => ({ event, state: "confirmed" })));
    async function followStream() {
      for await (const message of messages) setEntries((previous) => applyMessage(previous, message, store.clientId));
    }
    followStream().catch((error) => signal.aborted || setStreamError(String(error)));
    return () => controller.abort();
  }, [store]);
  return { entries, streamError };
}
