import { useSyncStatus, useView } from "@lineal/client/react";
import { useState, useSyncExternalStore } from "react";
import type { Device } from "../device.js";
import { type Action, createEvent, getJob } from "../jobs.js";
import { ActionText } from "./action-text.js";
import { JobColumns } from "./job-columns.js";
import { JobForm } from "./job-form.js";
import { TimelineList } from "./timeline-list.js";

const STATE_LABELS = {
  offline: "Offline",
  connecting: "Connecting",
  unauthenticated: "Not signed in",
  catching_up: "Catching up",
  live: "Live",
  forbidden: "Not allowed to save",
  stale: "No majority",
  stopped: "Stopped",
};

export function DevicePanel({ device }: { device: Device }) {
  const { store, technician } = device;
  const notices = useSyncExternalStore(device.notices.subscribe, device.notices.get);
  const recoveryCount = useView(store, () => store.getStatus().recoveryCount);
  const unresolvedEvents = useView(store, () => store.getUnresolvedEvents());
  const [failure, setFailure] = useState<{ action: Action; reason: string }>();

  async function commitAction(action: Action): Promise<boolean> {
    try {
      await store.commit(createEvent(action));
      setFailure(undefined);
      return true;
    } catch (error) {
      setFailure({ action, reason: String(error) });
      return false;
    }
  }

  return (
    <section className="device" aria-label={technician}>
      <DeviceHeader device={device} />
      <JobForm technician={technician} commitAction={commitAction} />
      <JobColumns device={device} commitAction={commitAction} />
      {/* A recovery ends the timeline's stream, so a new one starts. */}
      <TimelineList key={recoveryCount} device={device} commitAction={commitAction} />
      <div className="notices">
        <div>
          {notices.map(({ event, reason }) => (
            <ActionNotice
              key={event.id}
              device={device}
              action={event}
              heading="Not applied"
              reason={reason}
              onDismiss={() => device.dismissNotice(event.id)}
            >
              {" before this device had the latest events."}
            </ActionNotice>
          ))}
          {unresolvedEvents.map(({ event, reason }) => (
            <ActionNotice
              key={event.id}
              device={device}
              action={event}
              heading="Not restored yet"
              reason={reason}
              buttonLabel="Discard"
              onDismiss={() => store.discardUnresolved([event.id]).catch(console.error)}
            >
              {" before the server was restored. It is sent again once it applies."}
            </ActionNotice>
          ))}
          {failure && (
            <ActionNotice device={device} heading="Not saved" {...failure} onDismiss={() => setFailure(undefined)}>
              , but this device could not store the change.
            </ActionNotice>
          )}
        </div>
      </div>
    </section>
  );
}

function DeviceHeader({ device }: { device: Device }) {
  const { state, url, seq, pendingCount, lastError } = useSyncStatus(device.store);
  const isOffline = state === "offline";
  return (
    <>
      <header>
        <div>
          <h2>
            <bdi>{device.technician}</bdi>
          </h2>
          <p className="sync-status" role="status" title={lastError?.message}>
            <strong data-state={state}>{STATE_LABELS[state]}</strong>
            {url && <span className="node-address">{new URL(url).host}</span>}
            <span>{seq} confirmed</span>
            {pendingCount > 0 && <span className="badge pending">{pendingCount} pending</span>}
          </p>
        </div>
        <label className="offline-switch">
          Offline
          <input
            type="checkbox"
            role="switch"
            checked={isOffline}
            aria-checked={isOffline}
            disabled={state === "stopped"}
            onChange={(event) => device.setOffline(event.target.checked)}
          />
        </label>
      </header>
      {lastError?.code === "history_mismatch" ? (
        <div className="notice" role="alert">
          <p>The server has lost events that this device has seen.</p>
          <button type="button" onClick={() => device.store.recover().catch(console.error)}>
            Recover
          </button>
        </div>
      ) : (
        state === "stopped" && (
          <p className="notice" role="alert">
            Sync has stopped; reload the page. {lastError?.message}
          </p>
        )
      )}
    </>
  );
}

interface ActionNoticeProps {
  device: Device;
  action: Action;
  heading: string;
  reason: string;
  buttonLabel?: string;
  onDismiss(): void;
  /** Completes the sentence that describes action. */
  children: string;
}

function ActionNotice({
  device,
  action,
  heading,
  reason,
  buttonLabel = "Dismiss",
  onDismiss,
  children,
}: ActionNoticeProps) {
  const title = useView(device.store, (view) => getJob(view, action.data.jobId)?.title);
  return (
    <div className="notice" role="alert">
      <p>
        <strong>
          {heading}: <bdi>{reason}</bdi>.
        </strong>{" "}
        <ActionText action={action} title={title} />
        {children}
      </p>
      <button type="button" onClick={onDismiss}>
        {buttonLabel}
      </button>
    </div>
  );
}
