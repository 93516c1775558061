import { fileURLToPath } from "node:url";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";
import { expect, test } from "vitest";

test("the built SDK with its hooks and dependencies is at most 73 KB gzipped in a browser", async ({ annotate }) => {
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
  expect(size).toBeLessThanOrEqual(73_000);
});
