// Node.js 20 has no WebSocket. The import "#socket" selects this file there.
// biome-ignore assist/source/organizeImports: ws must load after the module that sets its option.
import { restoreEnvironment } from "./ws-environment.js";
import WebSocket from "ws";
import type { Socket } from "../api.js";

restoreEnvironment();

/** A closing handshake with an unreachable node would keep the process alive for 30 s. */
class NodeSocket extends WebSocket {
  override close(): void {
    this.terminate();
  }
}

export function createSocket(url: string, subprotocol: string): Socket {
  return new NodeSocket(url, subprotocol, { perMessageDeflate: false }) as Socket;
}
