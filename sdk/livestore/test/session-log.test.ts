import { EventSequenceNumber, LiveStoreEvent } from "@livestore/common/schema";
import { expect, test } from "vitest";
import { assignNonce } from "../src/confirmations.js";
import { SessionLog } from "../src/session-log.js";

const { ROOT, nextPair } = EventSequenceNumber.Client;

function createEvent(noncePrefix?: string): LiveStoreEvent.Client.EncodedWithMeta {
  const content = { name: "noteAdded", args: { text: "a" }, clientId: "client", sessionId: "session" };
  const event = new LiveStoreEvent.Client.EncodedWithMeta({
    ...content,
    ...nextPair({ seqNum: ROOT, isClient: false }),
  });
  if (noncePrefix) assignNonce(event, noncePrefix);
  return event;
}

// The session's own copy of a pushed event has no nonce (K446).
test.each([true, false])("a new leader's log confirms an unanswered push only if isOwn=%s", (isOwn) => {
  const log = new SessionLog(ROOT, []);
  log.recordStatus({ confirmedSeq: 0, channelName: "closed leader", events: [] });
  log.recordPush([createEvent()], true);
  const stored = createEvent(isOwn ? log.noncePrefix : "other-");
  const updates = log.deriveUpdates({ confirmedSeq: 0, channelName: "new leader", events: [stored] });
  const events = updates.flatMap(({ payload }) => payload.newEvents);
  expect(events.map((event) => log.canBeOwn(event))).toEqual([isOwn]);
});
