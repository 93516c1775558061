// Lets a device pass a marked event that its schema or its materializer rejects. See docs/schemas.md.
import type { RemoteLog } from "@lineal/client/protocol";
import type { SyncBackend } from "@livestore/common";
import { EventSequenceNumber, LiveStoreEvent } from "@livestore/common/schema";
import { Effect } from "@livestore/utils/effect";
import { readChangesets, revertChangesets } from "./changesets.js";
import type { StoreEvent } from "./encoding.js";
import { DEFERRED_PREFIX, MARKED_PREFIX } from "./event-names.js";
import type { Leader } from "./local-log.js";
import { applyMarks, hasUnappliedEvents } from "./rebuild.js";
import type { Transactions } from "./transactions.js";
import { checkArgs, runMaterializer, runTrial } from "./trials.js";

type Page = SyncBackend.PullResItem;

/** The marks that one pull knows. */
export class Marks {
  #seqs: ReadonlySet<number> | undefined;

  /** rejectedSeqs is the result of prepareState. */
  constructor(
    private readonly log: RemoteLog,
    private readonly rejectedSeqs: readonly number[],
  ) {}

  /**
   * Call it with each page. It requests the marks when a catch-up starts, or if an event is malformed. A materializer
   * that fails later shuts the store down, so the next pull starts with a catch-up.
   */
  async refreshSeqs({ dbEventlog, schema }: Leader, events: readonly StoreEvent[], signal: AbortSignal): Promise<void> {
    const needsRequest = this.#seqs
      ? events.some((event) => checkArgs(schema, event))
      : events.length > 0 || hasUnappliedEvents(dbEventlog);
    this.#seqs ??= new Set();
    if (!needsRequest) return;
    const parseSeqs = (text: string) => new Set<number>(JSON.parse(text).seqs);
    this.#seqs = await this.log.requestValue({ resource: "marks", signal }, parseSeqs);
    if (this.#seqs.size > 0) applyMarks(dbEventlog, [...this.#seqs], this.rejectedSeqs);
  }

  /** Returns the index of the first marked event of page after index 0, or -1. */
  findSplitIndex({ batch }: Page): number {
    return batch.findIndex(({ eventEncoded }, index) => index > 0 && this.#seqs?.has(eventEncoded.seqNum));
  }

  /** Renames the first event of page if it is marked, and unknown or fails. The leader must have applied all earlier events. */
  renameFailingEvent(leader: Leader, transactions: Transactions, page: Page): Effect.Effect<Page> {
    const [first] = page.batch;
    if (!first || !this.#seqs?.has(first.eventEncoded.seqNum)) return Effect.succeed(page);
    const event = first.eventEncoded;
    const addPrefix = (prefix: string) => ({
      ...page,
      batch: [{ ...first, eventEncoded: { ...event, name: prefix + event.name } }, ...page.batch.slice(1)],
    });
    if (!leader.schema.eventsDefsMap.has(event.name)) return Effect.succeed(addPrefix(DEFERRED_PREFIX));
    return transactions.runWhenIdle(
      Effect.sync(() => {
        try {
          return canMaterialize(leader, event) ? page : addPrefix(MARKED_PREFIX);
        } catch (error) {
          transactions.recordFailure(error);
          throw error;
        }
      }),
    );
  }
}

/** Tries event on the confirmed state. It throws if the storage fails. */
function canMaterialize({ dbState, schema }: Leader, event: StoreEvent): boolean {
  const encoded = LiveStoreEvent.Global.toClientEncoded(event);
  const pending = readChangesets(dbState).filter(({ seqNum }) =>
    EventSequenceNumber.Client.isGreaterThan(seqNum, encoded.parentSeqNum),
  );
  return runTrial(dbState, () => {
    revertChangesets(dbState, pending);
    return !runMaterializer(dbState, schema, encoded);
  });
}
