import { execFile } from "node:child_process";
import { readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { expect, onTestFinished, test } from "vitest";
import { createTemporaryDirectory, REPOSITORY_DIRECTORY, TestNode } from "../../client/test/support/server.js";
import { readServerNotes } from "./support/device.js";

test("the packed package, installed outside the checkout, compiles and runs the manual's example", async () => {
  const node = await TestNode.start();
  onTestFinished(() => node.destroy());
  const directory = createTemporaryDirectory();
  onTestFinished(() => rmSync(directory, { recursive: true, force: true }));
  // npm passes its settings to scripts, and those of this package must not reach the app.
  const env = Object.fromEntries(
    Object.entries(process.env).filter(([name]) => !/^npm_config_(local_)?prefix/.test(name)),
  );
  const run = async (program: string, ...parameters: string[]) =>
    (await promisify(execFile)(program, parameters, { cwd: directory, env })).stdout.trim();
  const getPath = (path: string) => join(REPOSITORY_DIRECTORY, path);

  // Other tests are reading dist, so it is not built again.
  const archiveNames = await run(
    "npm",
    "pack",
    "--silent",
    "--ignore-scripts",
    getPath("sdk/client"),
    getPath("sdk/livestore"),
  );
  writeFileSync(join(directory, "package.json"), '{"type": "module"}');
  // The app's LiveStore is linked, because installing its 100 packages again would take most of a minute.
  const archivePaths = archiveNames.split("\n").map((name) => `./${name}`);
  await run("npm", "install", "--prefer-offline", "--no-audit", "--legacy-peer-deps", ...archivePaths);
  symlinkSync(getPath("sdk/livestore/node_modules/@livestore"), join(directory, "node_modules/@livestore"));

  const [, example = ""] = /```ts\r?\n(.*?)```/s.exec(readFileSync(getPath("docs/livestore.md"), "utf8")) ?? [];
  writeFileSync(join(directory, "main.ts"), example.replace("http://127.0.0.1:7400", node.url));
  await run(
    getPath("node_modules/.bin/tsc"),
    "--strict",
    "--skipLibCheck",
    "--module",
    "nodenext",
    "--target",
    "es2022",
    "main.ts",
  );
  expect(await run(process.execPath, "main.js")).toContain("confirmed 1 Check the pump");
  expect(await readServerNotes("notes", [node.url])).toEqual(["Check the pump"]);

  // A second device commits before its delayed pull, so LiveStore rebases the commit.
  const delayedFetch =
    "fetch: (...request) => new Promise((resolve) => setTimeout(resolve, 500)).then(() => fetch(...request))";
  const waitForSync =
    "while ((await store._dev.syncStates()).leader.upstreamHead.global < 2) await new Promise((resolve) => setTimeout(resolve, 20));";
  const secondDevice = readFileSync(join(directory, "main.js"), "utf8")
    .replace("tablet-7", "tablet-8")
    .replace("Check the pump", "second")
    .replace("urls:", `${delayedFetch}, urls:`)
    .replace("await store.shutdownPromise", `${waitForSync} console.log(store.query(notes).length, "rows"); $&`);
  writeFileSync(join(directory, "second.js"), secondDevice);
  expect(await run(process.execPath, "second.js")).toContain("2 rows");
});
