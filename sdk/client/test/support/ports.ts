// Reserves TCP ports with UDP sockets of the same numbers, as internal/harness/ports explains.
import { randomInt } from "node:crypto";
import { createSocket, type Socket } from "node:dgram";
import { type EventEmitter, once } from "node:events";
import { createServer } from "node:net";

const [MIN_PORT, MAX_PORT] = [10_000, 32_000];

async function waitUntilBound(socket: EventEmitter): Promise<boolean> {
  try {
    await once(socket, "listening");
    return true;
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code === "EADDRINUSE") return false;
    throw error;
  }
}

export async function arePortsUnused(firstPort: number, portCount: number): Promise<boolean> {
  for (let port = firstPort; port < firstPort + portCount; port++) {
    const server = createServer().listen(port, "127.0.0.1");
    if (!(await waitUntilBound(server))) return false;
    await once(server.close(), "close");
  }
  return true;
}

/** Returns the first of portCount consecutive ports, which stay reserved until this process exits. */
export async function reservePorts(portCount: number): Promise<number> {
  for (;;) {
    const firstPort = randomInt(MIN_PORT, MAX_PORT - portCount);
    const sockets: Socket[] = Array.from({ length: portCount }, (_, index) =>
      createSocket("udp4")
        .bind(firstPort + index, "127.0.0.1")
        .unref(),
    );
    const areReserved = (await Promise.all(sockets.map(waitUntilBound))).every(Boolean);
    if (areReserved && (await arePortsUnused(firstPort, portCount))) return firstPort;
    for (const socket of sockets) socket.close();
  }
}
