// LiveStore 0.4.0 recognizes the confirmation of a pending event by its content, with a comparison that fails for some
// args, and a client-only event by the current schema. The provider decides both, and replaces the operands of
// LiveStore's merge with placeholders that give that result. See journal/k290-livestore-equal-commit-is-lost.md.
import { SyncBackend, SyncState } from "@livestore/common";
import type { LiveStoreSchema } from "@livestore/common/schema";
import { Option } from "@livestore/utils/effect";
import type { StoreEvent } from "./encoding.js";
import { getOriginalName, isFailedName, MARKED_PREFIX } from "./event-names.js";
import type { LocalEvent, Update } from "./handshake.js";
import { hasSameContent, isSameEvent, REMOTE_METADATA } from "./local-log.js";
import type { RebaseTrials } from "./session-rollback.js";

type Page = SyncBackend.PullResItem;

/** The merge discards both a confirmed event and its confirmation, so nothing reads this content. */
const PLACEHOLDER_CONTENT = { name: "lineal/confirmed", args: null };

/** Reports whether an event of the leader can be the confirmation of a session's commit. */
export type OriginCheck = (event: LocalEvent) => boolean;

export const DERIVED_NONCE_PREFIX = "derived/";

/** Has the payloads that prepareSessionMerge has returned. */
let preparationByPayload: WeakMap<object, (syncState: SyncState.SyncState) => void> | undefined;

/** Distinguishes event from every equal one. LiveStore stores the metadata, and keeps it through a rebase. */
export function assignNonce(event: LocalEvent, noncePrefix: string): void {
  const [value = 0n] = crypto.getRandomValues(new BigUint64Array(1));
  event.meta.syncMetadata = Option.some({ linealNonce: noncePrefix + value.toString(36) });
}

/** Returns 32 random bits, which distinguish a session from the others of its browser. */
export function createSessionToken(): string {
  const [value = 0] = crypto.getRandomValues(new Uint32Array(1));
  return value.toString(36);
}

/**
 * Gives a nonce to an event that was stored without one, as with another backend. A copy of the local log derives the
 * same value, and so recognizes the event after the original has pushed it.
 */
export function deriveNonce({ meta, seqNum }: LocalEvent): void {
  meta.syncMetadata = Option.some({
    linealNonce: `${DERIVED_NONCE_PREFIX}${seqNum.global}/${seqNum.rebaseGeneration}`,
  });
}

export function getNonce({ meta }: LocalEvent): string | undefined {
  return (Option.getOrUndefined(meta.syncMetadata) as { linealNonce?: string } | null | undefined)?.linealNonce;
}

/** Returns the synced events of pending from firstSeq to lastSeq, with their nonces. */
export function selectSyncedEvents(pending: readonly LocalEvent[], firstSeq: number, lastSeq: number): StoreEvent[] {
  return pending
    .filter(({ seqNum: { global, client } }) => client === 0 && global >= firstSeq && global <= lastSeq)
    .map((event) => ({ ...event.toGlobal(), nonce: getNonce(event) }));
}

/** Returns the pending events that the first events of page confirm. */
function findConfirmedEvents(pending: readonly LocalEvent[], { batch }: Page): LocalEvent[] {
  const confirmed: LocalEvent[] = [];
  for (const event of pending) {
    if (event.seqNum.client > 0) continue;
    const pulled: StoreEvent | undefined = batch[confirmed.length]?.eventEncoded;
    if (!pulled || !isCopy(event, pulled) || pulled.seqNum !== event.seqNum.global) break;
    if (isFailedName(event.name) !== isFailedName(pulled.name)) break;
    confirmed.push(event);
  }
  return confirmed;
}

/** Reports whether pulled is the commit of event, which this local log or a copy of it has pushed. */
function isCopy(event: LocalEvent, pulled: StoreEvent): boolean {
  const nonce = getNonce(event);
  const hasSameNonce = pulled.nonce
    ? pulled.nonce === nonce
    : // The event may have been pushed before it had a nonce.
      pulled.seqNum === event.seqNum.global && (nonce?.startsWith(DERIVED_NONCE_PREFIX) ?? true);
  return hasSameNonce && hasSameContent(event, pulled);
}

/** Returns the index in page of the first synced event of pending, or -1. */
function findPendingIndex(pending: readonly LocalEvent[], { batch }: Page): number {
  const event = pending.find(({ seqNum }) => seqNum.client === 0);
  return event ? batch.findIndex(({ eventEncoded }) => isCopy(event, eventEncoded)) : -1;
}

/**
 * Returns the prefix of page to merge next, and the remainder. The prefix ends after its confirmations, as
 * prepareLeaderMerge requires, or before a pending event that a copy of the local log has pushed at a later number.
 * The rebase onto that prefix gives the event the same number, so the remainder confirms it.
 */
export function splitConfirmations(pending: readonly LocalEvent[], page: Page): [Page, Option.Option<Page>] {
  // A copy at index 0 that is no confirmation replaces its pending event, in a page of its own.
  return splitPageAt(page, findConfirmedEvents(pending, page).length || findPendingIndex(pending, page) || 1);
}

/** Returns the whole page if prefixLength is not positive. */
export function splitPageAt(page: Page, prefixLength: number): [Page, Option.Option<Page>] {
  const { batch, pageInfo } = page;
  if (prefixLength <= 0 || prefixLength === batch.length) return [page, Option.none()];
  const remainingCount = batch.length - prefixLength + (pageInfo._tag === "MoreKnown" ? pageInfo.remaining : 0);
  return [
    { batch: batch.slice(0, prefixLength), pageInfo: SyncBackend.pageInfoMoreKnown(remainingCount) },
    Option.some({ batch: batch.slice(prefixLength), pageInfo }),
  ];
}

/** Modifies the array pending, and returns the page to merge next. Either all events of page confirm, or none. */
export function prepareLeaderMerge(pending: readonly LocalEvent[], page: Page, clientId: string): Page {
  const operands = pending as LocalEvent[];
  const confirmed = findConfirmedEvents(pending, page);
  const lastConfirmed = confirmed.at(-1);
  if (lastConfirmed) {
    // This also removes the client-only events before lastConfirmed, which are final.
    const placeholders = confirmed.map((event) => copyEvent(event, PLACEHOLDER_CONTENT));
    operands.splice(0, pending.indexOf(lastConfirmed) + 1, ...placeholders);
    const batch = page.batch.map(({ eventEncoded, metadata }, index) => {
      // LiveStore replaces the stored metadata, and a session may not have seen the event yet.
      const linealNonce = confirmed[index] && getNonce(confirmed[index]);
      return {
        eventEncoded: { ...eventEncoded, ...PLACEHOLDER_CONTENT },
        metadata: linealNonce ? Option.some({ ...(Option.getOrNull(metadata) as object), linealNonce }) : metadata,
      };
    });
    return { ...page, batch };
  }
  const pulled = page.batch[0]?.eventEncoded;
  if (!pulled) return page;
  for (const [index, event] of pending.entries()) {
    // Outside production, the leader would compare the rebased statements with this hash of the earlier ones.
    event.meta.materializerHashSession = Option.none();
    if (event.seqNum.client > 0) {
      operands[index] = overrideRebase(event, event.name, true);
    } else if (event.seqNum.global === pulled.seqNum) {
      // Only one of the two has failed, as with two versions of the app. The log decides, and event stays local.
      const operand = isCopy(event, pulled)
        ? overrideRebase(event, MARKED_PREFIX + getOriginalName(event.name), true)
        : event;
      operands[index] = createDivergentCopy(operand, pulled.sessionId);
    }
  }
  const batch = page.batch.map((item) => {
    if (item.eventEncoded.clientId !== clientId) return item;
    return { ...item, metadata: Option.some({ ...(Option.getOrNull(item.metadata) as object), ...REMOTE_METADATA }) };
  });
  return { ...page, batch };
}

/** Returns the update to merge. Until the app's `boot` has returned, only the merge exposes the pending events. */
export function prepareSessionMerge(
  update: Update,
  schema: LiveStoreSchema,
  trials: RebaseTrials,
  canBeOwn: OriginCheck,
): Update {
  if (!preparationByPayload) {
    preparationByPayload = new WeakMap();
    SyncState.MergeContext.make = new Proxy(SyncState.MergeContext.make, {
      apply(target, receiver, parameters: [SyncState.MergeContext]) {
        const [{ payload, syncState }] = parameters;
        preparationByPayload?.get(payload)?.(syncState);
        return Reflect.apply(target, receiver, parameters);
      },
    });
  }
  const payload = { ...update.payload, newEvents: [...update.payload.newEvents] };
  preparationByPayload.set(payload, ({ pending, upstreamHead }) => {
    const [operands, { newEvents }] = [pending as LocalEvent[], payload];
    const isAdvance = payload._tag === "upstream-advance";
    const confirmedCount = isAdvance ? replaceConfirmations(operands, newEvents, canBeOwn) : 0;
    const incoming = newEvents.slice(confirmedCount);
    if (isAdvance && incoming.length === 0) return;
    const rebased = pending.slice(confirmedCount);
    const rollbackEvents = isAdvance ? [] : payload.rollbackEvents;
    const names = trials.chooseNames(schema, rollbackEvents, incoming, rebased, upstreamHead);
    for (const [index, event] of rebased.entries()) {
      // The session pushes a rebased event before it has replaced this hash.
      event.meta.materializerHashSession = Option.none();
      const operand = overrideRebase(event, names[index] ?? event.name, event.seqNum.client > 0);
      operands[confirmedCount + index] = createDivergentCopy(operand, incoming[0]?.sessionId ?? "");
    }
  });
  return { payload };
}

/** Replaces the pending events that newEvents confirm, and their confirmations, and returns their count. */
function replaceConfirmations(pending: LocalEvent[], newEvents: LocalEvent[], canBeOwn: OriginCheck): number {
  for (const [index, incoming] of newEvents.entries()) {
    const event = pending[index];
    if (!event || !isSameEvent(event, incoming) || !canBeOwn(incoming)) return index;
    pending[index] = newEvents[index] = copyEvent(event, PLACEHOLDER_CONTENT);
  }
  return newEvents.length;
}

/** LiveStore would take isClient from the schema, which may lack the type. */
function overrideRebase(event: LocalEvent, name: string, isClient: boolean): LocalEvent {
  return copyEvent(event, { rebase: (options) => Object.assign(event.rebase({ ...options, isClient }), { name }) });
}

function createDivergentCopy(event: LocalEvent, incomingSessionId: string): LocalEvent {
  return copyEvent(event, { sessionId: `${incomingSessionId}/divergent` });
}

/** Queued updates share event, so it must not change. The copy's `rebase` remains bound to event. */
function copyEvent(event: LocalEvent, overrides: Partial<LocalEvent>): LocalEvent {
  return Object.assign(Object.create(Object.getPrototypeOf(event)), event, overrides);
}
