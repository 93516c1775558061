// The schema of the tests' app.
import { Events, makeSchema, Schema, State } from "@livestore/livestore";

/** SQLite assigns the ID. */
export const notes = State.SQLite.table({
  name: "notes",
  columns: { id: State.SQLite.integer({ primaryKey: true, default: { sql: "NULL" } }), text: State.SQLite.text() },
});
/** Records the order in which a view has applied the notes. */
export const positions = State.SQLite.table({
  name: "positions",
  columns: { position: State.SQLite.integer({ primaryKey: true }), text: State.SQLite.text() },
});
export const events = {
  noteAdded: Events.synced({ name: "noteAdded", schema: Schema.Struct({ text: Schema.String }) }),
  valueSet: Events.synced({ name: "valueSet", schema: Schema.Any }),
  fileAdded: Events.synced({ name: "fileAdded", schema: Schema.Struct({ base64: Schema.String }) }),
  pinged: Events.synced({ name: "pinged", schema: Schema.Void }),
  draftChanged: Events.clientOnly({ name: "draftChanged", schema: Schema.Struct({}) }),
  draftAdded: Events.clientOnly({ name: "draftAdded", schema: Schema.Struct({ text: Schema.String }) }),
};
const materializers = State.SQLite.materializers(events, {
  noteAdded: ({ text }) => [
    notes.insert({ text }),
    { sql: "INSERT INTO positions SELECT count(*), $text FROM positions", bindValues: { text } },
  ],
  valueSet: () => [],
  fileAdded: ({ base64 }) => notes.insert({ text: atob(base64) }),
  pinged: () => [],
  draftChanged: () => [],
  draftAdded: ({ text }) => notes.insert({ text }),
});
export const schema = makeSchema({
  events,
  state: State.SQLite.makeState({ tables: { notes, positions }, materializers }),
});

/** Turns schema into that of a later version, in which the type name also adds a note. */
export function addNoteType(name: string): void {
  schema.eventsDefsMap.set(name, Events.synced({ name, schema: events.noteAdded.schema }));
  schema.state.materializers.set(name, materializers.noteAdded as State.SQLite.Materializer);
}
