// Lets a device pass a marked event that its schema or its materializer rejects. See docs/malformed-events.md.
import { hasCode, type RemoteLog } from "@lineal/client/protocol";
import { getExecStatementsFromMaterializer, type SqliteDb, type SyncBackend } from "@livestore/common";
import { EventSequenceNumber, LiveStoreEvent, type LiveStoreSchema } from "@livestore/common/schema";
import { Effect, Schema } from "@livestore/utils/effect";
import { readChangesets, revertChangesets } from "./changesets.js";
import type { StoreEvent } from "./encoding.js";
import { getMarkedName, type Leader } from "./local-log.js";
import type { Transactions } from "./transactions.js";

type Page = SyncBackend.PullResItem;

const { isGreaterThan } = EventSequenceNumber.Client;

/** ERROR, TOOBIG, CONSTRAINT, MISMATCH and RANGE. SQLite's other result codes depend on the device. */
const STATEMENT_ERROR_CODES = new Set([1, 18, 19, 20, 25]);

/** The marks that one pull knows. */
export class Marks {
  #seqs: ReadonlySet<number> | undefined;

  constructor(private readonly log: RemoteLog) {}

  /**
   * Call it with each page. It requests the marks when a catch-up starts, or if an event is malformed. A materializer
   * that fails later shuts the store down, so the next pull starts with a catch-up.
   */
  async refreshSeqs(schema: LiveStoreSchema, events: readonly StoreEvent[], signal: AbortSignal): Promise<void> {
    const needsRequest = this.#seqs ? events.some((event) => isMalformed(schema, event)) : events.length > 0;
    this.#seqs ??= new Set();
    if (!needsRequest) return;
    try {
      const parseSeqs = (text: string) => new Set<number>(JSON.parse(text).seqs);
      this.#seqs = await this.log.requestValue({ resource: "marks", signal }, parseSeqs);
    } catch (error) {
      // A node of the first release lacks the resource.
      if (!hasCode(error, "not_found")) throw error;
    }
  }

  /** Returns the index of the first marked event of page after index 0, or -1. */
  findSplitIndex({ batch }: Page): number {
    return batch.findIndex(({ eventEncoded }, index) => index > 0 && this.#seqs?.has(eventEncoded.seqNum));
  }

  /** Renames the first event of page if it is marked and fails. The leader must have applied all earlier events. */
  renameFailingEvent(leader: Leader, transactions: Transactions, page: Page): Effect.Effect<Page> {
    const [first] = page.batch;
    if (!first || !this.#seqs?.has(first.eventEncoded.seqNum)) return Effect.succeed(page);
    const event = first.eventEncoded;
    const renamed = { ...first, eventEncoded: { ...event, name: getMarkedName(event.name) } };
    return transactions.runWhenIdle(
      Effect.sync(() => {
        try {
          transactions.begin();
          return canMaterialize(leader, event) ? page : { ...page, batch: [renamed, ...page.batch.slice(1)] };
        } catch (error) {
          transactions.recordFailure(error);
          throw error;
        } finally {
          transactions.rollback();
        }
      }),
    );
  }
}

/** Applies event to the confirmed state. The caller must roll that back. It throws if the storage fails. */
function canMaterialize({ dbState, schema }: Leader, event: StoreEvent): boolean {
  const [eventDef, materializer] = [schema.eventsDefsMap.get(event.name), schema.state.materializers.get(event.name)];
  if (!eventDef || !materializer) return true;
  const encoded = LiveStoreEvent.Global.toClientEncoded(event);
  const pending = readChangesets(dbState).filter(({ seqNum }) => isGreaterThan(seqNum, encoded.parentSeqNum));
  revertChangesets(dbState, pending);
  const earlierViolations = new Set(listForeignKeyViolations(dbState));
  // An error of the app can have a numeric code too, so only those of the database are classified.
  let storageError: unknown;
  const runSql = <Result>(run: () => Result): Result => {
    try {
      return run();
    } catch (error) {
      if (isStorageError(error)) storageError = error;
      throw error;
    }
  };
  const select = (...parameters: unknown[]) => runSql(() => Reflect.apply(dbState.select, dbState, parameters));
  try {
    const options = { eventDef, materializer, dbState: { ...dbState, select }, event: { decoded: undefined, encoded } };
    for (const { statementSql, bindValues } of getExecStatementsFromMaterializer(options)) {
      runSql(() => dbState.execute(statementSql, bindValues));
    }
  } catch {
    if (storageError) throw storageError;
    return false;
  }
  return listForeignKeyViolations(dbState).every((violation) => earlierViolations.has(violation));
}

/** Returns a distinct text for each violation. SQLite itself checks a deferred foreign key only at COMMIT. */
function listForeignKeyViolations(dbState: SqliteDb): string[] {
  const tables = dbState.select<{ name: string }>(
    "SELECT name FROM pragma_foreign_keys, sqlite_master WHERE foreign_keys AND type = 'table' AND rootpage > 0",
  );
  return tables.flatMap(({ name }) => {
    try {
      return dbState
        .select<{ rowid: number | null; fkid: number }>(`PRAGMA foreign_key_check("${name.replaceAll('"', '""')}")`)
        .map(({ rowid, fkid }, index) => `${name}/${fkid}/${rowid ?? index}`);
    } catch (error) {
      if (isStorageError(error)) throw error;
      // The table's foreign key is invalid, so SQLite refuses every insertion by itself.
      return [];
    }
  });
}

function isStorageError(error: unknown): boolean {
  if (!(error instanceof Error)) return false;
  const { code } = error as { code?: unknown };
  return (typeof code === "number" && !STATEMENT_ERROR_CODES.has(code & 0xff)) || isStorageError(error.cause);
}

function isMalformed(schema: LiveStoreSchema, { name, args }: StoreEvent): boolean {
  const definition = schema.eventsDefsMap.get(name);
  try {
    if (definition) Schema.decodeUnknownSync(definition.schema)(args);
    return false;
  } catch {
    return true;
  }
}
