import { createSocket } from "#socket";
import type { Server, Socket } from "../api.js";
import { Notifier, throwIfAborted } from "../async.js";
import { LinealError, wrapError } from "../errors.js";
import { MAX_PLAIN_SIZE } from "../eventlog/zstd.js";
import { ClientEnvelope } from "../generated/lineal/v1/sync_encode_pb.js";
import { ServerEnvelope, type ServerMessage } from "../generated/lineal/v1/sync_pb.js";
import { STRUCTURE_VERSION } from "../structure/format.js";
import { UploadEncoder } from "../structure/upload.js";
import type { OutgoingMessage } from "../syncstate/chain.js";
import type { Attempt } from "./redial.js";

/** WebSocket has no backpressure, so a device that cannot keep up reconnects and reads paced blocks. */
const MAX_INBOX_SIZE = 4 * MAX_PLAIN_SIZE;

function decodeMessages(envelope: Uint8Array): ServerMessage[] {
  try {
    return ServerEnvelope.decode(envelope).messages;
  } catch (error) {
    throw wrapError("corrupt", `decode an envelope of ${envelope.length} bytes`, error);
  }
}

/** One WebSocket. It lasts until its controller aborts, which it does itself on a failure. */
export class Connection {
  readonly #encoder = new UploadEncoder();
  /** Receives each envelope before takeMessage returns its messages. */
  onEnvelope: ((envelope: readonly ServerMessage[]) => void) | undefined;
  /** The wall clock time at which the Hello was created. */
  helloTime = 0;
  /** The latest head that peekHead has found. */
  peekedHeadSeq = 0;
  readonly #controller: AbortController;
  #socket: Socket | undefined;
  readonly #notifier = new Notifier();
  readonly #inbox: Uint8Array[] = [];
  #inboxSize = 0;
  /** The number of envelopes at the end of the inbox that peekHead has not seen. */
  #newEnvelopeCount = 0;
  /** The rest of the current envelope, in reverse order. */
  #messages: ServerMessage[] = [];
  #isOpen = false;
  /** Whether the node decodes structured uploads. */
  #acceptsStructure = false;
  /** Is thrown after the inbox, whose last message may tell the real reason. */
  #closeError: LinealError | undefined;
  #silenceStart = 0;

  constructor(
    readonly attempt: Attempt,
    controller: AbortController,
  ) {
    this.#controller = controller;
  }

  get signal(): AbortSignal {
    return this.#controller.signal;
  }

  /** Whether takeMessage has yet to return some messages of the current envelope. */
  get isInsideEnvelope(): boolean {
    return this.#messages.length > 0;
  }

  async dial(server: Server): Promise<void> {
    const { url } = this.attempt;
    throwIfAborted(this.signal);
    this.#socket = (server.createSocket ?? createSocket)(`${url.replace(/^http/, "ws")}/v1/sync`, "lineal.v1");
    this.#socket.binaryType = "arraybuffer";
    this.#listen("open", () => {
      this.#isOpen = true;
    });
    this.#listen("message", ({ data }) => this.#addToInbox(new Uint8Array(data as ArrayBuffer)));
    for (const type of ["error", "close"] as const) {
      this.#listen(type, ({ message }) => {
        this.#closeError ??= new LinealError(
          "network",
          `connection to ${url} ended: ${message || `WebSocket ${type}`}`,
        );
      });
    }
    this.signal.addEventListener("abort", () => this.#socket?.close());
    await this.#waitUntil(() => this.#isOpen);
  }

  #listen(type: "open" | "close" | "error" | "message", handle: (event: { data?: unknown; message?: string }) => void) {
    this.#socket?.addEventListener(type, (event) => {
      handle(event);
      this.#notifier.notify();
    });
  }

  async #waitUntil(condition: () => boolean): Promise<void> {
    while (!condition()) {
      if (this.#closeError) throw this.#closeError;
      await this.#notifier.waitForChange(this.#notifier.version, this.signal);
    }
  }

  #addToInbox(envelope: Uint8Array): void {
    this.#inbox.push(envelope);
    this.#newEnvelopeCount++;
    this.#inboxSize += envelope.length;
    if (this.#inboxSize > MAX_INBOX_SIZE)
      this.fail(new LinealError("network", `${this.#inboxSize} received bytes are unprocessed`));
  }

  fail(error: unknown): void {
    this.#controller.abort(error);
  }

  waitForMessages(): Promise<void> {
    return this.#waitUntil(() => this.#messages.length + this.#inbox.length > 0);
  }

  get hasBacklog(): boolean {
    return this.#inbox.length > 0;
  }

  /** Finds the latest heartbeat among the envelopes that wait, so that the lag includes them. */
  peekHead(): void {
    const startIndex = Math.max(this.#inbox.length - this.#newEnvelopeCount, 0);
    this.#newEnvelopeCount = 0;
    for (const bytes of this.#inbox.slice(startIndex).reverse()) {
      for (const { body } of decodeMessages(bytes)) {
        if (body?.$case !== "heartbeat") continue;
        this.peekedHeadSeq = Number(body.value.headSeq);
        return;
      }
    }
  }

  /** Decodes the next envelope for takeMessage, which has returned all earlier messages. */
  decodeEnvelope(): readonly ServerMessage[] | undefined {
    const bytes = this.#inbox.shift();
    if (!bytes) return undefined;
    this.#inboxSize -= bytes.length;
    this.#silenceStart = performance.now();
    const envelope = decodeMessages(bytes);
    this.#messages = [...envelope].reverse();
    this.onEnvelope?.(envelope);
    return envelope;
  }

  takeMessage(): ServerMessage | undefined {
    while (this.#messages.length === 0) if (!this.decodeEnvelope()) return undefined;
    const message = this.#messages.pop();
    if (message?.body?.$case === "welcome")
      this.#acceptsStructure = message.body.value.structureVersion === STRUCTURE_VERSION;
    return message;
  }

  /** Sends one envelope. The machine's limit on bytes in flight keeps it below the node's limit. */
  send(messages: readonly OutgoingMessage[]): void {
    if (messages.length === 0 || this.#closeError || this.#controller.signal.aborted) return;
    const envelope = ClientEnvelope.encode({
      messages: messages.map((body) => (this.#acceptsStructure ? this.#encoder.encodeMessage({ body }) : { body })),
    }).finish();
    this.#socket?.send(envelope);
  }

  /** Returns how long the device has been waiting for the next envelope. */
  measureSilenceMs(): number {
    return this.#inbox.length > 0 ? 0 : performance.now() - this.#silenceStart;
  }
}
