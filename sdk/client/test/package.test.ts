import { execFile } from "node:child_process";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { dirname, join } from "node:path";
import { promisify } from "node:util";
import { expect, test } from "vitest";
import { createTemporaryPath, shareNode } from "./support/fixture.js";
import { REPOSITORY_DIRECTORY } from "./support/server.js";

const getNode = shareNode();

test("the packed package, installed outside the checkout, compiles and runs the README's example", async () => {
  const directory = createTemporaryPath("app");
  mkdirSync(directory);
  // npm passes its settings to scripts, and those of the workspace must not reach the app.
  const env = Object.fromEntries(
    Object.entries(process.env).filter(([name]) => !/^npm_config_(workspace|local_prefix)/.test(name)),
  );
  const run = async (program: string, ...parameters: string[]) =>
    (await promisify(execFile)(program, parameters, { cwd: directory, env })).stdout.trim();

  // Other tests are reading dist, so it is not built again.
  const archiveName = await run(
    "npm",
    "pack",
    "--silent",
    "--ignore-scripts",
    join(REPOSITORY_DIRECTORY, "sdk/client"),
  );
  writeFileSync(join(directory, "package.json"), '{"type": "module"}');
  await run("npm", "install", "--prefer-offline", `./${archiveName}`);
  // Compiling better-sqlite3 again would take minutes where no prebuilt binary is reachable.
  const sqliteDirectory = dirname(createRequire(import.meta.url).resolve("better-sqlite3/package.json"));
  symlinkSync(sqliteDirectory, join(directory, "node_modules/better-sqlite3"));

  const readme = readFileSync(join(REPOSITORY_DIRECTORY, "README.md"), "utf8");
  const [, example = ""] = /```ts\r?\n(.*?)```/s.exec(readme) ?? [];
  writeFileSync(join(directory, "main.ts"), example.replace("http://127.0.0.1:7400", getNode().url));
  await run(
    join(REPOSITORY_DIRECTORY, "node_modules/.bin/tsc"),
    "--strict",
    "--module",
    "nodenext",
    "--target",
    "es2022",
    "main.ts",
  );
  expect(await run(process.execPath, "main.js")).toBe("confirmed Alice");
  expect(await run(process.execPath, "main.js")).toBe("dropped already claimed by Alice");
});

test("a git URL, which installs the workspace's root, gives the same package", () => {
  const readManifest = (path: string) => JSON.parse(readFileSync(join(REPOSITORY_DIRECTORY, path), "utf8"));
  const [root, client] = [readManifest("package.json"), readManifest("sdk/client/package.json")];
  for (const field of ["dependencies", "optionalDependencies", "peerDependencies", "peerDependenciesMeta", "engines"]) {
    expect(root[field], field).toEqual(client[field]);
  }
  expect(JSON.stringify(root.exports).replaceAll("sdk/client/", "")).toBe(JSON.stringify(client.exports));
});
