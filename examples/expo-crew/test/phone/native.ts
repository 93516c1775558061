// The native side of a simulated phone: timers, sockets, HTTP and SQLite on Node.js. See bridge.ts.
import { createHash } from "node:crypto";
import { DatabaseSync, type SQLInputValue, type StatementSync } from "node:sqlite";

type Bytes = { base64: string };
type Statement = { prepared: StatementSync; databaseId: number; rows: unknown[][] };

const encodeValue = (value: unknown) =>
  value instanceof Uint8Array ? { base64: Buffer.from(value).toString("base64") } : value;
const decodeBytes = ({ base64 }: Bytes) => Buffer.from(base64, "base64");

/** Its public methods up to finalizeStatement are the calls of bridge.ts. */
export class NativeModules {
  isNetworkDown = false;
  readonly sentEnvelopes: Uint8Array[] = [];
  /** Is set while timers are paused, as they are in the background on Android. */
  #dueTimers: number[] | undefined;
  readonly #timers = new Map<number, NodeJS.Timeout>();
  readonly #sockets = new Map<number, WebSocket>();
  readonly #requests = new Map<number, { controller: AbortController; reader?: ReadableStreamDefaultReader }>();
  readonly #databases = new Map<number, DatabaseSync>();
  readonly #statements = new Map<number, Statement>();

  constructor(readonly send: (name: string, ...values: unknown[]) => void) {}

  /** Timers fire with the next frame. */
  scheduleTimer(id: number, delayMs: number): void {
    const fire = () => {
      this.#timers.delete(id);
      if (this.#dueTimers) this.#dueTimers.push(id);
      else this.send("runTask", id);
    };
    this.#timers.set(id, setTimeout(fire, delayMs + 16 - ((performance.now() + delayMs) % 16)));
  }

  scheduleIdleTask(id: number): void {
    setImmediate(() => this.send("runTask", id));
  }

  cancelTask(id: number): void {
    clearTimeout(this.#timers.get(id));
    this.#timers.delete(id);
  }

  connect(id: number, url: string, protocols: string[]): void {
    // React Native sends the server's own origin.
    const headers = { origin: new URL(url.replace(/^ws/, "http")).origin };
    const emit = (name: string, fields: object) => this.send("emitDeviceEvent", name, { id, ...fields });
    if (this.isNetworkDown) return void emit("websocketFailed", { message: "no network" });
    const socket = new WebSocket(url, { protocols, headers } as never);
    this.#sockets.set(id, socket);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => emit("websocketOpen", { protocol: socket.protocol });
    socket.onerror = () => emit("websocketFailed", { message: "connection failed" });
    socket.onclose = ({ code }) => emit("websocketClosed", { code });
    socket.onmessage = ({ data }) => {
      emit("websocketMessage", { type: "binary", data: Buffer.from(data).toString("base64") });
    };
  }

  sendBinary(id: number, base64: string): void {
    this.sentEnvelopes.push(decodeBytes({ base64 }));
    this.#sockets.get(id)?.send(decodeBytes({ base64 }));
  }

  closeSocket(id: number): void {
    this.#sockets.get(id)?.close();
    this.#sockets.delete(id);
  }

  async startRequest(id: number, url: string, { method, headers, redirect }: RequestInit, body: Bytes | null) {
    const controller = new AbortController();
    this.#requests.set(id, { controller });
    const init = { method, headers, redirect, body: body && decodeBytes(body), signal: controller.signal };
    const response = await fetch(url, init as never);
    this.#requests.set(id, { controller, reader: response.body?.getReader() });
    return {
      status: response.status,
      url: response.url,
      redirected: response.redirected,
      headers: [...response.headers],
    };
  }

  async readBody(id: number): Promise<unknown> {
    return encodeValue((await this.#requests.get(id)?.reader?.read())?.value);
  }

  cancelRequest(id: number): void {
    this.#requests.get(id)?.controller.abort();
    this.#requests.delete(id);
  }

  computeDigest(algorithm: string, bytes: Bytes): unknown {
    return encodeValue(createHash(algorithm).update(decodeBytes(bytes)).digest());
  }

  openDatabase(id: number, path: string): void {
    this.#databases.set(id, new DatabaseSync(path));
  }

  closeDatabase(id: number): void {
    if ([...this.#statements.values()].some(({ databaseId }) => databaseId === id))
      throw new Error("unable to close due to unfinalized statements");
    this.#databases.get(id)?.close();
    this.#databases.delete(id);
  }

  prepareStatement(databaseId: number, id: number, sql: string): void {
    const prepared = (this.#databases.get(databaseId) as DatabaseSync).prepare(sql);
    this.#statements.set(id, { prepared, databaseId, rows: [] });
  }

  runStatement(id: number, parameters: (string | number | Bytes)[]): unknown {
    const statement = this.#statements.get(id) as Statement;
    const values = parameters.map((value): SQLInputValue => (typeof value === "object" ? decodeBytes(value) : value));
    statement.rows = statement.prepared.all(...values).map((row) => Object.values(row).map(encodeValue));
    return statement.rows.shift();
  }

  readRows(id: number): unknown {
    return this.#statements.get(id)?.rows.splice(0);
  }

  getColumnNames(id: number): unknown {
    return this.#statements
      .get(id)
      ?.prepared.columns()
      .map(({ name }) => name);
  }

  finalizeStatement(id: number): void {
    this.#statements.delete(id);
  }

  /** Returns the end of the last checkpoint. */
  readLastViewRow(): unknown {
    const [database] = this.#databases.values();
    return database?.isTransaction ? "" : database?.prepare("SELECT value FROM view ORDER BY key DESC").get()?.value;
  }

  setTimersPaused(isPaused: boolean): void {
    for (const id of this.#dueTimers ?? []) this.send("runTask", id);
    this.#dueTimers = isPaused ? [] : undefined;
  }

  /** Releases everything, as the end of the app's process does. */
  destroy(): void {
    for (const id of this.#timers.keys()) this.cancelTask(id);
    for (const id of this.#sockets.keys()) this.closeSocket(id);
    for (const id of this.#requests.keys()) this.cancelRequest(id);
    this.#statements.clear();
    for (const id of this.#databases.keys()) this.closeDatabase(id);
  }
}
