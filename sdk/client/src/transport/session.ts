import { deriveController, MAX_TIMEOUT_MS, Notifier, type Timer, throwIfAborted } from "../async.js";
import { LinealError, ServerError, wrapError } from "../errors.js";
import type { Hello } from "../generated/lineal/v1/sync_pb.js";
import type { OutgoingMessage } from "../syncstate/chain.js";
import { Connection } from "./connection.js";
import type { Endpoint } from "./endpoint.js";
import type { Planner } from "./failover.js";
import type { Attempt } from "./redial.js";

/** After a blocked or suspended event loop, a timer can run before the messages that arrived in time. */
const RECHECK_DELAY_MS = 200;

export interface SessionHost {
  /** Runs before the first dial. A failure counts as that of the connection. */
  prepare(signal: AbortSignal): Promise<void>;
  createHello(token: string): Hello;
  /** Reads a new primary until it throws. The previous call has ended. */
  readPrimary(connection: Connection, hello: Hello): Promise<never>;
  /** Reports the failure of the primary or of a candidate. */
  onFailure(error: LinealError): void;
}

/** Carries out the decisions of a Planner, from a first connection until none is left. */
export class Session {
  primary: Connection | undefined;
  readonly #connections = new Map<Attempt, Connection>();
  readonly #notifier = new Notifier();
  /** Ends with the preparations, and then with the latest readPrimary. */
  #work: Promise<unknown> | undefined;
  #timer: Timer | undefined;
  #timerDeadline = Infinity;

  constructor(
    readonly planner: Planner,
    readonly endpoint: Endpoint,
    readonly host: SessionHost,
    readonly stopSignal: AbortSignal,
  ) {}

  async run(): Promise<void> {
    const first = this.#addConnection(this.planner.begin());
    this.#work = this.host.prepare(first.signal);
    void this.#runConnection(first, this.#work);
    while (!this.planner.isIdle) await this.#notifier.waitForChange(this.#notifier.version);
    clearTimeout(this.#timer);
    await this.#work.catch(() => {});
  }

  /** Ends the session without a failure. */
  close(): void {
    this.planner.closeAll();
    this.#advance();
  }

  /** Sends a change of Planner.contactIntervalMs. */
  updateContactInterval(): void {
    this.#advance();
  }

  /** Sends the machine's messages, unless connection has ended. */
  send(connection: Connection, messages: readonly OutgoingMessage[]): void {
    if (connection !== this.primary) return;
    connection.send(messages);
    const versions = messages.flatMap((message) => (message.$case === "push" ? message.value.versions : []));
    const size = versions.reduce((sum, { record }) => sum + record.length, 0);
    if (size === 0 && !messages.some(({ $case }) => $case === "headRequest")) return;
    const now = performance.now();
    this.planner.primary?.recordPush(now, size);
    // Advancing the planner here could end the connection in the middle of a flush.
    this.#setTimer(now, this.planner.primary?.getReplyDeadline(now) ?? Infinity);
  }

  #addConnection(attempt: Attempt): Connection {
    const connection = new Connection(attempt, deriveController(this.stopSignal));
    this.#connections.set(attempt, connection);
    connection.signal.addEventListener("abort", () => {
      const error = wrapError("network", `sync with ${attempt.url}`, connection.signal.reason);
      if (this.stopSignal.aborted) this.close();
      if (!this.planner.recordFailure(performance.now(), attempt, error)) return;
      this.#removeConnection(attempt, error);
      this.#advance();
    });
    return connection;
  }

  #removeConnection(attempt: Attempt, error: LinealError | undefined): void {
    const removed = this.#connections.get(attempt);
    this.#connections.delete(attempt);
    if (removed === this.primary) this.primary = undefined;
    removed?.fail(error);
    if (error) this.host.onFailure(error);
    this.#notifier.notify();
  }

  async #runConnection(connection: Connection, preparation?: Promise<unknown>): Promise<void> {
    const { attempt, signal } = connection;
    const { planner, endpoint, host } = this;
    try {
      await preparation;
      const token = await endpoint.getToken(signal);
      throwIfAborted(signal);
      attempt.dialTime = performance.now();
      this.#advance();
      await connection.dial(endpoint.server);
      planner.recordOpen(performance.now(), attempt);
      connection.helloTime = Date.now();
      const hello = planner.completeHello(attempt, host.createHello(token));
      connection.send([{ $case: "hello", value: hello }]);
      await connection.waitForMessages();
      const envelope = connection.decodeEnvelope() ?? [];
      const body = envelope[0]?.body;
      if (body?.$case === "error") throw new ServerError(body.value);
      if (body?.$case !== "welcome")
        throw new LinealError("corrupt", "the first envelope does not start with a welcome");
      if (planner.recordWelcome(performance.now(), attempt, envelope, this.primary?.measureSilenceMs() ?? 0))
        this.#promoteConnection(connection, hello);
      this.#advance();
    } catch (error) {
      connection.fail(error);
    }
  }

  #promoteConnection(connection: Connection, hello: Hello): void {
    this.primary = connection;
    connection.onEnvelope = (envelope) => {
      if (connection !== this.primary) return;
      this.planner.recordEnvelope(performance.now(), envelope);
      this.#advance();
    };
    this.#work = this.#work
      ?.then(() => this.host.readPrimary(connection, hello))
      .catch((error) => connection.fail(error));
  }

  #advance(): void {
    // The next session has the same planner.
    if (this.#connections.size === 0) return;
    const now = performance.now();
    const { close, dial, shouldPing, contactIntervalMs, deadline } = this.planner.advance(
      now,
      this.primary?.measureSilenceMs() ?? 0,
    );
    this.#setTimer(now, deadline);
    if (shouldPing) this.primary?.send([{ $case: "ping", value: {} }]);
    if (contactIntervalMs !== undefined)
      this.primary?.send([{ $case: "contactInterval", value: { intervalMs: contactIntervalMs } }]);
    if (dial) void this.#runConnection(this.#addConnection(dial));
    // This comes last, because onFailure may close the session.
    for (const { attempt, error } of close) this.#removeConnection(attempt, error);
  }

  /** A deadline that moves later leaves the timer alone. */
  #setTimer(now: number, deadline: number, isRecheck = false): void {
    if (deadline >= this.#timerDeadline) return;
    clearTimeout(this.#timer);
    this.#timerDeadline = deadline;
    const onTimeout = () => {
      const fireTime = performance.now();
      this.#timerDeadline = Infinity;
      if (isRecheck || fireTime < deadline + RECHECK_DELAY_MS) this.#advance();
      else this.#setTimer(fireTime, fireTime + RECHECK_DELAY_MS, true);
    };
    this.#timer = setTimeout(onTimeout, Math.min(Math.ceil(deadline - now), MAX_TIMEOUT_MS));
  }
}
