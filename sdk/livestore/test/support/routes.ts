// An app whose events conflict. Its tables have each feature that the provider accepts.
import type { MigrationHooks, SqliteDb } from "@livestore/common";
import { Events, type LiveStoreSchema, makeSchema, Schema, State } from "@livestore/livestore";

const { blob, integer, real, table, text } = State.SQLite;

const stops = table({
  name: "stops",
  columns: { id: text({ primaryKey: true }), position: integer() },
  indexes: [{ name: "by_position", columns: ["position"], isUnique: true }],
});
/** SQLite assigns the ID. */
const history = table({ name: "history", columns: { id: integer({ primaryKey: true }), tag: text() } });
const loads = table({
  name: "loads",
  columns: {
    stop: text({ primaryKey: true }),
    slot: integer({ primaryKey: true, nullable: true }),
    weight: real(),
    photo: blob({ nullable: true }),
  },
});
const drafts = table({ name: "drafts", columns: { id: text({ primaryKey: true }) } });

const init = (database: SqliteDb) => {
  database.execute(`CREATE TABLE visits (
    stop TEXT PRIMARY KEY REFERENCES stops ON DELETE RESTRICT,
    count INTEGER NOT NULL CHECK (count < 4),
    doubled AS (2 * count) STORED,
    "autoincrement" TEXT COLLATE NOCASE DEFAULT 'DEFERRABLE INITIALLY DEFERRED'
  ) WITHOUT ROWID`);
  database.execute("CREATE VIEW visited AS SELECT stop FROM visits");
};

/** tag identifies a commit. */
const args = Schema.Struct({ tag: Schema.String, id: Schema.String, first: Schema.Int, second: Schema.Int });
export type Args = typeof args.Type;

const STATEMENTS = {
  stopAdded: ({ id, first }: Args) => [`INSERT INTO stops VALUES ('${id}', ${first})`],
  stopReplaced: ({ id, first }: Args) => [`INSERT OR REPLACE INTO stops VALUES ('${id}', ${first})`],
  stopRemoved: ({ id }: Args) => [`DELETE FROM stops WHERE id = '${id}'`],
  stopRenamed: ({ id, first }: Args) => [`UPDATE stops SET id = '${id}' WHERE position = ${first}`],
  stopsSwapped: ({ first, second }: Args) => [
    `UPDATE stops SET position = -position WHERE position IN (${first}, ${second})`,
    `UPDATE stops SET position = ${first + second} + position WHERE position < 0`,
  ],
  stopVisited: ({ id }: Args) => [
    `INSERT INTO visits (stop, count) VALUES ('${id}', 1) ON CONFLICT DO UPDATE SET count = count + 1`,
  ],
  visitsCleared: () => ["DELETE FROM visits"],
  loadAdded: ({ id, first, second }: Args) => [
    `INSERT OR REPLACE INTO loads VALUES ('${id}', ${first % 2}, ${first} / 2.0, nullif(zeroblob(${second - 1}), zeroblob(1)))`,
  ],
  loadsRemoved: ({ id }: Args) => [`DELETE FROM loads WHERE stop = '${id}'`],
};
export type EventName = keyof typeof STATEMENTS;
export const EVENT_NAMES = Object.keys(STATEMENTS) as EventName[];

export interface SchemaOptions {
  readonly extraTables?: readonly State.SQLite.TableDef.Any[];
  readonly post?: MigrationHooks["post"];
  readonly omittedType?: EventName;
}

export function createSchema({ extraTables = [], post, omittedType }: SchemaOptions = {}): LiveStoreSchema {
  const names = EVENT_NAMES.filter((name) => name !== omittedType);
  const writeTables = new Set(["stops", "history", "loads"]);
  const createMaterializer = (name: EventName): State.SQLite.Materializer => {
    return (values: Args, { query }) => {
      if (name === "loadAdded" && query(stops.where({ id: values.id })).length === 0) throw new Error("no such stop");
      const statements = [`INSERT INTO history (tag) VALUES ('${values.tag}')`, ...STATEMENTS[name](values)];
      return statements.map((sql) => ({ sql, bindValues: {}, writeTables }));
    };
  };
  return makeSchema({
    events: [
      ...names.map((name) => Events.synced({ name, schema: args })),
      Events.clientOnly({ name: "draftAdded", schema: args }),
    ],
    state: State.SQLite.makeState({
      tables: [stops, history, loads, drafts, ...extraTables],
      materializers: {
        ...Object.fromEntries(names.map((name) => [name, createMaterializer(name)])),
        draftAdded: ({ id }: Args, { query }) =>
          drafts.insert({ id: query(stops.where({ id }).first({ behaviour: "error" })).id }),
      },
      migrations: { strategy: "auto", hooks: { init, post } },
    }),
  });
}
