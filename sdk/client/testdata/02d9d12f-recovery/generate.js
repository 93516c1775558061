// This program wrote the files beside it. Its arguments are the directory sdk/client/dist of a built
// checkout of the commit, and the URLs of two empty nodes.
import { copyFileSync } from "node:fs";

const [distDirectory, oldUrl, newUrl] = process.argv.slice(2);
const sdk = { ...(await import(`${distDirectory}/index.js`)), ...(await import(`${distDirectory}/node.js`)) };
const openStore = (path, clientId, urls, start) =>
  sdk.openStore({ storeId: "legacy", clientId, storage: sdk.sqliteFileStorage(path), server: { urls }, start });
const createNote = (index, conflictKeys) => ({ type: "note", data: { index }, conflictKeys });

const office = await sdk.openStore({ storeId: "legacy", storage: sdk.memoryStorage(), server: { urls: [oldUrl] } });
await (await office.commit({ type: "ticket", data: { number: 1 } })).wait();
let old = await openStore("abandoned.db", "tablet", [oldUrl]);
await old.commitAll([createNote(1), { type: "ticket", data: { number: 2 } }]);
await old.waitUntilSynced();
await old.close();

old = await openStore("abandoned.db", "tablet", [newUrl]);
await old.waitUntilSynced().catch(() => {});
const recovering = await openStore("recovering.db", "tablet", [], old.getRecoverySnapshot());
await recovering.commit(createNote(2));
await old.commit(createNote(3));

const random = await openStore("random.db", undefined, []);
await random.commitAll([createNote(1, []), createNote(2, ["job"]), createNote(3)]);
await random.close();
copyFileSync("random.db", "replaced.db");
for (const store of [office, old, recovering, await openStore("replaced.db", "phone", [])]) await store.close();
