import { execFile } from "node:child_process";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";
import { expect, test } from "vitest";
import { createTemporaryPath, startOwnNode } from "./support/fixture.js";

test("the built SDK with its hooks and dependencies is at most 94 KB gzipped in a browser", async ({ annotate }) => {
  const { outputFiles } = await build({
    stdin: {
      contents: 'export * from "@lineal/client"; export * from "@lineal/client/react";',
      resolveDir: fileURLToPath(new URL(".", import.meta.url)),
    },
    bundle: true,
    minify: true,
    format: "esm",
    platform: "browser",
    external: ["react"],
    write: false,
  });
  const { length: size } = gzipSync(outputFiles.map((file) => file.text).join(""));
  await annotate(`${size} bytes`);
  expect(size).toBeLessThanOrEqual(94_000);
});

test("a server bundle commits although its bundler has replaced bufferutil with an empty module, as webpack does", async () => {
  const [{ url }, outfile] = [await startOwnNode(), createTemporaryPath("route.cjs")];
  await build({
    stdin: {
      contents: `
        import { memoryStorage, openStore } from "@lineal/client";
        openStore({ storeId: "store", storage: memoryStorage(), server: { urls: ["${url}"] } }).then(async (store) => {
          const receipt = await store.commit({ type: "note", data: crypto.randomUUID() + crypto.randomUUID() });
          const { kind } = await receipt.wait({ signal: AbortSignal.timeout(20_000) });
          console.log(kind, process.env.WS_NO_BUFFER_UTIL);
          await store.close();
        });`,
      resolveDir: fileURLToPath(new URL(".", import.meta.url)),
    },
    bundle: true,
    platform: "node",
    outfile,
    plugins: [
      {
        name: "empty-bufferutil",
        setup(builder) {
          builder.onResolve({ filter: /^bufferutil$/ }, ({ path }) => ({ path, namespace: "empty" }));
          builder.onLoad({ filter: /./, namespace: "empty" }, () => ({ contents: "" }));
        },
      },
    ],
  });
  expect((await promisify(execFile)(process.execPath, [outfile])).stdout).toBe("confirmed undefined\n");
});
