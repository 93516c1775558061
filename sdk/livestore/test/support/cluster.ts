// A three-node cluster from `lineal dev`. `make build` writes the binary.
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { reservePorts } from "../../../client/test/support/ports.js";
import { createTemporaryDirectory } from "../../../client/test/support/server.js";

/** The peer ports of three nodes end at --port plus 52. */
const PORT_COUNT = 53;
// Relative to the package directory, in which npm runs scripts.
const LINEAL_PATH = "../../bin/lineal";

export class DevCluster {
  private constructor(
    private readonly child: ChildProcess,
    private readonly directory: string,
    readonly nodes: readonly { url: string; pid: number }[],
  ) {}

  /** Runs the command after commandPrefix, such as taskset with its arguments. */
  static async start(commandPrefix: readonly string[] = []): Promise<DevCluster> {
    const directory = createTemporaryDirectory();
    const port = await reservePorts(PORT_COUNT);
    const command = [...commandPrefix, LINEAL_PATH, "dev", "--nodes=3", `--data-dir=${directory}`, `--port=${port}`];
    const child = spawn(command[0] as string, command.slice(1), { stdio: ["ignore", "ignore", "inherit"] });
    await once(child, "spawn");
    const descriptionPath = join(directory, "cluster.json");
    while (child.exitCode === null && child.signalCode === null) {
      if (existsSync(descriptionPath)) {
        return new DevCluster(child, directory, JSON.parse(readFileSync(descriptionPath, "utf8")).nodes);
      }
      await sleep(50);
    }
    rmSync(directory, { recursive: true, force: true });
    throw new Error(`lineal dev exited with ${child.exitCode ?? child.signalCode} before it was ready`);
  }

  get urls(): string[] {
    return this.nodes.map(({ url }) => url);
  }

  async killLeader(storeId: string): Promise<void> {
    const { stdout } = await promisify(execFile)(LINEAL_PATH, ["status", storeId, "--json", `--url=${this.urls}`]);
    const leader = this.nodes[JSON.parse(stdout).leader - 1];
    if (!leader) throw new Error(`store ${storeId} has no leader: ${stdout}`);
    process.kill(leader.pid, "SIGKILL");
  }

  async markEvent(storeId: string, seq: number): Promise<void> {
    await promisify(execFile)(LINEAL_PATH, ["admin", "mark-event", storeId, `${seq}`, "--yes", `--url=${this.urls}`]);
  }

  async destroy(): Promise<void> {
    if (this.child.kill("SIGTERM")) await once(this.child, "exit");
    rmSync(this.directory, { recursive: true, force: true });
  }
}
