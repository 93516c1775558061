import { usePendingEvents, useView } from "@lineal/client/react";
import { type Action, type Job, listJobs, STATUS_LABELS } from "../jobs.js";
import { ActionButton, type DeviceProps } from "./action-button.js";

const COLUMNS: Record<string, Job["status"][]> = {
  Open: ["open"],
  "In progress": ["claimed", "on_site"],
  Done: ["done"],
};

export function JobColumns({ device: { store, technician }, commitAction }: DeviceProps) {
  const jobs = useView(store, listJobs);
  const pendingJobIds = new Set(usePendingEvents(store).map((event) => event.data.jobId));
  return (
    <div className="columns">
      {Object.entries(COLUMNS).map(([name, statuses]) => {
        const columnJobs = jobs.filter((job) => statuses.includes(job.status));
        return (
          <section key={name} aria-label={name}>
            <h3>
              {name} <span>{columnJobs.length}</span>
            </h3>
            {columnJobs.map((job) => (
              <article key={job.id} className={pendingJobIds.has(job.id) ? "job pending" : "job"}>
                <h4 dir="auto">{job.title}</h4>
                <p>
                  {job.status !== "open" && job.status !== "cancelled" && (
                    <span className={`badge ${job.status}`}>
                      {STATUS_LABELS[job.status]} · <bdi>{job.owner}</bdi>
                    </span>
                  )}
                  {pendingJobIds.has(job.id) && <span className="badge pending">Pending</span>}
                </p>
                <footer>
                  {Object.entries(listActions(job, technician)).map(([label, action]) => (
                    <ActionButton key={label} action={action} commitAction={commitAction}>
                      {label}
                    </ActionButton>
                  ))}
                </footer>
              </article>
            ))}
          </section>
        );
      })}
    </div>
  );
}

/** Returns what technician can do with job, by button label. */
function listActions({ id: jobId, status, owner }: Job, technician: string): Record<string, Action> {
  const data = { jobId, by: technician };
  if (status === "open") return { Claim: { type: "job_claimed", data } };
  if (owner !== technician) return {};
  if (status === "claimed") {
    return {
      Arrive: { type: "status_changed", data: { ...data, from: status, to: "on_site" } },
      Release: { type: "job_released", data },
    };
  }
  return status === "on_site"
    ? { Finish: { type: "status_changed", data: { ...data, from: status, to: "done" } } }
    : {};
}
