import { Events, makeSchema, Schema, SessionIdSymbol, State } from "@livestore/livestore";

const textSchema = Schema.Struct({ text: Schema.String });
export const draft = State.SQLite.clientDocument({ name: "draft", schema: textSchema, default: { id: SessionIdSymbol, value: { text: "" } } });
export const events = { noteAdded: Events.synced({ name: "noteAdded", schema: textSchema }), draftSet: draft.set };
export const schema = makeSchema({ events, state: State.SQLite.makeState({ tables: { draft }, materializers: { noteAdded: () => [] } }) });
