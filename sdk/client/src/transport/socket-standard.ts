import type { Socket } from "../api.js";

export function createSocket(url: string, subprotocol: string): Socket {
  return new WebSocket(url, subprotocol);
}
