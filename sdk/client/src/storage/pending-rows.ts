// A row of the pending log is a zero byte, a JSON list of MetadataRuns, a zero byte and concatenated
// records. A row of format version 2 has only the records, which never start with a zero byte.
import { concatenateBytes, decodeText, encodeText } from "../eventlog/bytes.js";
import { areValuesEqual } from "../eventlog/json.js";
import { decodeRecords } from "../eventlog/record.js";
import type { Commit, Metadata } from "../syncstate/pending.js";
import type { Row } from "./database.js";

/** IndexedDB needs a request for each row, and a file for each row of more than 64 KiB. */
const PENDING_ROW_SIZE = 60 << 10;
export const PENDING_ROW_RECORD_COUNT = 1024;

export interface PendingCommit extends Commit {
  /** Grows in commit order. The last record of a row has that row's key times PENDING_ROW_RECORD_COUNT. */
  readonly key: number;
}

/** The metadata and the topics of consecutive records. */
type MetadataRun = [recordCount: number, metadata: Metadata, topics?: readonly string[]];

export function encodePendingRows(commits: readonly Commit[]): Uint8Array[] {
  const rows: Commit[][] = [];
  let rowSize = Infinity;
  for (const commit of commits) {
    const size = commit.record.size;
    if (rowSize + size > PENDING_ROW_SIZE || rows.at(-1)?.length === PENDING_ROW_RECORD_COUNT) {
      rows.push([]);
      rowSize = 0;
    }
    rows.at(-1)?.push(commit);
    rowSize += size;
  }
  return rows.map(encodePendingRow);
}

function encodePendingRow(commits: readonly Commit[]): Uint8Array {
  const runs: MetadataRun[] = [];
  for (const { metadata, record } of commits) {
    const [run, topics] = [runs.at(-1), record.topics.length > 0 ? record.topics : undefined];
    if (run && areValuesEqual(run[1], metadata) && areValuesEqual(run[2], topics)) run[0]++;
    else runs.push(topics ? [1, metadata, topics] : [1, metadata]);
  }
  return concatenateBytes([encodeText(`\0${JSON.stringify(runs)}\0`), ...commits.map(({ record }) => record.bytes)]);
}

export function decodePendingRow({ key, value }: Row): PendingCommit[] {
  const bytes = value as Uint8Array;
  const recordOffset = bytes[0] === 0 ? bytes.indexOf(0, 1) + 1 : 0;
  const runs: MetadataRun[] = recordOffset > 0 ? JSON.parse(decodeText(bytes, 1, recordOffset - 1)) : [];
  const runOfRecord = runs.flatMap((run) => Array<MetadataRun>(run[0]).fill(run));
  return decodeRecords(bytes.subarray(recordOffset)).map((record, index, { length }) => {
    const [, metadata = {}, topics] = runOfRecord[index] ?? [];
    return {
      key: key * PENDING_ROW_RECORD_COUNT - (length - 1 - index),
      record: topics ? record.withSeq(0, topics) : record,
      metadata,
    };
  });
}
