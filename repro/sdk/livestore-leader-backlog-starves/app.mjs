// The schema of the app. Column `position` records the order in which a view applied the events.
import { Events, makeSchema, Schema, State } from "@livestore/livestore";

const { integer, table, text } = State.SQLite;
export const notes = table({ name: "notes", columns: { text: text({ primaryKey: true }), position: integer() } });
export const events = {
  noteAdded: Events.synced({ name: "noteAdded", schema: Schema.Struct({ text: Schema.String }) }),
  draftChanged: Events.clientOnly({ name: "draftChanged", schema: Schema.Struct({}) }),
};
const materializers = State.SQLite.materializers(events, {
  noteAdded: ({ text }) => ({ sql: "INSERT INTO notes SELECT $text, count(*) FROM notes", bindValues: { text } }),
  draftChanged: () => [],
});
export const schema = makeSchema({ events, state: State.SQLite.makeState({ tables: { notes }, materializers }) });
