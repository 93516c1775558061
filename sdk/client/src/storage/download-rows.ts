// The download log holds an incomplete snapshot. A row of text is a manifest, and the last one counts.
// A row of bytes is the ID of a part followed by its gzip data, or holds events of a SnapshotTail.
import { concatenateBytes, decodeText, encodeText } from "../eventlog/bytes.js";
import type { Manifest } from "../snapshot/remote.js";
import { type Database, ignoreQuotaError, type RowValue } from "./database.js";

export const PART_ID_LENGTH = 64;
const EMPTY_BATCH = { append: {}, deleteThrough: {}, readAfter: {} };

/** The server has these rows too, so they give way when the quota is full. */
export class DownloadRows {
  #hasRows = false;
  #hasExceededQuota = false;

  constructor(readonly runExclusively: (task: (database: Database) => Promise<unknown>) => Promise<unknown>) {}

  async load(): Promise<{ manifest: Manifest | undefined; dataById: Map<string, Uint8Array> }> {
    const dataById = new Map<string, Uint8Array>();
    let manifest: Manifest | undefined;
    await this.runExclusively(async (database) => {
      const { download = [] } = await database.runBatch({ ...EMPTY_BATCH, readAfter: { download: 0 } });
      this.#hasRows = download.length > 0;
      for (const { value } of download) {
        if (typeof value === "string") manifest = parseManifestRow(value);
        else dataById.set(decodeText(value, 0, PART_ID_LENGTH), value.subarray(PART_ID_LENGTH));
      }
    });
    return { manifest, dataById };
  }

  saveManifest(manifest: Manifest): Promise<unknown> {
    return this.#appendRow(JSON.stringify(manifest));
  }

  savePart(id: string, data: Uint8Array): Promise<unknown> {
    return this.#appendRow(concatenateBytes([encodeText(id), data]));
  }

  #appendRow(value: RowValue): Promise<unknown> {
    return this.runExclusively(async (database) => {
      if (this.#hasExceededQuota) return;
      this.#hasRows = true;
      await database.runBatch({ ...EMPTY_BATCH, append: { download: [value] } }).catch((error) => {
        ignoreQuotaError(error);
        this.#hasExceededQuota = true;
        return this.#clearLog(database);
      });
    });
  }

  deleteRows(): Promise<unknown> {
    return this.runExclusively((database) => this.#clearLog(database));
  }

  async #clearLog(database: Database): Promise<void> {
    if (!this.#hasRows) return;
    await database.runBatch({ ...EMPTY_BATCH, deleteThrough: { download: Number.MAX_SAFE_INTEGER } });
    this.#hasRows = false;
  }
}

/** Returns undefined for a damaged row. */
function parseManifestRow(text: string): Manifest | undefined {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}
