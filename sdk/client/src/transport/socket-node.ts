// Node.js 20 has no WebSocket. The import "#socket" selects this file there.
import WebSocket from "ws";
import type { Socket } from "../api.js";

/** A closing handshake with an unreachable node would keep the process alive for 30 s. */
class NodeSocket extends WebSocket {
  override close(): void {
    this.terminate();
  }
}

export function createSocket(url: string, subprotocol: string): Socket {
  return new NodeSocket(url, subprotocol, { perMessageDeflate: false }) as Socket;
}
