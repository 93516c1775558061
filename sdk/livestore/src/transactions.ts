// LiveStore 0.4.0 applies a page in several transactions, commits the state before the event log, and publishes
// events before either commit. See journal/k218-livestore-killed-leader-loses-commits.md.
import { Notifier } from "@lineal/client/protocol";
import type { SqliteDb } from "@livestore/common";
import { Eventlog } from "@livestore/common/leader-thread";
import { EventSequenceNumber } from "@livestore/common/schema";
import { Cause, Effect, FiberRef } from "@livestore/utils/effect";
import { annotateChangesets } from "./changesets.js";
import type { LocalEvent } from "./handshake.js";
import type { Leader } from "./local-log.js";
import { storeNullArgs } from "./null-args.js";
import { checkSchema } from "./schema-check.js";

type Execute = (statement: string) => void;

/** A fiber that writes the state must not yield, because LiveStore exports a session's snapshot without a lock. */
export const disablePreemption = FiberRef.set(FiberRef.currentMaxOpsBeforeYield, Infinity);

/**
 * Takes over the transactions of the leader's two databases. They nest: the outermost one begins, the innermost one
 * commits, and the leader is idle once all have ended. The event log commits first.
 */
export class Transactions {
  readonly #leader: Leader;
  readonly #executors: readonly Execute[];
  readonly #completions = new Notifier();
  #depth = 0;
  #isOpen = false;
  #hasFailed = false;
  #storedHead: EventSequenceNumber.Client.Composite;
  #schemaVersion: number | undefined;

  /**
   * prepareEvent is called before the leader applies an event. onFailure is called at most once, after which the leader
   * can store nothing.
   */
  constructor(
    leader: Leader,
    prepareEvent: (event: LocalEvent) => void,
    private readonly onFailure: (error: unknown) => void,
  ) {
    this.#leader = leader;
    this.#storedHead = Eventlog.getClientHeadFromDb(leader.dbEventlog);
    const { materializeEvent } = leader;
    leader.materializeEvent = (event, options) =>
      disablePreemption.pipe(
        Effect.flatMap(() => {
          prepareEvent(event);
          return materializeEvent(event, options);
        }),
        Effect.tap(() => Effect.sync(() => options?.skipEventlog || storeNullArgs(leader.dbEventlog, event))),
        // Only recoverDatabases skips the event log, and it handles its own failure.
        Effect.tapErrorCause((cause) =>
          Effect.sync(() => options?.skipEventlog || this.recordFailure(Cause.squash(cause))),
        ),
      );
    const handlers = new Map<unknown, () => void>([
      ["BEGIN TRANSACTION", () => this.begin()],
      ["COMMIT", () => this.#commitPublished()],
      ["ROLLBACK", () => this.rollback()],
    ]);
    // LiveStore sends each of these statements to both databases.
    this.#executors = [leader.dbEventlog, leader.dbState].map((database: SqliteDb) => {
      const execute = database.execute.bind(database) as (...parameters: unknown[]) => void;
      database.execute = (...parameters: unknown[]) => {
        const handler = handlers.get(parameters[0]);
        if (!handler) execute(...parameters);
        else if (database === leader.dbEventlog) handler();
      };
      return execute;
    });
  }

  begin(): void {
    this.#depth++;
    if (this.#isOpen) return;
    this.#isOpen = true;
    for (const execute of this.#executors) execute("BEGIN TRANSACTION");
  }

  commit(): void {
    if (this.#isOpen) {
      this.#checkChangedSchema();
      annotateChangesets(this.#leader);
      for (const execute of this.#executors) execute("COMMIT");
      this.#isOpen = false;
      this.#storedHead = Eventlog.getClientHeadFromDb(this.#leader.dbEventlog);
    }
    if (--this.#depth === 0) this.#completions.notify();
  }

  /** Also ends the enclosing transactions. It does nothing if none is open. */
  rollback(): void {
    for (const execute of this.#isOpen ? this.#executors : []) {
      try {
        execute("ROLLBACK");
      } catch {
        // This database has committed, or SQLite has rolled it back after an I/O error.
      }
    }
    this.#isOpen = false;
    this.#depth = 0;
    this.#completions.notify();
  }

  /** The leader's memory keeps the events of a failed transaction, so it stays busy and passes none of them on. */
  recordFailure(error: unknown): void {
    if (this.#hasFailed) return;
    this.#hasFailed = true;
    this.onFailure(error);
  }

  /** Waits until the events that the leader has published so far are stored. */
  waitForCommit(): Effect.Effect<void> {
    return Effect.asVoid(this.#waitIfBusy());
  }

  /** Runs a synchronous effect at a moment when the databases have exactly the published events. */
  runWhenIdle<Value, Services>(effect: Effect.Effect<Value, never, Services>): Effect.Effect<Value, never, Services> {
    return Effect.flatMap(this.#waitIfBusy(), (wasBusy) => (wasBusy ? this.runWhenIdle(effect) : effect)).pipe(
      Effect.withMaxOpsBeforeYield(Infinity),
    );
  }

  #waitIfBusy(): Effect.Effect<boolean> {
    return Effect.flatMap(this.#leader.syncProcessor.syncState.get, ({ localHead }) => {
      const isBusy =
        this.#hasFailed || this.#depth > 0 || EventSequenceNumber.Client.isGreaterThan(localHead, this.#storedHead);
      if (!isBusy) return Effect.succeed(false);
      const { version } = this.#completions;
      return Effect.promise((signal) => this.#completions.waitForChange(version, signal)).pipe(Effect.as(true));
    });
  }

  /** A materializer can create a table or a trigger. */
  #checkChangedSchema(): void {
    const [row] = this.#leader.dbState.select<{ schema_version: number }>("PRAGMA schema_version");
    if (row?.schema_version !== this.#schemaVersion) checkSchema(this.#leader);
    this.#schemaVersion = row?.schema_version;
  }

  #commitPublished(): void {
    try {
      this.commit();
    } catch (error) {
      this.recordFailure(error);
      throw error;
    }
  }
}
