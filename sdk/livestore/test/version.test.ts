import { readFileSync } from "node:fs";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise } from "@livestore/livestore";
import { LogLevel } from "@livestore/utils/effect";
import { expect, test, vi } from "vitest";
import { guardAdapter, makeLinealSync } from "../src/index.js";
import { schema } from "./support/schema.js";

vi.hoisted(() => vi.stubGlobal("__LIVESTORE_VERSION_OVERRIDE__", "0.4.1"));

const storage = { type: "in-memory" } as const;

test.each([
  [
    "makeLinealSync",
    makeAdapter({
      storage,
      sync: {
        backend: makeLinealSync({ urls: ["http://unused.invalid"], fetch: () => Promise.reject(new Error("down")) }),
      },
    }),
  ],
  ["guardAdapter", guardAdapter(makeAdapter({ storage }))],
])("%s refuses a LiveStore other than the peer dependency", async (_, adapter) => {
  const { peerDependencies } = JSON.parse(readFileSync(new URL("../package.json", import.meta.url), "utf8"));
  const opening = createStorePromise({ schema, adapter, storeId: "notes", logLevel: LogLevel.None });
  await expect(opening.then((store) => store.shutdownPromise())).rejects.toThrow(
    `requires LiveStore ${peerDependencies["@livestore/common"]}, but @livestore/common is 0.4.1`,
  );
});
