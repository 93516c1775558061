import { useSyncStatus, useView } from "@lineal/client/react";
import { useState, useSyncExternalStore } from "react";
import type { Device, Notice } from "../device.js";
import { type Action, createEvent, describeAction, getJob } from "../jobs.js";
import { JobColumns, JobForm } from "./job-columns.js";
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
  const [commitError, setCommitError] = useState("");

  async function commitAction(action: Action): Promise<boolean> {
    try {
      await store.commit(createEvent(action));
      setCommitError("");
      return true;
    } catch (error) {
      setCommitError(String(error));
      return false;
    }
  }

  return (
    <section className="device" aria-label={technician}>
      <DeviceHeader device={device} />
      <JobForm technician={technician} commitAction={commitAction} />
      <JobColumns device={device} commitAction={commitAction} />
      {commitError && (
        <p className="notice" role="alert">
          The change was not saved. {commitError}
        </p>
      )}
      {notices.map((notice) => (
        <DropNotice key={notice.event.id} device={device} notice={notice} />
      ))}
      <TimelineList device={device} commitAction={commitAction} />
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
          <h2>{device.technician}</h2>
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
      {state === "stopped" && (
        <p className="notice" role="alert">
          Sync has stopped; reload the page. {lastError?.message}
        </p>
      )}
    </>
  );
}

function DropNotice({ device, notice: { event, reason } }: { device: Device; notice: Notice }) {
  const title = useView(device.store, (view) => getJob(view, event.data.jobId)?.title);
  return (
    <div className="notice" role="alert">
      <p>
        <strong>Not applied: {reason}.</strong> {describeAction(event, title)} before this device had the latest events.
      </p>
      <button type="button" onClick={() => device.dismissNotice(event.id)}>
        Dismiss
      </button>
    </div>
  );
}
