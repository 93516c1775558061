// Refuses a session that has no guardAdapter and whose leader runs in a worker. The leader's only influence on the
// opening of a store is the snapshot. See journal/k180-livestore-commit-during-rebase.md.
import { LinealError } from "@lineal/client";
import type { SqliteDb } from "@livestore/common";
import { Fiber, Option } from "@livestore/utils/effect";
import { hasGuardedTab } from "./tab-lock.js";

const MESSAGE = "@lineal/livestore: the leader runs in a worker, so wrap the adapter in guardAdapter";
/** The Store's constructor uses this built-in virtual table. The lock shadows it with one whose module is MESSAGE. */
const TABLE_NAME = "tables_used";
const LOCK_ROWS = `FROM sqlite_master WHERE name = '${TABLE_NAME}' AND rootpage = 0`;

/** Reports whether all open tabs use the web adapter's fast path, which reads the state file itself. */
export async function detectFastPath(storeId: string): Promise<boolean> {
  return "FileSystemSyncAccessHandle" in globalThis && !(await hasGuardedTab(storeId).catch(() => false));
}

/** Locks each snapshot for a session. With hasFastPath, the lock stays in the file until a guarded session pulls. */
export class SnapshotLock {
  constructor(
    private readonly dbState: SqliteDb,
    hasFastPath: boolean,
    private readonly reportError: (error: unknown) => void,
  ) {
    const exportState = dbState.export;
    dbState.export = () => {
      const span = Option.getOrUndefined(Fiber.getCurrentFiber())?.currentSpan;
      if (span?._tag !== "Span" || !span.name.endsWith(":worker:GetRecreateSnapshot")) return exportState();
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

/** In a session's snapshot, the lock shows that the leader has this provider. */
export function hasSnapshotLock(database: SqliteDb): boolean {
  return database.select(`SELECT 1 ${LOCK_ROWS}`).length > 0;
}

export function setSnapshotLock(database: SqliteDb, isLocked: boolean): void {
  if (hasSnapshotLock(database) === isLocked) return;
  const definition = `CREATE VIRTUAL TABLE ${TABLE_NAME} USING "${MESSAGE}"`;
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
