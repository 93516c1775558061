// See livestore-args.js.
import { setTimeout as sleep } from "node:timers/promises";
import { makeAdapter } from "@livestore/adapter-node";
import { createStorePromise, Events, makeSchema, Schema, State } from "@livestore/livestore";

const { providerUrl, url, offlineUrl, caseName } = JSON.parse(process.argv[2]);
const { makeLinealSync } = await import(providerUrl);
const [assignee, reading] = [Schema.NullOr(Schema.String), Schema.Struct({ pressure: Schema.Number })];
const [argsSchema, args] = {
  null: [assignee, null],
  string: [assignee, "ann"],
  nan: [reading, { pressure: Number.parseFloat("") }],
  finite: [reading, { pressure: Number.parseFloat("2.5") }],
}[caseName];

const rows = State.SQLite.table({ name: "rows", columns: { text: State.SQLite.text({ primaryKey: true }) } });
const events = { changed: Events.synced({ name: "changed", schema: argsSchema }), ended: Events.synced({ name: "ended", schema: Schema.Struct({}) }) };
const materializers = { changed: (value) => rows.insert({ text: JSON.stringify(value) }), ended: () => rows.insert({ text: "ended" }) };
const schema = makeSchema({ events, state: State.SQLite.makeState({ tables: { rows }, materializers }) });

function openStore(clientId, nodeUrl) {
  const sync = { backend: makeLinealSync({ urls: [nodeUrl], onError() {} }) };
  return createStorePromise({ schema, storeId: "crew", adapter: makeAdapter({ storage: { type: "fs", baseDirectory: clientId }, clientId, sync }) });
}

/** Returns the rows once they include the last event, or else what has happened to store. */
async function readFinalRows(store) {
  for (const deadline = Date.now() + 15_000; Date.now() < deadline; await sleep(50)) {
    try {
      const texts = store.query(rows.select()).map(({ text }) => text);
      if (texts.includes("ended")) return { texts: texts.filter((text) => text !== "ended") };
    } catch (error) {
      return { failure: String(error.cause ?? error.message).split("\n")[0] };
    }
  }
  return { failure: "the last event has not arrived" };
}

// A store that shuts down also rejects promises of its own.
process.on("unhandledRejection", () => {});
let author = await openStore("author", offlineUrl);
let isRefused = false;
try {
  author.commit(events.changed(args));
  await author.shutdownPromise();
} catch {
  isRefused = true;
}
author = await openStore("author", url);
author.commit(events.ended({}));
console.log(JSON.stringify({ kind: "result", isRefused, ...(await openStore("reader", url).then(readFinalRows)) }));
