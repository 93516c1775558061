import { execFile } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:net";
import { promisify } from "node:util";
import { expect, test } from "vitest";
import { REPOSITORY_DIRECTORY } from "../../../sdk/client/test/support/server.js";

/** The client ports, the peer ports and the board's port, relative to PORT. */
const PORT_OFFSETS = [0, 1, 2, 50, 51, 52, 100];

async function areDemoPortsFree(basePort: number): Promise<boolean> {
  for (const offset of PORT_OFFSETS) {
    const server = createServer();
    try {
      await once(server.listen(basePort + offset, "127.0.0.1"), "listening");
    } catch {
      return false;
    }
    await once(server.close(), "close");
  }
  return true;
}

test("without a terminal, the demo prints the story, checks the board and stops its processes", async () => {
  // These ports are below the ephemeral range, so no outgoing connection takes one.
  let port: number;
  do port = randomInt(10_000, 20_000);
  while (!(await areDemoPortsFree(port)));

  const env = { ...process.env, PORT: String(port) };
  const { stdout } = await promisify(execFile)("scripts/demo.sh", { cwd: REPOSITORY_DIRECTORY, env });
  expect(stdout).toContain("It is dropped: job 42 is already claimed by Alice");
  expect(stdout).toContain(`The dispatch board was served at http://127.0.0.1:${port + 100}.`);
  expect(await areDemoPortsFree(port)).toBe(true);
});
