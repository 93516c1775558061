import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { expect, test } from "vitest";
import { arePortsUnused, reservePorts } from "../../../sdk/client/test/support/ports.js";
import { REPOSITORY_DIRECTORY } from "../../../sdk/client/test/support/server.js";

/** The client ports, the peer ports and the board's port. */
const PORT_COUNT = 101;

test("without a terminal, the demo prints the story, checks the board and stops its processes", async () => {
  const port = await reservePorts(PORT_COUNT);
  const env = { ...process.env, PORT: String(port) };
  const { stdout } = await promisify(execFile)("scripts/demo.sh", { cwd: REPOSITORY_DIRECTORY, env });
  expect(stdout).toContain("It is dropped: job 42 is already claimed by Alice");
  expect(stdout).toContain(`The dispatch board was served at http://127.0.0.1:${port + 100}.`);
  expect(await arePortsUnused(port, PORT_COUNT)).toBe(true);
});
