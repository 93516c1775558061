// The positions of streams on a device with a subscription, whose cursors are local; see spec/topics.md.
import { areCursorsEqual, type Cursor, getStartCursor } from "../eventlog/cursor.js";
import type { HeldLog } from "../syncstate/held-log.js";
import type { Message } from "../types.js";
import { resetPosition } from "./advance.js";
import type { Position } from "./token.js";

/** Returns the local cursor for the events of held up to cursor, unless cursor describes other events. */
export function findLocalCursor(storeId: string, held: HeldLog, cursor: Cursor): Cursor | undefined {
  const local = held.getLocalCursor(cursor.seq);
  const isMatch =
    areCursorsEqual({ ...local, seq: cursor.seq }, cursor) || areCursorsEqual(cursor, getStartCursor(storeId));
  return isMatch ? local : undefined;
}

/** Moves position to its local cursor in held, or returns the messages that reset it. */
export function alignPosition(storeId: string, held: HeldLog, position: Position): Message[] {
  const local = findLocalCursor(storeId, held, position.confirmed);
  if (!local) return resetPosition(position, held.getLocalCursor(0));
  position.confirmed = local;
  return [];
}
