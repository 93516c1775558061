// LiveStore's shared worker refuses a leader whose syncPayload, such as a token, differs from the first leader's.
// See journal/k308-livestore-tab-with-another-token.md.

const RESPONSE = 1;
const [ERROR, DEFECT] = [2, 3];

interface InitialMessage {
  readonly syncPayloadEncoded?: unknown;
}

/** The request with which a tab connects its worker to the shared worker. */
export interface PortUpdate {
  readonly _tag: "UpdateMessagePort";
  readonly port: MessagePort;
  readonly initial: InitialMessage;
}

/** Returns a request that the shared worker checks like update. It starts no leader, because its port has no peer. */
export function createProbe(update: PortUpdate): PortUpdate {
  return { ...update, port: new MessageChannel().port1 };
}

/**
 * Relays the leader's port through the tab. If the probe was refused, the shared worker gets the payload that it
 * expects, and the leader its own.
 */
export function adaptPortUpdate(
  update: PortUpdate,
  probeResult: unknown,
  releaseSignal: AbortSignal | undefined,
  onStartFailure: ((cause: unknown) => void) | undefined,
): PortUpdate {
  const previous = (probeResult as { payload?: { previous?: InitialMessage } } | undefined)?.payload?.previous;
  const { port1: relayPort, port2: port } = new MessageChannel();
  let hasStarted = false;
  update.port.onmessage = ({ data, ports }) => {
    // The shared worker installs a leader at its first response, even after the update of the next one.
    if (!hasStarted && releaseSignal?.aborted) return;
    relayPort.postMessage(data, [...ports]);
    if (hasStarted || data[0] !== RESPONSE) return;
    hasStarted = true;
    const [, kind, cause] = data[1];
    if (kind === ERROR || kind === DEFECT) onStartFailure?.(cause);
  };
  relayPort.onmessage = ({ data, ports }) => {
    const request = data[1]?.[2];
    if (request?._tag === "InitialMessage") request.syncPayloadEncoded = update.initial.syncPayloadEncoded;
    update.port.postMessage(data, [...ports]);
  };
  const { syncPayloadEncoded } = previous ?? update.initial;
  return { ...update, port, initial: { ...update.initial, syncPayloadEncoded } };
}
