import type { Database } from "better-sqlite3";

const TABLE_NAMES = ["checkpoint_marker_0", "checkpoint_marker_1"];

/**
 * Two tables of one page each. The WAL between two checkpoints changes only the older one. So a checkpoint
 * leaves the other in the main file as it is, and that differs from every copy with other content.
 */
export class CheckpointMarkers {
  #isWritten = false;
  #initialChangeCount = 0;

  constructor(readonly database: Database) {}

  #readNumber(expression: string): number {
    return this.database.prepare(`SELECT ${expression}`).pluck().get() as number;
  }

  /** Follows a checkpoint. */
  startCycle(): void {
    this.#isWritten = false;
    this.#initialChangeCount = this.#readNumber("total_changes()");
  }

  /** Precedes a commit. A transaction that only reads must work on a full disk, and gets no marker. */
  writeMarkerIfDue(): void {
    if (this.#isWritten || this.#readNumber("total_changes()") === this.#initialChangeCount) return;
    const [first = 0, second = 0] = TABLE_NAMES.map((name) => {
      this.database.exec(`CREATE TABLE IF NOT EXISTS ${name} (cycle INTEGER, nonce BLOB)`);
      return this.#readNumber(`cycle FROM ${name}`);
    });
    const [name, cycle] = [TABLE_NAMES[first > second ? 1 : 0], Math.max(first, second) + 1];
    this.database.exec(`REPLACE INTO ${name} (rowid, cycle, nonce) VALUES (1, ${cycle}, randomblob(8))`);
    this.#isWritten = true;
  }

  readMarkers(): string {
    if (!this.#isWritten) return "";
    try {
      return TABLE_NAMES.map((name) => this.database.prepare(`SELECT hex(nonce) FROM ${name}`).pluck().get()).join();
    } catch (error) {
      // An older copy may lack these pages.
      return String(error);
    }
  }
}
