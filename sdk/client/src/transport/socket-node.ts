// Node.js 20 has no WebSocket. The import "#socket" selects this file there.
// biome-ignore assist/source/organizeImports: ws must load after the module that sets its option.
import { restoreEnvironment } from "./ws-environment.js";
import WebSocket from "ws";
import type { ClientRequest } from "node:http";
import type { TLSSocket } from "node:tls";
import type { Socket } from "../api.js";

restoreEnvironment();

/** The latest TLS session of each host, oldest first. Node.js does not check the host of a resumed session, so hosts share none. */
const sessions = new Map<string, Buffer>();
const MAX_SESSION_COUNT = 256;

function storeSession(host: string, session: Buffer): void {
  sessions.delete(host);
  sessions.set(host, session);
  if (sessions.size > MAX_SESSION_COUNT) sessions.delete(sessions.keys().next().value as string);
}

/** A closing handshake with an unreachable node would keep the process alive for 30 s. */
class NodeSocket extends WebSocket {
  override close(): void {
    this.terminate();
  }
}

export function createSocket(url: string, subprotocol: string): Socket {
  const { hostname } = new URL(url);
  const finishRequest = (request: ClientRequest): void => {
    request.once("socket", (socket) =>
      socket.on("session", (session: Buffer) => {
        if ((socket as TLSSocket).authorized) storeSession(hostname, session);
      }),
    );
    request.end();
  };
  const options = { perMessageDeflate: false, finishRequest, session: sessions.get(hostname) };
  return new NodeSocket(url, subprotocol, options) as Socket;
}
