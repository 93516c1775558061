import { usePendingEvents, useView } from "@lineal/client/react";
import { memo, useState } from "react";
import { type Action, COLUMN_BY_STATUS, JOBS_BY_COLUMN, type Job, STATUS_LABELS } from "../jobs.js";
import { ActionButton, type DeviceProps } from "./action-button.js";

const PAGE_LENGTH = 50;

export function JobColumns(props: DeviceProps) {
  return (
    <div className="columns">
      {[...new Set(Object.values(COLUMN_BY_STATUS))].map((name) => (
        <JobColumn key={name} name={name} {...props} />
      ))}
    </div>
  );
}

function JobColumn({ name, ...props }: DeviceProps & { name: string }) {
  const { store } = props.device;
  const [limit, setLimit] = useState(PAGE_LENGTH);
  const options = { limit, reverse: name === COLUMN_BY_STATUS.done };
  const entries = useView(store, (view) => view.scanIndex(JOBS_BY_COLUMN, [name], options), [name, limit]);
  const jobCount = useView(store, (view) => view.countIndex(JOBS_BY_COLUMN, [name]), [name]);
  const pendingJobIds = new Set(usePendingEvents(store).map((event) => event.data.jobId));
  return (
    <section aria-label={name}>
      <h3>
        {name} <span>{jobCount}</span>
      </h3>
      {entries.map(([key, job]) => (
        <JobCard key={key} job={job} isPending={pendingJobIds.has(job.id)} {...props} />
      ))}
      {jobCount > limit && (
        <button type="button" onClick={() => setLimit(limit + PAGE_LENGTH)}>
          Show more
        </button>
      )}
    </section>
  );
}

const JobCard = memo(({ job, isPending, device, commitAction }: DeviceProps & { job: Job; isPending: boolean }) => (
  <article className={isPending ? "job pending" : "job"}>
    <h4 dir="auto">{job.title}</h4>
    <p>
      {job.status !== "open" && job.status !== "cancelled" && (
        <span className={`badge ${job.status}`}>
          {STATUS_LABELS[job.status]} · <bdi>{job.owner}</bdi>
        </span>
      )}
      {isPending && <span className="badge pending">Pending</span>}
    </p>
    <footer>
      {Object.entries(listActions(job, device.technician)).map(([label, action]) => (
        <ActionButton key={label} action={action} commitAction={commitAction}>
          {label}
        </ActionButton>
      ))}
    </footer>
  </article>
));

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
