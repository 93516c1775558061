import { type SyntheticEvent, useState } from "react";
import { MAX_TITLE_LENGTH } from "../jobs.js";
import type { CommitAction } from "./action-button.js";

export function JobForm({ technician, commitAction }: { technician: string; commitAction: CommitAction }) {
  const [text, setText] = useState("");
  const title = text.trim();
  // The maxLength attribute would cut pasted text without a message.
  const titleLength = [...title].length;
  const isTooLong = titleLength > MAX_TITLE_LENGTH;

  async function submitJob(event: SyntheticEvent): Promise<void> {
    event.preventDefault();
    if (!title || isTooLong) return;
    // The field is cleared before the save, during which the user may type the next title.
    setText("");
    const data = { jobId: crypto.randomUUID(), by: technician, title, createdAt: Date.now() };
    if (!(await commitAction({ type: "job_created", data }))) setText((typedText) => typedText || title);
  }

  return (
    <form onSubmit={submitJob}>
      <input
        aria-label="New job"
        aria-invalid={isTooLong}
        placeholder="New job"
        autoComplete="off"
        dir="auto"
        value={text}
        onChange={(event) => setText(event.target.value)}
        required
      />
      <button type="submit">Add job</button>
      {isTooLong && (
        <p role="alert">
          The title has {titleLength} characters; the maximum is {MAX_TITLE_LENGTH}.
        </p>
      )}
    </form>
  );
}
