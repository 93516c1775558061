// LiveStore's shared worker refuses a leader whose syncPayload, such as a token, differs from the first leader's.
// See journal/k308-livestore-tab-with-another-token.md.

const [READY, RESPONSE] = [0, 1];
const [REQUEST, CANCEL] = [0, 1];
const [DATA, ERROR, DEFECT] = [0, 2, 3];
/** Each shared worker numbers its requests from 0, so the leader gets those of each in a range of this size. */
const ID_RANGE_SIZE = 2 ** 40;

interface InitialMessage {
  readonly syncPayloadEncoded?: unknown;
}

/** The request with which a tab connects its worker to the shared worker. */
export interface PortUpdate {
  readonly _tag: "UpdateMessagePort";
  readonly port: MessagePort;
  readonly initial: InitialMessage;
}

export const STREAM_TAG_PATTERN = /Stream|CreateConnection/;

/** Returns a request that the shared worker checks like update. It starts no leader, because its port has no peer. */
export function createProbe(update: PortUpdate): PortUpdate {
  return { ...update, port: new MessageChannel().port1 };
}

/** Relays the leader's port through the tab, so that it can outlast a shared worker. */
export class LeaderRelay {
  #workerPort: MessagePort | undefined;
  #firstId = -ID_RANGE_SIZE;
  /** The tags of the requests that the leader is serving, by its IDs. */
  readonly #tagById = new Map<number, string>();
  #isReady = false;
  /** The leader accepts one initial message. Each shared worker sends one, and gets the same response. */
  #initialResponse: Promise<unknown[]> | undefined;
  #onInitialResponse: ((response: unknown[]) => void) | undefined;

  constructor(
    readonly update: PortUpdate,
    readonly releaseSignal: AbortSignal | undefined,
    onStartFailure: ((cause: unknown) => void) | undefined,
  ) {
    update.port.onmessage = ({ data: [type, [id, ...response] = []], ports }) => {
      const [kind, cause] = response;
      if (type === READY) {
        this.#isReady = true;
        this.#sendStartMessage([READY]);
      } else if (this.#onInitialResponse) {
        this.#onInitialResponse(response);
        this.#onInitialResponse = undefined;
        if (!releaseSignal?.aborted && (kind === ERROR || kind === DEFECT)) onStartFailure?.(cause);
      } else if (id >= this.#firstId) {
        if (kind !== DATA || !STREAM_TAG_PATTERN.test(this.#tagById.get(id) ?? "")) this.#tagById.delete(id);
        this.#workerPort?.postMessage([RESPONSE, [id - this.#firstId, ...response]], [...ports]);
      }
    };
  }

  /** The shared worker installs a leader at its first response, even after the update of the next one. */
  #sendStartMessage(message: unknown, port = this.#workerPort): void {
    if (!this.releaseSignal?.aborted) port?.postMessage(message);
  }

  /** Must precede each probe, at which a previous shared worker that still runs would close the leader. */
  disconnectWorker(): void {
    for (const id of this.#tagById.keys()) this.update.port.postMessage([REQUEST, [id, CANCEL]]);
    this.#tagById.clear();
    if (this.#workerPort) this.#workerPort.onmessage = null;
    [this.#workerPort, this.#firstId] = [undefined, this.#firstId + ID_RANGE_SIZE];
  }

  /** If the probe was refused, the shared worker gets the payload that it expects, and the leader its own. */
  connectWorker(probeResult: unknown): PortUpdate {
    const { update } = this;
    const { port1: workerPort, port2: port } = new MessageChannel();
    this.#workerPort = workerPort;
    if (this.#isReady) this.#sendStartMessage([READY]);
    workerPort.onmessage = ({ data, ports }) => {
      const [, request] = data;
      const [workerId, , payload] = request ?? [];
      if (request) request[0] += this.#firstId;
      if (payload?._tag !== "InitialMessage") {
        if (payload) this.#tagById.set(request[0], payload._tag);
        return update.port.postMessage(data, [...ports]);
      }
      this.#initialResponse ??= new Promise((resolve) => {
        this.#onInitialResponse = resolve;
        payload.syncPayloadEncoded = update.initial.syncPayloadEncoded;
        update.port.postMessage(data, [...ports]);
      });
      void this.#initialResponse.then((response) =>
        this.#sendStartMessage([RESPONSE, [workerId, ...response]], workerPort),
      );
    };
    const previous = (probeResult as { payload?: { previous?: InitialMessage } } | undefined)?.payload?.previous;
    const { syncPayloadEncoded } = previous ?? update.initial;
    return { ...update, port, initial: { ...update.initial, syncPayloadEncoded } };
  }
}
