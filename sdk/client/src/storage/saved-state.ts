// The content of a storage's logs. Each is a queue: rows are appended at the end
// and deleted from the front.
//
//   device     one row of JSON with the store ID and the client ID
//   pending    commits, in order (pending-rows.ts); the only log that all tabs write
//   view       ViewRows, whose changes add up to the confirmed view
//   confirmed  a cursor token followed by the records after it
//   outcomes   lists of SavedOutcomes, for the tabs that wait for them
//   drops      lists of Drops, for streams
//
// A checkpoint thus costs a few rows however many keys it changes, and another tab
// follows by reading the rows that it has not seen. journal/typescript-sdk.md gives the reasons.
import { yieldToEventLoop } from "../async.js";
import { getMessage } from "../errors.js";
import { decodeBatch, type RecordBatch } from "../eventlog/batch.js";
import { concatenateBytes, decodeText, encodeText } from "../eventlog/bytes.js";
import { type Cursor, formatCursor, parseCursor } from "../eventlog/cursor.js";
import { parseJson } from "../eventlog/json.js";
import { createRecord, type LogRecord, type RecordFields } from "../eventlog/record.js";
import { type Drop, MAX_DROP_COUNT } from "../eventstream/advance.js";
import type { Checkpoint } from "../syncstate/machine.js";
import type { Commit, Resolution } from "../syncstate/pending.js";
import type { Json, OutcomeKind } from "../types.js";
import { type Batch, type ByLog, type Database, LOG_NAMES, type LogName, type Row, type RowValue } from "./database.js";
import { decodePendingRow, encodePendingRows, PENDING_ROW_RECORD_COUNT, type PendingCommit } from "./pending-rows.js";

/** Bounds the time that encoding or decoding one row blocks the page. */
const VIEW_ROW_KEY_COUNT = 2048;
/** What loading a row costs besides its bytes. It bounds the number of small rows. */
const ROW_OVERHEAD_SIZE = 1024;
/** The view log is rewritten when it exceeds twice the size of its last full copy by this much. */
const VIEW_SLACK_SIZE = 1 << 20;
const RETAINED_OUTCOME_SIZE = 1 << 20;
const CURSOR_TOKEN_LENGTH = 23;

export interface Identity {
  readonly storeId: string;
  readonly clientId: string;
}

export interface SavedOutcome {
  readonly id: string;
  readonly kind: OutcomeKind;
  readonly seq: number;
  readonly reason: string;
  readonly replacement?: RecordFields | undefined;
}

/** The part of a checkpoint that replaces that of the previous one. */
interface CheckpointHeader {
  readonly cursor: string;
  /** The key of the last PendingCommit whose outcome is final. */
  readonly resolvedKey: number;
  /** The outcomes of pending events that wait for an earlier outcome. */
  readonly deferred: readonly SavedOutcome[];
}

export interface ViewRow {
  /** Marks the rows of a full copy of the view. Those with 0 start one. */
  readonly copyIndex?: number | undefined;
  /** A key without a value is deleted. */
  readonly changes: readonly (readonly [key: string, value?: Json])[];
  /** Is set on the last row of a checkpoint. */
  readonly header?: CheckpointHeader | undefined;
}

/** The rows that are new to one store. */
export interface LoadedRows {
  readonly identity: Identity | undefined;
  readonly pending: PendingCommit[];
  readonly view: ViewRow[];
  readonly confirmed: RecordBatch[];
  readonly outcomes: SavedOutcome[];
  readonly drops: Drop[];
}

/** A checkpoint with the rest of the state at its cursor. */
export interface SavedCheckpoint extends Omit<Checkpoint, "deferredOutcomes"> {
  /** The complete view. It is read before runTransaction first yields. */
  readonly view: ReadonlyMap<string, Json>;
  readonly resolvedKey: number;
  readonly deferred: readonly Resolution[];
  /** The retained events since the previous checkpoint. */
  readonly confirmed: RecordBatch | undefined;
}

export function listDrops(outcomes: readonly Resolution[]): Drop[] {
  return outcomes.flatMap(({ kind, record, reason }) =>
    kind === "confirmed" ? [] : [{ id: record.id, kind, reason }],
  );
}

function encodeOutcome({ kind, record, reason, isReplaced }: Resolution): SavedOutcome {
  const { clientId, id, type, conflictKeys, seq } = record;
  const replacement = isReplaced ? { clientId, id, type, conflictKeys, dataJson: record.event.dataJson } : undefined;
  return { id, kind, seq, reason, replacement };
}

export function decodeOutcome({ kind, seq, reason, replacement }: SavedOutcome, original: LogRecord): Resolution {
  const record = replacement ? createRecord(replacement, seq) : original.withSeq(seq);
  return { kind, record, reason, isReplaced: Boolean(replacement) };
}

async function encodeViewRows(
  entries: (readonly [string, (Json | undefined)?])[],
  isCopy: boolean,
  header: CheckpointHeader,
): Promise<string[]> {
  const rows: string[] = [];
  for (let startIndex = 0; ; await yieldToEventLoop()) {
    const changes = entries
      .slice(startIndex, startIndex + VIEW_ROW_KEY_COUNT)
      .map(([key, value]) => (value === undefined ? ([key] as const) : ([key, value] as const)));
    startIndex += VIEW_ROW_KEY_COUNT;
    const isLast = startIndex >= entries.length;
    const row: ViewRow = { copyIndex: isCopy ? rows.length : undefined, changes, header: isLast ? header : undefined };
    rows.push(JSON.stringify(row));
    if (isLast) return rows;
  }
}

/** Returns the rows of a new storage. */
export async function encodeInitialRows(
  identity: Identity,
  cursor: Cursor,
  view: (readonly [string, Json])[],
  pending: readonly Commit[],
): Promise<Batch["append"]> {
  return {
    device: [JSON.stringify(identity)],
    view: await encodeViewRows(view, true, { cursor: formatCursor(cursor), resolvedKey: 0, deferred: [] }),
    pending: encodePendingRows(pending),
  };
}

function weighRow(value: RowValue): number {
  return value.length + ROW_OVERHEAD_SIZE;
}

/** Tracks the rows of a log that are worth keeping: the last, and before it enough for minWeight. */
class LogIndex {
  lastKey = 0;
  totalWeight = 0;
  readonly #weights: number[] = [];

  constructor(readonly minWeight = Infinity) {}

  /** The last key that can be deleted. */
  get obsoleteKey(): number {
    return this.lastKey - this.#weights.length;
  }

  add(weight: number, key = this.lastKey + 1): void {
    // A gap means that the owner has deleted all rows that this tab knew.
    if (key !== this.lastKey + 1) this.clear();
    this.lastKey = key;
    this.totalWeight += weight;
    this.#weights.push(weight);
    while (this.#weights.length > 1 && this.totalWeight - (this.#weights[0] as number) >= this.minWeight) {
      this.totalWeight -= this.#weights.shift() as number;
    }
  }

  clear(): void {
    this.totalWeight = this.#weights.length = 0;
  }
}

/** Reads and writes one store's state in a Database. After an error it must not be used again. */
export class SavedState {
  readonly #indexes: Record<LogName, LogIndex>;
  #viewCopyWeight = 0;
  /** The bytes of the view that the last checkpoint wrote. */
  checkpointSize = 0;

  constructor(
    readonly database: Database,
    retainedSize: number,
  ) {
    this.#indexes = {
      device: new LogIndex(),
      pending: new LogIndex(),
      view: new LogIndex(),
      confirmed: new LogIndex(retainedSize),
      outcomes: new LogIndex(RETAINED_OUTCOME_SIZE),
      drops: new LogIndex(MAX_DROP_COUNT),
    };
  }

  /**
   * Stores commits and checkpoint atomically, and returns the new rows, including those of commits.
   * Only the owner passes checkpoints, so for it only the pending log can have new rows.
   */
  async runTransaction(
    commits: readonly Commit[],
    checkpoint: SavedCheckpoint | undefined,
    isOwner: boolean,
  ): Promise<LoadedRows> {
    const batch = {
      append: { pending: encodePendingRows(commits) },
      deleteThrough: {},
      readAfter: {} as ByLog<number>,
      needsOwnership: checkpoint !== undefined,
    };
    if (checkpoint) await this.#addCheckpoint(batch, checkpoint);
    for (const name of isOwner ? (["pending"] as const) : LOG_NAMES)
      batch.readAfter[name] = this.#indexes[name].lastKey;
    const rows = await this.database.runBatch(batch);
    return this.#decodeRows(rows).catch((cause) => {
      throw new Error(`a stored row is damaged: ${getMessage(cause)}`, { cause });
    });
  }

  async #addCheckpoint({ append, deleteThrough }: Batch, checkpoint: SavedCheckpoint): Promise<void> {
    const { resolvedKey, outcomes, confirmed } = checkpoint;
    const appendRow = (name: LogName, value: RowValue, weight: number) => {
      append[name] = [value];
      this.#indexes[name].add(weight);
      deleteThrough[name] = this.#indexes[name].obsoleteKey;
    };
    if (outcomes.length > 0) deleteThrough.pending = Math.floor(resolvedKey / PENDING_ROW_RECORD_COUNT);
    if (outcomes.length > 0 && this.database.tabs) {
      const value = JSON.stringify(outcomes.map(encodeOutcome));
      appendRow("outcomes", value, weighRow(value));
    }
    const drops = listDrops(outcomes);
    if (drops.length > 0) appendRow("drops", JSON.stringify(drops), drops.length);
    if (confirmed) {
      const value = concatenateBytes([
        encodeText(formatCursor(confirmed.start)),
        ...confirmed.records.map((record) => record.bytes),
      ]);
      appendRow("confirmed", value, value.length - CURSOR_TOKEN_LENGTH);
    }

    const index = this.#indexes.view;
    const isCopy = index.totalWeight > 2 * this.#viewCopyWeight + VIEW_SLACK_SIZE;
    const header = {
      cursor: formatCursor(checkpoint.cursor),
      resolvedKey,
      deferred: checkpoint.deferred.map(encodeOutcome),
    };
    append.view = await encodeViewRows([...(isCopy ? checkpoint.view : checkpoint.viewChanges)], isCopy, header);
    if (isCopy) {
      deleteThrough.view = index.lastKey;
      index.clear();
    }
    for (const value of append.view) index.add(weighRow(value));
    this.checkpointSize = append.view.reduce((size, value) => size + value.length, 0);
    if (isCopy) this.#viewCopyWeight = index.totalWeight;
  }

  async #decodeRows(rows: ByLog<Row[]>): Promise<LoadedRows> {
    const parseLists = <Element>(name: LogName, weigh: (value: RowValue, list: Element[]) => number) =>
      (rows[name] ?? []).flatMap(({ key, value }) => {
        const list: Element[] = JSON.parse(value as string);
        this.#indexes[name].add(weigh(value, list), key);
        return list;
      });
    for (const name of ["device", "pending"] as const)
      this.#indexes[name].lastKey = rows[name]?.at(-1)?.key ?? this.#indexes[name].lastKey;
    return {
      identity: rows.device?.[0] && JSON.parse(rows.device[0].value as string),
      pending: (rows.pending ?? []).flatMap(decodePendingRow),
      view: await this.#decodeViewRows(rows.view ?? []),
      confirmed: (rows.confirmed ?? []).flatMap((row) => this.#decodeConfirmedRow(row)),
      outcomes: parseLists<SavedOutcome>("outcomes", weighRow),
      drops: parseLists<Drop>("drops", (_, drops) => drops.length),
    };
  }

  async #decodeViewRows(rows: readonly Row[]): Promise<ViewRow[]> {
    const index = this.#indexes.view;
    const decoded: ViewRow[] = [];
    for (const { key, value } of rows) {
      const row = parseJson(value as string) as unknown as ViewRow;
      if (row.copyIndex === 0) index.clear();
      else if (key !== index.lastKey + 1) throw new Error(`the view log has key ${key}, expected ${index.lastKey + 1}`);
      index.add(weighRow(value), key);
      if (row.copyIndex !== undefined) this.#viewCopyWeight = index.totalWeight;
      decoded.push(row);
      if (row.changes.length >= VIEW_ROW_KEY_COUNT / 8) await yieldToEventLoop();
    }
    return decoded;
  }

  /** The server has these events too, so a damaged row is left out. */
  #decodeConfirmedRow({ key, value }: Row): RecordBatch[] {
    const bytes = value as Uint8Array;
    this.#indexes.confirmed.add(bytes.length - CURSOR_TOKEN_LENGTH, key);
    try {
      return [
        decodeBatch(
          parseCursor(decodeText(bytes.subarray(0, CURSOR_TOKEN_LENGTH))),
          bytes.subarray(CURSOR_TOKEN_LENGTH),
        ),
      ];
    } catch {
      return [];
    }
  }
}
