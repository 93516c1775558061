// A changeset omits sqlite_sequence, so a rollback would leave the counters of `autoIncrement` columns advanced.
// See journal/k429-livestore-rebase-shifts-autoincrement.md.
import type { PreparedBindValues, PreparedStatement, SqliteDb } from "@livestore/common";

type Counter = [tableName: string, value: string];

/**
 * A changeset that advances counters starts with a row for a table that does not exist, which SQLite skips. The table's
 * name ends with the earlier counters in JSON. This header has one column, which is the primary key.
 */
const HEADER_START = "T\x01\x01lineal/counters:";
/** Ends the name, and inserts a row with an empty text. */
const HEADER_END = "\0\x12\0\x03\0";

const trackedDatabases = new WeakSet<SqliteDb>();

/** Makes the later changesets of database restore its counters. LiveStore applies a changeset only to roll it back. */
export function trackCounters(database: SqliteDb): void {
  if (trackedDatabases.has(database)) return;
  trackedDatabases.add(database);
  const { session: startSession, makeChangeset } = database;
  const readCounters = createCounterReader(database);
  database.session = () => {
    const earlier = readCounters();
    const session = startSession.call(database);
    const changeset = () => {
      const counters = [...readCounters()]
        .filter(([name, value]) => value !== earlier.get(name))
        .map(([name]): Counter => [name, earlier.get(name) ?? "0"]);
      return counters.length > 0 ? prependCounters(counters, session.changeset()) : session.changeset();
    };
    return { changeset, finish: () => session.finish() };
  };
  database.makeChangeset = (data) => {
    const counters = parseCounters(data);
    const changeset = makeChangeset.call(database, data);
    const apply = () => {
      changeset.apply();
      for (const [name, value] of counters) {
        const bindValues: unknown = [value, name];
        database.execute(
          "UPDATE sqlite_sequence SET seq = CAST(? AS INTEGER) WHERE name = ?",
          bindValues as PreparedBindValues,
        );
      }
    };
    return { apply, invert: () => changeset.invert() };
  };
}

function createCounterReader(database: SqliteDb): () => Map<string, string> {
  const tableQuery = database.prepare("SELECT 1 FROM sqlite_master WHERE name = 'sqlite_sequence'");
  let counterQuery: PreparedStatement | undefined;
  return () => {
    if (tableQuery.select(undefined).length === 0) return new Map();
    // A counter has 64 bits.
    counterQuery ??= database.prepare("SELECT name, CAST(seq AS TEXT) AS value FROM sqlite_sequence");
    return new Map(
      counterQuery.select<{ name: string; value: string }>(undefined).map(({ name, value }) => [name, value]),
    );
  };
}

function prependCounters(counters: readonly Counter[], changeset = new Uint8Array()): Uint8Array<ArrayBuffer> {
  const header = new TextEncoder().encode(HEADER_START + JSON.stringify(counters) + HEADER_END);
  const result = new Uint8Array(header.length + changeset.length);
  result.set(header);
  result.set(changeset, header.length);
  return result;
}

function parseCounters(changeset: Uint8Array): Counter[] {
  if (String.fromCharCode(...changeset.subarray(0, HEADER_START.length)) !== HEADER_START) return [];
  return JSON.parse(new TextDecoder().decode(changeset.subarray(HEADER_START.length, changeset.indexOf(0))));
}
