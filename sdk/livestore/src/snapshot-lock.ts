// Refuses a session that has no guardAdapter and whose leader runs in a worker. The leader's only influence on the
// opening of a store is the snapshot. See journal/k180-livestore-commit-during-rebase.md.
import { LinealError } from "@lineal/client";
import type { SqliteDb } from "@livestore/common";
import { Fiber, Option } from "@livestore/utils/effect";

const MESSAGE = "@lineal/livestore: the leader runs in a worker, so wrap the adapter in guardAdapter";
/** The Store's constructor uses this built-in virtual table. The lock shadows it with one whose module is MESSAGE. */
const TABLE_NAME = "tables_used";

/**
 * Locks each snapshot for a session. The web adapter's fast path reads the state file itself, so there the lock also
 * stays in the file until the pull of a guarded session.
 */
export class SnapshotLock {
  constructor(
    private readonly dbState: SqliteDb,
    private readonly reportError: (error: unknown) => void,
  ) {
    const exportState = dbState.export;
    dbState.export = () => {
      const span = Option.getOrUndefined(Fiber.getCurrentFiber())?.currentSpan;
      if (span?._tag !== "Span" || !span.name.endsWith(":worker:GetRecreateSnapshot")) return exportState();
      const hasFastPath = "FileSystemSyncAccessHandle" in globalThis;
      if (!hasFastPath) dbState.execute("SAVEPOINT snapshot_lock");
      try {
        this.#updateLock(true);
        return exportState();
      } finally {
        if (!hasFastPath) {
          // A kill would leave a committed lock in the file.
          dbState.execute("ROLLBACK TO snapshot_lock");
          dbState.execute("RELEASE snapshot_lock");
          dbState.execute("PRAGMA writable_schema = RESET");
        }
      }
    };
  }

  /** An unguarded session gets as far as a pull only if the web adapter's fast path has read an unlocked state file. */
  recordPull(isGuarded: boolean): void {
    if (!isGuarded) this.reportError(new LinealError("invalid", MESSAGE));
    this.#updateLock(!isGuarded);
  }

  #updateLock(isLocked: boolean): void {
    try {
      setSnapshotLock(this.dbState, isLocked);
    } catch (error) {
      // A guarded store must remain readable on a full disk.
      this.reportError(error);
    }
  }
}

export function setSnapshotLock(database: SqliteDb, isLocked: boolean): void {
  const rows = `FROM sqlite_master WHERE name = '${TABLE_NAME}' AND rootpage = 0`;
  const wasLocked = database.select(`SELECT 1 ${rows}`).length > 0;
  if (wasLocked === isLocked) return;
  const definition = `CREATE VIRTUAL TABLE ${TABLE_NAME} USING "${MESSAGE}"`;
  // CREATE and DROP would look the module up. LiveStore's reset drops every row whose type is 'table' in lowercase.
  database.execute("PRAGMA writable_schema = ON");
  try {
    database.execute(
      isLocked
        ? `INSERT INTO sqlite_master VALUES ('TABLE', '${TABLE_NAME}', '${TABLE_NAME}', 0, '${definition}')`
        : `DELETE ${rows}`,
    );
  } finally {
    database.execute("PRAGMA writable_schema = RESET");
  }
}
