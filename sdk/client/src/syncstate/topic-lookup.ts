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
  /** The latest answer for each client ID. */
  readonly #answers = new Map<string, [endSeq: number, topicsBySeq: Map<number, string[]>]>();

  /** Returns undefined unless an answer covers the event. */
  findTopics(clientId: string, seq: number): string[] | undefined {
    const answer = this.#answers.get(clientId);
    return answer && seq <= answer[0] ? (answer[1].get(seq) ?? []) : undefined;
  }

  startWait({ clientId, seq }: LogRecord, batch: RecordBatch): TopicsRequest {
    this.wait = { request: { clientId, afterSeq: BigInt(seq - 1) }, batch, messages: [] };
    return this.wait.request;
  }

  /** Reports whether message waits for the answer. */
  deferMessage(message: ServerMessage): boolean {
    if (!this.wait || ["topicLists", "heartbeat", "error"].includes(message.body?.$case ?? "")) return false;
    this.wait.messages.push(message);
    return true;
  }

  endWait({ endSeq, lists }: TopicLists): Wait {
    const { wait } = this;
    if (!wait || endSeq <= wait.request.afterSeq)
      throw new LinealError("corrupt", `the topic lists up to seq ${endSeq} answer no request`);
    const { clientId } = wait.request;
    // An earlier answer may cover the start of the batch.
    const topicsBySeq = new Map(
      [...(this.#answers.get(clientId)?.[1] ?? [])].filter(([seq]) => seq > wait.batch.start.seq),
    );
    for (const { seq, topics } of lists) topicsBySeq.set(Number(seq), topics);
    this.#answers.set(clientId, [Number(endSeq), topicsBySeq]);
    this.wait = undefined;
    return wait;
  }
}
