// A replay for the server numbers the unconfirmed events from the cursor on, in the order in which it applies them.
// For an event with the whole store as its scope, that prediction is exact: the server accepts only a replay on all
// earlier events in their final order. For an event with keys, the log may put other events in between. If a predicted
// seq can have affected such a version, the version is widened: it is pushed with the whole store as its scope, and
// keeps its keys in the log.
import type { LogRecord } from "../eventlog/record.js";
import type { LogEvent, Reducer } from "../types.js";
import type { Layer } from "./layer.js";

/** Exceeds every real seq, and is a multiple of 1 to 22, of 65,536 and of a million. */
export const DISTANT_SEQ = 2 ** 16 * 15625 * 9 * 7 * 11 * 13 * 17 * 19;
/** Is added to the limit of view accesses for each probe but the first. */
const SPARE_ACCESS_COUNT = 256;

/** The seq that one unconfirmed event is to get. */
export class Prediction {
  /** Whether the reducer has read seq. */
  wasRead = false;

  /** minSeq is the seq of an event that passes all unconfirmed ones. */
  constructor(
    readonly seq: number,
    readonly minSeq = seq,
  ) {}

  /** Returns the event of record, with this seq. */
  createEvent(record: LogRecord): LogEvent {
    const { clientId, id, type, data, dataJson, conflictKeys } = record.event;
    const prediction = this;
    return Object.freeze({
      get seq() {
        prediction.wasRead = true;
        return prediction.seq;
      },
      clientId,
      id,
      type,
      data,
      dataJson,
      conflictKeys,
    });
  }
}

/** Reports whether the reducer's result on record differs from isFailure for another seq. It leaves target unchanged. */
export function doesSeqAffectFailure(
  reducer: Reducer | undefined,
  target: Layer,
  record: LogRecord,
  { seq, minSeq }: Prediction,
  isFailure: boolean,
): boolean {
  const startWrite = target.nextWrite;
  let maxAccessCount = Infinity;
  const isResultDifferent = (otherSeq: number) => {
    // A loop up to seq might never end. It counts as a failure, which widens the version.
    target.maxAccessCount = maxAccessCount;
    target.accessCount = 0;
    try {
      target.reduce(reducer, record, new Prediction(otherSeq));
      target.rollBack(startWrite);
      return isFailure;
    } catch {
      return !isFailure;
    } finally {
      target.maxAccessCount = Infinity;
      if (maxAccessCount === Infinity) maxAccessCount = 2 * target.accessCount + SPARE_ACCESS_COUNT;
    }
  };
  // A probe beyond maxAccessCount decides the result, so the later ones are skipped.
  let hasAccessLoop = false;
  const probeSeq = (otherSeq: number) => {
    hasAccessLoop ||= isResultDifferent(otherSeq) && target.accessCount > maxAccessCount;
  };
  return (
    isResultDifferent(seq + 1) ||
    target.loopGuard.detectLoop(seq, probeSeq) ||
    hasAccessLoop ||
    isResultDifferent(DISTANT_SEQ) ||
    (minSeq !== seq && isResultDifferent(minSeq))
  );
}
