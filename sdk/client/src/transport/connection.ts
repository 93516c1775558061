import { createSocket } from "#socket";
import type { Server, Socket } from "../api.js";
import { awaitWithTimeout, Notifier, type Timer } from "../async.js";
import { LinealError, wrapError } from "../errors.js";
import { MAX_PLAIN_SIZE } from "../eventlog/zstd.js";
import { ClientEnvelope, ServerEnvelope, type ServerMessage } from "../generated/lineal/v1/sync_pb.js";
import { STRUCTURE_VERSION } from "../structure/format.js";
import { encodeUpload } from "../structure/upload.js";
import { getUploadTimeMs, type OutgoingMessage } from "../syncstate/chain.js";
import type { DialTarget } from "./redial.js";

/** WebSocket has no backpressure, so a device that cannot keep up reconnects and reads paced blocks. */
const MAX_INBOX_SIZE = 4 * MAX_PLAIN_SIZE;
/** Stands in for the heartbeat interval while a Hello or a Push waits for its answer. */
const REPLY_INTERVAL_MS = 3000;
// The margin of the silence timeout is a multiple of the time that the handshake took, within
// these bounds. That time is what a needless reconnect costs, and slow links also stall longest.
const MIN_SILENCE_MARGIN_MS = 500;
const MAX_SILENCE_MARGIN_MS = 6000;
const SILENCE_MARGIN_FACTOR = 4;
/** After a blocked or suspended event loop, a timer can run before the messages that arrived in time. */
const SILENCE_RECHECK_MS = 200;

/** One WebSocket. It lasts until its controller aborts, which it does itself on a failure. */
export class Connection {
  /** Whether the silence timeout ended the connection. */
  hasTimedOut = false;
  readonly #controller: AbortController;
  readonly #socket: Socket;
  readonly #notifier = new Notifier();
  readonly #inbox: Uint8Array[] = [];
  #inboxSize = 0;
  /** The rest of the current envelope, in reverse order. */
  #messages: ServerMessage[] = [];
  #isOpen = false;
  /** Whether the node decodes structured uploads. */
  #acceptsStructure = false;
  /** Is thrown after the inbox, whose last message may tell the real reason. */
  #closeError: LinealError | undefined;

  #silenceMarginMs = 0;
  #heartbeatIntervalMs = REPLY_INTERVAL_MS;
  #lastMessageTime = 0;
  #replyDeadline = Infinity;
  #watchdog: Timer | undefined;

  private constructor(server: Server, url: string, controller: AbortController) {
    this.#controller = controller;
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
    controller.signal.addEventListener("abort", () => {
      clearTimeout(this.#watchdog);
      this.#socket.close();
    });
  }

  /**
   * The platform reports only complete messages, so a large one on a slow link looks like silence.
   * The caller therefore doubles marginFactor after each connection that timed out.
   */
  static async dial(server: Server, target: DialTarget, marginFactor: number, controller: AbortController) {
    const startTime = performance.now();
    const connection = new Connection(server, target.url, controller);
    const createError = () => new LinealError("network", `no connection to ${target.url} after ${target.timeoutMs} ms`);
    await awaitWithTimeout(
      connection.#waitUntil(() => connection.#isOpen),
      controller,
      target.timeoutMs,
      createError,
    );
    connection.#lastMessageTime = performance.now();
    const marginMs = Math.max(SILENCE_MARGIN_FACTOR * (performance.now() - startTime), MIN_SILENCE_MARGIN_MS);
    connection.#silenceMarginMs = marginFactor * Math.min(marginMs, MAX_SILENCE_MARGIN_MS);
    connection.#checkSilence();
    return connection;
  }

  #listen(type: "open" | "close" | "error" | "message", handle: (event: { data?: unknown; message?: string }) => void) {
    this.#socket.addEventListener(type, (event) => {
      handle(event);
      this.#notifier.notify();
    });
  }

  async #waitUntil(condition: () => boolean): Promise<void> {
    while (!condition()) {
      if (this.#closeError) throw this.#closeError;
      await this.#notifier.waitForChange(this.#notifier.version, this.#controller.signal);
    }
  }

  #addToInbox(envelope: Uint8Array): void {
    this.#lastMessageTime = performance.now();
    this.#replyDeadline = Infinity;
    this.#inbox.push(envelope);
    this.#inboxSize += envelope.length;
    if (this.#inboxSize > MAX_INBOX_SIZE)
      this.fail(new LinealError("network", `${this.#inboxSize} received bytes are unprocessed`));
  }

  fail(error: LinealError): void {
    this.#controller.abort(error);
  }

  waitForMessages(): Promise<void> {
    return this.#waitUntil(() => this.#messages.length + this.#inbox.length > 0);
  }

  takeMessage(): ServerMessage | undefined {
    while (this.#messages.length === 0) {
      const envelope = this.#inbox.shift();
      if (!envelope) return undefined;
      this.#inboxSize -= envelope.length;
      try {
        this.#messages = ServerEnvelope.decode(envelope).messages.reverse();
      } catch (error) {
        throw wrapError("corrupt", `decode an envelope of ${envelope.length} bytes`, error);
      }
    }
    const message = this.#messages.pop();
    if (message?.body?.$case === "welcome")
      this.#acceptsStructure = message.body.value.structureVersion === STRUCTURE_VERSION;
    return message;
  }

  /** Sends one envelope. The machine's limit on bytes in flight keeps it below the node's limit. */
  send(messages: readonly OutgoingMessage[]): void {
    if (messages.length === 0 || this.#closeError || this.#controller.signal.aborted) return;
    const envelope = ClientEnvelope.encode({
      messages: messages.map((body) => (this.#acceptsStructure ? encodeUpload({ body }) : { body })),
    }).finish();
    this.#socket.send(envelope);
    if (this.#heartbeatIntervalMs > REPLY_INTERVAL_MS && messages.some((message) => message.$case === "push")) {
      // This detects a dead connection sooner than an idle store's heartbeat would.
      const timeoutMs = 2 * REPLY_INTERVAL_MS + this.#silenceMarginMs + getUploadTimeMs(envelope.length);
      this.#replyDeadline = Math.min(this.#replyDeadline, performance.now() + timeoutMs);
      this.#checkSilence();
    }
  }

  setHeartbeatInterval(intervalMs: number): void {
    if (intervalMs === 0 || intervalMs === this.#heartbeatIntervalMs) return;
    this.#heartbeatIntervalMs = intervalMs;
    this.#checkSilence();
  }

  measureSilenceMs(): number {
    return performance.now() - this.#lastMessageTime;
  }

  /** Ends a silent connection, or schedules the next check. */
  #checkSilence(wasOverdue = false): void {
    clearTimeout(this.#watchdog);
    if (this.#controller.signal.aborted) return;
    const silenceDeadline = this.#lastMessageTime + 2 * this.#heartbeatIntervalMs + this.#silenceMarginMs;
    const remainingMs = Math.min(silenceDeadline, this.#replyDeadline) - performance.now();
    const isOverdue = remainingMs <= 0;
    if (isOverdue && wasOverdue) {
      this.hasTimedOut = true;
      this.fail(new LinealError("network", `the node has sent nothing for ${Math.round(this.measureSilenceMs())} ms`));
    } else {
      this.#watchdog = setTimeout(() => this.#checkSilence(isOverdue), isOverdue ? SILENCE_RECHECK_MS : remainingMs);
    }
  }
}
