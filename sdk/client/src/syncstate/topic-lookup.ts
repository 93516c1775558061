// Asks a node for the topics of the device's own events; a port of Go's syncstate/topiclookup.go.
import { LinealError } from "../errors.js";
import type { RecordBatch } from "../eventlog/batch.js";
import type { LogRecord } from "../eventlog/record.js";
import type { ServerMessage, TopicLists, TopicsRequest } from "../generated/lineal/v1/sync_pb.js";

/** batch, which starts at the cursor, and then messages wait for the answer to request. */
interface Wait {
  readonly request: TopicsRequest;
  readonly batch: RecordBatch;
  readonly messages: ServerMessage[];
}

/** Holds the answers of one connection. */
export class TopicLookup {
  wait: Wait | undefined;
  /** Has the events with topics of each client in #endSeqByClient, up to that seq, and the announced events. */
  readonly #topicsBySeq = new Map<number, string[]>();
  readonly #endSeqByClient = new Map<string, number>();

  /** Returns undefined unless an answer or an announcement covers the event. */
  findTopics(clientId: string, seq: number): string[] | undefined {
    return this.#topicsBySeq.get(seq) ?? (seq <= (this.#endSeqByClient.get(clientId) ?? 0) ? [] : undefined);
  }

  startWait({ clientId, seq }: LogRecord, batch: RecordBatch, isContinuous: boolean): TopicsRequest {
    this.wait = { request: { clientId, afterSeq: BigInt(seq - 1), isContinuous }, batch, messages: [] };
    return this.wait.request;
  }

  /** Reports whether message waits for the answer. */
  deferMessage(message: ServerMessage): boolean {
    if (!this.wait || ["topicLists", "heartbeat", "error"].includes(message.body?.$case ?? "")) return false;
    this.wait.messages.push(message);
    return true;
  }

  /** Returns the wait that has ended, or undefined for an announcement. */
  addLists({ endSeq, lists }: TopicLists, cursorSeq: number): Wait | undefined {
    for (const seq of this.#topicsBySeq.keys()) if (seq <= cursorSeq) this.#topicsBySeq.delete(seq);
    for (const { seq, topics } of lists) this.#topicsBySeq.set(Number(seq), topics);
    const { wait } = this;
    if (!endSeq) return undefined;
    if (!wait || endSeq <= wait.request.afterSeq)
      throw new LinealError("corrupt", `the topic lists up to seq ${endSeq} answer no request`);
    this.#endSeqByClient.set(wait.request.clientId, Number(endSeq));
    this.wait = undefined;
    return wait;
  }
}
