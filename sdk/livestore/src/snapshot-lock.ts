// The snapshot is the leader's only influence on the opening of a store. It refuses a session without guardAdapter
// whose leader runs in a worker. See journal/k180-livestore-commit-during-rebase.md.
import type { SqliteDb } from "@livestore/common";
import { Fiber, Option } from "@livestore/utils/effect";
import { recordAppVersion } from "./app-version.js";
import type { Leader } from "./local-log.js";
import { addFlag } from "./state-flags.js";
import { runTrial } from "./trials.js";

export const UNGUARDED_MESSAGE = "@lineal/livestore: the leader runs in a worker, so wrap the adapter in guardAdapter";
/** The Store's constructor uses this built-in virtual table. The lock shadows it with one whose module is the message. */
const TABLE_NAME = "tables_used";
const LOCK_ROWS = `FROM sqlite_master WHERE name = '${TABLE_NAME}' AND rootpage = 0`;

/** Locks the snapshots for other threads, and a browser's state file, which the web adapter's fast path reads itself. */
export function lockSnapshots({ dbState, schema }: Leader): void {
  if ((dbState as SqliteDb).metadata._tag === "opfs") setSnapshotLock(dbState, true);
  const exportState = dbState.export;
  dbState.export = () => {
    const span = Option.getOrUndefined(Fiber.getCurrentFiber())?.currentSpan;
    if (span?._tag !== "Span" || !span.name.endsWith(":worker:GetRecreateSnapshot")) return exportState();
    try {
      return runTrial(dbState, () => {
        addFlag(dbState, "channel");
        recordAppVersion(dbState, schema);
        setSnapshotLock(dbState, true);
        return exportState();
      });
    } finally {
      dbState.execute("PRAGMA writable_schema = RESET");
    }
  };
}

/** Makes each opening fail with error. */
export function refuseSnapshots(dbState: SqliteDb, error: unknown): void {
  dbState.export = () => {
    throw error;
  };
}

export function setSnapshotLock(database: SqliteDb, isLocked: boolean): void {
  if (database.select(`SELECT 1 ${LOCK_ROWS}`).length > 0 === isLocked) return;
  const definition = `CREATE VIRTUAL TABLE ${TABLE_NAME} USING "${UNGUARDED_MESSAGE}"`;
  // CREATE and DROP would look the module up. LiveStore's reset drops every row whose type is 'table' in lowercase.
  database.execute("PRAGMA writable_schema = ON");
  try {
    database.execute(
      isLocked
        ? `INSERT INTO sqlite_master VALUES ('TABLE', '${TABLE_NAME}', '${TABLE_NAME}', 0, '${definition}')`
        : `DELETE ${LOCK_ROWS}`,
    );
  } finally {
    database.execute("PRAGMA writable_schema = RESET");
  }
}
