import { type Action, STATUS_LABELS } from "../jobs.js";

const VERBS = {
  job_created: "added",
  job_cancelled: "cancelled",
  job_claimed: "claimed",
  job_released: "released",
  status_changed: "set",
};

/** Users' text is inside bdi elements, so that right-to-left text cannot reorder the words around it. */
export function ActionText({ action, title = "an unknown job" }: { action: Action; title: string | undefined }) {
  return (
    <>
      <bdi>{action.data.by}</bdi> {VERBS[action.type]} “
      <bdi>{action.type === "job_created" ? action.data.title : title}</bdi>”
      {action.type === "status_changed" && ` to ${STATUS_LABELS[action.data.to]}`}
    </>
  );
}
