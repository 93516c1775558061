// Version 2 adds the event type jobCancelled. Both versions have the same tables.
import { Events, makeSchema, Schema, State } from "@livestore/livestore";

const columns = { id: State.SQLite.text({ primaryKey: true }), status: State.SQLite.text() };
export const jobs = State.SQLite.table({ name: "jobs", columns });
const jobSchema = Schema.Struct({ id: Schema.String });

export function createApp(version) {
  const events = { jobAdded: Events.synced({ name: "jobAdded", schema: jobSchema }) };
  const materializers = { jobAdded: ({ id }) => jobs.insert({ id, status: "open" }) };
  if (version === 2) {
    events.jobCancelled = Events.synced({ name: "jobCancelled", schema: jobSchema });
    materializers.jobCancelled = ({ id }) => jobs.update({ status: "cancelled" }).where({ id });
  }
  return { events, schema: makeSchema({ events, state: State.SQLite.makeState({ tables: { jobs }, materializers }) }) };
}
