// Real nodes from bin/lineal, which `make build` writes, and a TCP proxy for link faults.
import { type ChildProcess, execFile, execFileSync, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { reservePorts } from "./ports.js";

export const REPOSITORY_DIRECTORY = fileURLToPath(new URL("../../../../", import.meta.url));
export const LINEAL_PATH = join(REPOSITORY_DIRECTORY, "bin/lineal");
const START_TIMEOUT_MS = 60_000;

export function createStoreId(): string {
  return `store/${randomUUID()}`;
}

export function createTemporaryDirectory(): string {
  return mkdtempSync(join(tmpdir(), "lineal-client-"));
}

export async function listenOnLoopback(server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export async function findUnusedUrl(): Promise<string> {
  return `http://127.0.0.1:${await reservePorts(1)}`;
}

export class TestNode {
  directory = createTemporaryDirectory();
  #process: ChildProcess | undefined;

  private constructor(
    readonly url: string,
    readonly flags: string[],
  ) {}

  static async start(...flags: string[]): Promise<TestNode> {
    const node = new TestNode(await findUnusedUrl(), flags);
    await node.restart();
    return node;
  }

  /** Starts nodeCount nodes with flags, and initializes their cluster. */
  static async startCluster(nodeCount: number, ...flags: string[]): Promise<TestNode[]> {
    const findUrls = () => Promise.all(Array.from({ length: nodeCount }, findUnusedUrl));
    const peers = (await findUrls()).map((url, index) => `${index + 1}=${new URL(url).host}`).join(",");
    const urls = await findUrls();
    const nodes = urls.map((url, index) => new TestNode(url, [`--node-id=${index + 1}`, `--peers=${peers}`, ...flags]));
    try {
      await Promise.all([
        ...nodes.map((node) => node.restart()),
        promisify(execFile)(LINEAL_PATH, ["init", `--url=${urls.join(",")}`]),
      ]);
    } catch (error) {
      await Promise.all(nodes.map((node) => node.destroy()));
      throw error;
    }
    return nodes;
  }

  async restart(): Promise<void> {
    const flags = [
      "--listen",
      new URL(this.url).host,
      "--data-dir",
      this.directory,
      "--partition-count=4",
      "--client-event-rate=1000000",
      "--store-event-rate=1000000",
      "--log-level=error",
    ];
    const child = spawn(LINEAL_PATH, ["serve", ...flags, ...this.flags], { stdio: ["ignore", "ignore", "inherit"] });
    this.#process = child;
    await once(child, "spawn");
    const deadline = Date.now() + START_TIMEOUT_MS;
    while (!(await fetch(`${this.url}/readyz`).catch(() => undefined))?.ok) {
      if (child.exitCode !== null || Date.now() > deadline) throw new Error(`node ${this.url} did not become ready`);
      await sleep(20);
    }
  }

  async kill(): Promise<void> {
    const child = this.#process;
    this.#process = undefined;
    if (child?.kill("SIGKILL")) await once(child, "exit");
  }

  /** Kills the node and deletes its data. */
  async destroy(): Promise<void> {
    await this.kill();
    for (const suffix of ["", ".peers", ".peers.watermarks"]) {
      rmSync(this.directory + suffix, { recursive: true, force: true });
    }
  }

  /** Appends events of the client "seed" with the payloads that getDataJson returns. */
  async seed(
    storeId: string,
    eventCount: number,
    getDataJson = (index: number) => `{"index":${index}}`,
    type = "note",
  ): Promise<void> {
    for (let startIndex = 0; startIndex < eventCount; startIndex += 1000) {
      const events = Array.from(
        { length: Math.min(1000, eventCount - startIndex) },
        (_, offset) =>
          `{"id":"${randomUUID()}","type":"${type}","conflict_keys":[],"data":${getDataJson(startIndex + offset)}}`,
      );
      const response = await fetch(`${this.url}/v1/stores/${encodeURIComponent(storeId)}/events`, {
        method: "POST",
        headers: { "Content-Type": "application/json" },
        body: `{"client_id":"seed","base_seq":0,"events":[${events.join(",")}]}`,
      });
      const body = await response.text();
      if (!response.ok) throw new Error(`seed store ${storeId}: ${body}`);
    }
  }
}

export function mintToken(secret: string, ...flags: string[]): string {
  return execFileSync(LINEAL_PATH, ["token", `--jwt-secret=${secret}`, ...flags], { encoding: "utf8" }).trim();
}

/** Forwards TCP connections to a node, and can discard their bytes in either direction. */
export class LinkProxy {
  url = "";
  /** The node for new connections. */
  targetUrl = "";
  discardsUpstream = false;
  discardsDownstream = false;
  connectionCount = 0;
  discardedUpstreamSize = 0;
  readonly openSockets = new Set<Socket>();
  readonly #server = createServer();

  static async start(targetUrl: string): Promise<LinkProxy> {
    const proxy = new LinkProxy();
    proxy.#server.on("connection", (socket) => proxy.#forward(socket, new URL(proxy.targetUrl)));
    proxy.targetUrl = targetUrl;
    proxy.url = await listenOnLoopback(proxy.#server);
    return proxy;
  }

  #forward(device: Socket, target: URL): void {
    const node = connect(Number(target.port), target.hostname);
    this.connectionCount++;
    this.openSockets.add(device);
    device.on("data", (data) => {
      if (this.discardsUpstream) this.discardedUpstreamSize += data.length;
      else node.write(data);
    });
    node.on("data", (data) => this.discardsDownstream || device.write(data));
    const end = () => {
      this.openSockets.delete(device);
      device.destroy();
      node.destroy();
    };
    for (const socket of [device, node]) socket.setNoDelay().on("error", end).on("close", end);
  }

  /** Ends the open connections, which may have lost bytes, and forwards new ones. */
  heal(): void {
    for (const socket of this.openSockets) socket.destroy();
    this.discardsUpstream = this.discardsDownstream = false;
  }

  close(): void {
    this.heal();
    this.#server.close();
  }
}
