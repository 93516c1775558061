// A device's slow link, as TCP proxies that share one downstream rate.
import { connect, createServer, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { listenOnLoopback } from "../test/support/server.js";

/** What one connection may have queued in the link. */
const MAX_QUEUE_MS = 50;

export class SlowLink {
  downstreamSize = 0;
  #idleTime = 0;

  constructor(
    readonly megabitsPerSecond: number,
    readonly roundTripMs: number,
  ) {}

  /** Returns the URL that reaches targetUrl over this link. */
  startProxy(targetUrl: string): Promise<string> {
    const { port, hostname } = new URL(targetUrl);
    const server = createServer((device) => {
      const node = connect(Number(port), hostname);
      void this.#forward(device, node, () => 0);
      void this.#forward(node, device, (size) => this.#reserveDownstream(size));
    });
    return listenOnLoopback(server.unref());
  }

  /** Returns the time until size more bytes have passed. */
  #reserveDownstream(size: number): number {
    const now = performance.now();
    this.downstreamSize += size;
    this.#idleTime = Math.max(this.#idleTime, now) + size / (125 * this.megabitsPerSecond);
    return this.#idleTime - now;
  }

  async #forward(source: Socket, target: Socket, reserveTime: (size: number) => number): Promise<void> {
    let delivered: Promise<unknown> = Promise.resolve();
    try {
      for await (const chunk of source.setNoDelay().on("error", () => {})) {
        const queueMs = reserveTime(chunk.length);
        delivered = Promise.all([delivered, sleep(queueMs + this.roundTripMs / 2)]).then(() => target.write(chunk));
        if (queueMs > MAX_QUEUE_MS) await sleep(queueMs - MAX_QUEUE_MS);
      }
    } catch {
      // A reset ends the connection as a close does.
    }
    await delivered;
    target.destroy();
  }
}
