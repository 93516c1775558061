// LiveStore 0.4.0 applies a page in several transactions, commits the state before the event log, and publishes
// events before either commit. See journal/k218-livestore-killed-leader-loses-commits.md.
import { Notifier } from "@lineal/client/protocol";
import type { SqliteDb } from "@livestore/common";
import { Eventlog } from "@livestore/common/leader-thread";
import { EventSequenceNumber } from "@livestore/common/schema";
import { Effect } from "@livestore/utils/effect";
import { annotateChangesets } from "./changesets.js";
import type { Leader } from "./local-log.js";

type Execute = (statement: string) => void;

/** Takes over the transactions of the leader's two databases. They nest, and the event log commits first. */
export class Transactions {
  readonly #leader: Leader;
  readonly #executors: readonly Execute[];
  readonly #completions = new Notifier();
  #depth = 0;
  #storedHead: EventSequenceNumber.Client.Composite;

  constructor(leader: Leader) {
    this.#leader = leader;
    this.#storedHead = Eventlog.getClientHeadFromDb(leader.dbEventlog);
    const handlers = new Map<unknown, () => void>([
      ["BEGIN TRANSACTION", () => this.begin()],
      ["COMMIT", () => this.commit()],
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
    if (this.#depth++ === 0) for (const execute of this.#executors) execute("BEGIN TRANSACTION");
  }

  commit(): void {
    if (this.#depth > 1) this.#depth--;
    else this.#endTransaction("COMMIT");
  }

  /** Also ends the enclosing transactions. It does nothing if none is open. */
  rollback(): void {
    this.#endTransaction("ROLLBACK");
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
      const isBusy = this.#depth > 0 || EventSequenceNumber.Client.isGreaterThan(localHead, this.#storedHead);
      if (!isBusy) return Effect.succeed(false);
      const { version } = this.#completions;
      return Effect.promise((signal) => this.#completions.waitForChange(version, signal)).pipe(Effect.as(true));
    });
  }

  #endTransaction(statement: "COMMIT" | "ROLLBACK"): void {
    if (this.#depth === 0) return;
    if (statement === "COMMIT") annotateChangesets(this.#leader);
    this.#depth = 0;
    for (const execute of this.#executors) execute(statement);
    this.#storedHead = Eventlog.getClientHeadFromDb(this.#leader.dbEventlog);
    this.#completions.notify();
  }
}
