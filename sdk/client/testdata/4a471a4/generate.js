// This test wrote the fixtures in this directory. To repeat that, copy this directory's scripts and
// test/support/observe.ts to a checkout of commit 4a471a4, run `make build sqlite-addon`, and then in sdk/client:
//
//   echo 'import "../testdata/4a471a4/generate.js";' > test/generate.test.ts && npx vitest run generate
//
// The same steps at commits 0ceb210, 02d9d12f and 2bc2600b, after a deletion of the fixtures there, wrote theirs.
//
// indexeddb.json holds the version, schema, rows and key generators of the database, so any browser can load it.
import { writeFileSync } from "node:fs";
import { test } from "vitest";
import { sqliteFileStorage } from "../../src/node.js";
import { launchChromium, servePage } from "../../test/support/browser.js";
import { createTemporaryPath, startOwnNode } from "../../test/support/fixture.js";
import { fillStorage } from "./device.js";

const DIRECTORY = "testdata/4a471a4";

test("SQLite", async () => {
  const state = await fillStorage(sqliteFileStorage(`${DIRECTORY}/sqlite.db`), (await startOwnNode()).url);
  writeFileSync(`${DIRECTORY}/sqlite-state.json`, JSON.stringify(state));
});

test("IndexedDB", async () => {
  const node = await startOwnNode("--allowed-origins=*");
  const site = await servePage(`${DIRECTORY}/device.js`);
  const browser = await launchChromium(createTemporaryPath("profile"));
  const page = await browser.newPage();
  await page.goto(site.url);
  const [state, dump] = await page.evaluate((url) => fillIndexedDb(url), node.url);
  writeFileSync(`${DIRECTORY}/indexeddb-state.json`, state);
  writeFileSync(`${DIRECTORY}/indexeddb.json`, dump);
  await browser.close();
  site.close();
});
