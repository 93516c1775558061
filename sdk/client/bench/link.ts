// A device's slow link, as TCP proxies that share one rate in each direction.
import { connect, createServer, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { listenOnLoopback } from "../test/support/server.js";

/** What one connection may have queued in the link. */
const MAX_QUEUE_MS = 50;

/** One direction of a link. */
class RateLimiter {
  totalSize = 0;
  #idleTime = 0;

  constructor(public megabitsPerSecond: number) {}

  /** Returns the time until size more bytes have passed. */
  reserveTime(size: number): number {
    const now = performance.now();
    this.totalSize += size;
    this.#idleTime = Math.max(this.#idleTime, now) + size / (125 * this.megabitsPerSecond);
    return this.#idleTime - now;
  }
}

export interface Outage {
  durationMs: number;
  /** Connections discard their bytes, and neither end is notified. Otherwise both see a reset. */
  isSilent: boolean;
}

export class SlowLink {
  readonly downstream: RateLimiter;
  readonly upstream = new RateLimiter(Number.POSITIVE_INFINITY);
  /** The time before a new connection forwards bytes. */
  handshakeMs = 0;
  /** The sockets that no outage has broken. */
  readonly #sockets = new Set<Socket>();
  #isDown = false;

  constructor(
    megabitsPerSecond: number,
    public roundTripMs: number,
  ) {
    this.downstream = new RateLimiter(megabitsPerSecond);
  }

  /** Returns the URL that reaches targetUrl over this link. */
  startProxy(targetUrl: string): Promise<string> {
    const { port, hostname } = new URL(targetUrl);
    const server = createServer(async (device) => {
      device.on("error", () => {});
      await sleep(this.handshakeMs);
      if (this.#isDown) return void device.destroy();
      const node = connect(Number(port), hostname);
      this.#sockets.add(device).add(node);
      void this.#forward(device, node, this.upstream);
      void this.#forward(node, device, this.downstream);
    });
    return listenOnLoopback(server.unref());
  }

  /** Breaks the open connections for ever, and refuses new ones for durationMs. */
  async runOutage({ durationMs, isSilent }: Outage): Promise<void> {
    this.#isDown = true;
    for (const socket of this.#sockets) isSilent ? socket.unref() : socket.destroy();
    this.#sockets.clear();
    await sleep(durationMs);
    this.#isDown = false;
  }

  async #forward(source: Socket, target: Socket, limiter: RateLimiter): Promise<void> {
    let delivered: Promise<unknown> = Promise.resolve();
    try {
      for await (const chunk of source.setNoDelay().on("error", () => {})) {
        if (!this.#sockets.has(target)) continue;
        const queueMs = limiter.reserveTime(chunk.length);
        const arrival = sleep(queueMs + this.roundTripMs / 2);
        delivered = Promise.all([delivered, arrival]).then(() => this.#sockets.has(target) && target.write(chunk));
        if (queueMs > MAX_QUEUE_MS) await sleep(queueMs - MAX_QUEUE_MS);
      }
    } catch {
      // A reset ends the connection as a close does.
    }
    await delivered;
    if (this.#sockets.delete(target)) target.destroy();
  }
}
