// The web adapter ends the stream of store.events() with its leader, as if it were complete.
import type { ClientSession } from "@livestore/common";
import { EventSequenceNumber, type LiveStoreEvent, type LiveStoreSchema } from "@livestore/common/schema";
import { Effect, Stream } from "@livestore/utils/effect";
import { hasPrefix } from "./event-names.js";
import type { SeqNum } from "./handshake.js";

type StreamEvents = ClientSession["leaderThread"]["events"]["stream"];

const { fromGlobal, isGreaterThan } = EventSequenceNumber.Client;

/** Runs items again each time it ends, as long as shouldRepeat returns true. */
export function repeatStream<Item, Failure>(
  items: Stream.Stream<Item, Failure>,
  shouldRepeat: () => boolean,
): Stream.Stream<Item, Failure> {
  const repetitions = Stream.repeatEffect(Effect.sync(shouldRepeat)).pipe(Stream.takeWhile(Boolean));
  return Stream.concat(
    items,
    Stream.flatMap(repetitions, () => items),
  );
}

/** Resumes each stream after its last event, until it reaches `until` or isOpen returns false. */
export function resumeEventStreams(streamEvents: StreamEvents, isOpen: () => boolean): StreamEvents {
  return (options) =>
    Stream.suspend(() => {
      const { filter, clientIds, sessionIds, ...unfiltered } = options;
      const isSelected = ({ name, clientId, sessionId }: LiveStoreEvent.Client.Encoded) =>
        matchesFilter(filter, name) && matchesFilter(clientIds, clientId) && matchesFilter(sessionIds, sessionId);
      // Only the event at `until` proves that the stream is complete, so the leader must not omit it.
      const request = options.until ? unfiltered : options;
      let last: SeqNum | undefined;
      const remainder = Stream.suspend(() =>
        // `since` would also skip the client-only events that follow it.
        streamEvents(
          last ? { ...request, since: fromGlobal(EventSequenceNumber.Global.make(last.global - 1)) } : request,
        ),
      ).pipe(
        Stream.filter((event) => {
          if (last && !isGreaterThan(event.seqNum, last)) return false;
          last = event.seqNum;
          return isSelected(event);
        }),
      );
      const endSeq = options.until?.global ?? Infinity;
      return repeatStream(remainder, () => isOpen() && ((last ?? options.since)?.global ?? 0) < endSeq);
    });
}

/** Omits the failed and the marked events. Like any type that schema lacks, they would fail the stream. */
export function omitSkippedEvents(streamEvents: StreamEvents, { eventsDefsMap }: LiveStoreSchema): StreamEvents {
  return (options) => Stream.filter(streamEvents(options), ({ name }) => eventsDefsMap.has(name) || !hasPrefix(name));
}

function matchesFilter(values: readonly string[] | undefined, value: string): boolean {
  return !values?.length || values.includes(value);
}
