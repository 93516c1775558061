import { getMessage, ServerError } from "../errors.js";
import type { Connection } from "../transport/connection.js";
import type { PassedEvent } from "../types.js";

/** Lets a store pass the events that an operator has marked. */
export class EventMarks {
  passedEvents: readonly PassedEvent[] = [];
  /** A node's latest list. The store asks for it only after a failure of the reducer. */
  #seqs = new Set<number>();

  /** Reports whether the event on which the reducer has failed is marked. */
  passEvent(seq: number, error: unknown): boolean {
    if (!this.#seqs.has(seq)) return false;
    // A later failure in the same batch makes the reducer run again.
    this.addPassedEvents([{ seq, message: getMessage(error) }]);
    return true;
  }

  /** The list keeps its identity unless one of events is new. */
  addPassedEvents(events: readonly PassedEvent[]): void {
    const seqs = new Set(this.passedEvents.map(({ seq }) => seq));
    const added = events.filter(({ seq }) => !seqs.has(seq));
    if (added.length > 0) this.passedEvents = [...this.passedEvents, ...added];
  }

  /** Forgets the marks of a history that the server has lost. */
  clear(): void {
    this.#seqs.clear();
  }

  /**
   * Resolves once the event at failedSeq is marked. The connection gets no events, and shows
   * the failure to operators. It calls onUnmarked if the node has no mark yet.
   */
  async waitForMark(connection: Connection, failedSeq: number, onUnmarked: () => void): Promise<void> {
    for (;;) {
      await connection.waitForMessages();
      const body = connection.takeMessage()?.body;
      switch (body?.$case) {
        case "heartbeat":
          if (body.value.pingId !== 0n) connection.send([{ $case: "pong", value: { pingId: body.value.pingId } }]);
          break;
        case "marks":
          this.#seqs = new Set(body.value.seqs.map(Number));
          if (this.#seqs.has(failedSeq)) return;
          onUnmarked();
          break;
        case "error":
          throw new ServerError(body.value);
      }
    }
  }
}
