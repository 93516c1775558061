import { randomBytes } from "node:crypto";
import type { Database } from "better-sqlite3";

const TABLE_NAMES = ["checkpoint_marker_0", "checkpoint_marker_1"];

/**
 * Two tables of one page each. The WAL between two checkpoints changes only the older one. So a checkpoint
 * leaves the other in the main file as it is, and that differs from every copy with other content.
 */
export class CheckpointMarkers {
  /** The random value that was committed since the last checkpoint. */
  #nonce: Buffer | undefined;

  constructor(readonly database: Database) {}

  #readNumber(expression: string): number {
    return this.database.prepare(`SELECT ${expression}`).pluck().get() as number;
  }

  /** Follows a checkpoint. */
  startCycle(): void {
    this.#nonce = undefined;
  }

  #hasTables(): boolean {
    return this.#readNumber(`count(*) FROM sqlite_master WHERE name = '${TABLE_NAMES[0]}'`) > 0;
  }

  /** Commits the transaction, with a marker if it is the first of the cycle. Returns the nonce that the WAL has. */
  commitWithMarker(): Buffer {
    const nonce = this.#nonce ?? this.#writeMarker();
    this.database.exec("COMMIT");
    this.#nonce = nonce;
    return nonce;
  }

  /** Adds a marker to a new file or one of an earlier release. Returns false if that fails, as on a full disk. */
  tryCreateFirstMarker(): boolean {
    if (this.#hasTables()) return true;
    try {
      this.database.exec("BEGIN");
      this.commitWithMarker();
      return true;
    } catch {
      if (this.database.inTransaction) this.database.exec("ROLLBACK");
      return false;
    }
  }

  #writeMarker(): Buffer {
    const [first = 0, second = 0] = TABLE_NAMES.map((name) => {
      this.database.exec(`CREATE TABLE IF NOT EXISTS ${name} (cycle INTEGER, nonce BLOB)`);
      return this.#readNumber(`cycle FROM ${name}`);
    });
    const [name, cycle] = [TABLE_NAMES[first > second ? 1 : 0], Math.max(first, second) + 1];
    const nonce = randomBytes(8);
    this.database.prepare(`REPLACE INTO ${name} (rowid, cycle, nonce) VALUES (1, ${cycle}, ?)`).run(nonce);
    return nonce;
  }

  readMarkers(): string {
    if (!this.#nonce) return "";
    try {
      return TABLE_NAMES.map((name) => this.database.prepare(`SELECT hex(nonce) FROM ${name}`).pluck().get()).join();
    } catch (error) {
      // An older copy may lack these pages.
      return String(error);
    }
  }
}
