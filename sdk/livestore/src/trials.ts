// Runs materializers outside LiveStore, which cannot continue after one has failed.
// See journal/livestore-exact-rebase.md.
import { LinealError } from "@lineal/client";
import { getExecStatementsFromMaterializer, type SqliteDb } from "@livestore/common";
import type { LiveStoreEvent, LiveStoreSchema } from "@livestore/common/schema";
import { Schema } from "@livestore/utils/effect";
import { FAILED_PREFIX, removePrefix } from "./event-names.js";
import { QueryWriteError } from "./read-only-queries.js";
import { replaceRollbackWithAbort } from "./sql-text.js";

type Event = LiveStoreEvent.Client.Encoded;

/** An event's schema, its materializer or one of its statements has rejected it. */
export interface Failure {
  readonly cause: unknown;
}

/** ERROR, TOOBIG, CONSTRAINT, MISMATCH and RANGE. SQLite's other result codes depend on the device. */
const STATEMENT_ERROR_CODES = new Set([1, 18, 19, 20, 25]);

/** Applies all of event's writes or none. It throws if the storage fails. */
export function applyEvent(database: SqliteDb, schema: LiveStoreSchema, event: Event): Failure | undefined {
  return runInSavepoint(
    database,
    () => runMaterializer(database, schema, event),
    (failure) => !failure,
  );
}

/** Returns the result of action, and discards its writes. */
export function runTrial<Result>(database: SqliteDb, action: () => Result): Result {
  return runInSavepoint(database, action, () => false);
}

/** Keeps the writes of action only if shouldKeep accepts its result. */
export function runInSavepoint<Result>(
  database: SqliteDb,
  action: () => Result,
  shouldKeep: (result: Result) => boolean,
): Result {
  const rollback = () => database.execute("ROLLBACK TO lineal; RELEASE lineal");
  database.execute("SAVEPOINT lineal");
  let result: Result;
  try {
    result = action();
  } catch (error) {
    try {
      rollback();
    } catch {
      // SQLite has rolled the transaction back after an I/O error.
    }
    throw error;
  }
  if (shouldKeep(result)) database.execute("RELEASE lineal");
  else rollback();
  return result;
}

/** Returns the type with which a pending event applies to the current state. An earlier failure does not count. */
export function choosePendingName(
  database: SqliteDb,
  schema: LiveStoreSchema,
  event: Event,
): { name: string; failure: Failure | undefined } {
  const name = removePrefix(event.name, FAILED_PREFIX);
  const failure = runTrial(database, () => runMaterializer(database, schema, { ...event, name }));
  return { name: failure ? FAILED_PREFIX + name : name, failure };
}

/** failedName has FAILED_PREFIX. */
export function describeFailedEvent(failedName: string, failure?: Failure): LinealError {
  const name = removePrefix(failedName, FAILED_PREFIX);
  const message = `the materializer of a pending "${name}" event failed in a rebase; it is kept as "${failedName}"`;
  return new LinealError("reducer", message, failure);
}

/** Returns the failure of the event's schema. An event of an unknown type has none. */
export function checkArgs(schema: LiveStoreSchema, { name, args }: Pick<Event, "name" | "args">): Failure | undefined {
  const definition = schema.eventsDefsMap.get(name);
  try {
    if (definition) Schema.decodeUnknownSync(definition.schema)(args);
    return undefined;
  } catch (cause) {
    return { cause };
  }
}

/** A failure can leave some of the event's writes. */
export function runMaterializer(database: SqliteDb, schema: LiveStoreSchema, event: Event): Failure | undefined {
  const [eventDef, materializer] = [schema.eventsDefsMap.get(event.name), schema.state.materializers.get(event.name)];
  if (!eventDef || !materializer) return undefined;
  // An error of the app can have a numeric code too, so only those of the database are classified.
  let storageError: unknown;
  const runSql = <Result>(run: () => Result): Result => {
    try {
      return run();
    } catch (error) {
      if (isStorageError(error)) storageError = error;
      throw error;
    }
  };
  const select = (...parameters: unknown[]) => runSql(() => Reflect.apply(database.select, database, parameters));
  try {
    const statements = getExecStatementsFromMaterializer({
      eventDef,
      materializer,
      dbState: { ...database, select },
      event: { decoded: undefined, encoded: event },
    });
    for (const { statementSql, bindValues } of statements) {
      runSql(() => database.execute(replaceRollbackWithAbort(statementSql), bindValues));
    }
    return undefined;
  } catch (cause) {
    if (storageError) throw storageError;
    if (cause instanceof QueryWriteError) throw cause;
    return { cause };
  }
}

function isStorageError(error: unknown): boolean {
  if (!(error instanceof Error)) return false;
  const { code } = error as { code?: unknown };
  return (typeof code === "number" && !STATEMENT_ERROR_CODES.has(code & 0xff)) || isStorageError(error.cause);
}
