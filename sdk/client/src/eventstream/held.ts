// The positions of streams on a device with a subscription, whose cursors are local; see spec/topics.md.
import { advanceOverRecords } from "../eventlog/batch.js";
import { areCursorsEqual, type Cursor, getStartCursor } from "../eventlog/cursor.js";
import { getFirstCursor } from "../eventlog/subscription.js";
import { type HeldLog, LOCAL_HASH_MARKER } from "../syncstate/held-log.js";
import type { Message } from "../types.js";
import { resetPosition } from "./advance.js";
import type { Position } from "./token.js";

/** Returns the local cursor for the events of held up to cursor, unless cursor describes other events. */
export function findLocalCursor(
  storeId: string,
  held: HeldLog,
  cursor: Cursor,
  recoveryCount: number,
): Cursor | undefined {
  const local = held.getLocalCursor(cursor.seq);
  // The hash of a cursor that 0.4.0 has issued covers only the records, which a recovery may have renumbered.
  const expected =
    cursor.high === LOCAL_HASH_MARKER || (recoveryCount > 0 && local.seq !== cursor.seq)
      ? local
      : advanceOverRecords(getFirstCursor(storeId, held.subscription), held.listRecords(0, cursor.seq));
  const isMatch =
    areCursorsEqual({ ...expected, seq: cursor.seq }, cursor) || areCursorsEqual(cursor, getStartCursor(storeId));
  return isMatch ? local : undefined;
}

/** Moves position to its local cursor in held, or returns the messages that reset it. */
export function alignPosition(storeId: string, held: HeldLog, position: Position, recoveryCount: number): Message[] {
  const local = findLocalCursor(storeId, held, position.confirmed, recoveryCount);
  const messages = local ? [] : resetPosition(position, held.getLocalCursor(0));
  [position.confirmed, position.isLocal] = [local ?? position.confirmed, true];
  return messages;
}
