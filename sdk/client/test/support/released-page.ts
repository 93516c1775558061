// The page of released-storage.test.ts.
import { deleteDB, openDB } from "idb";
import { indexedDbStorage } from "../../src/index.js";
import { commitAndSync, observeState } from "./observe.js";

const DATABASE_NAME = "released";

interface DatabaseDump {
  version: number;
  stores: (IDBObjectStoreParameters & { name: string; lastKey: number; keys: IDBValidKey[]; values: unknown[] })[];
}

async function restoreDatabase(dumpJson: string): Promise<void> {
  const dump: DatabaseDump = JSON.parse(dumpJson, (_, value) => (value?.bytes ? Uint8Array.from(value.bytes) : value));
  await deleteDB(DATABASE_NAME);
  const database = await openDB(DATABASE_NAME, dump.version, {
    upgrade(created) {
      for (const { name, lastKey, keys, values, ...parameters } of dump.stores) {
        const store = created.createObjectStore(name, parameters);
        if (lastKey > 0) {
          // An explicit key advances the key generator.
          store.add({ key: lastKey });
          store.delete(lastKey);
        }
        for (const [index, value] of values.entries()) store.add(value, parameters.keyPath ? undefined : keys[index]);
      }
    },
  });
  database.close();
}

const functions = {
  restoreDatabase,
  // As text, because not every browser's driver can transfer a lone surrogate.
  observeState: async (tokens: string[]) => JSON.stringify(await observeState(indexedDbStorage(DATABASE_NAME), tokens)),
  commitAndSync: (url: string) => commitAndSync(indexedDbStorage(DATABASE_NAME), url),
};

declare global {
  var released: typeof functions;
}
globalThis.released = functions;
