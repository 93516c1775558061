// Polls a SQLite file. After "database is locked", its next connection stays open for 300 ms.
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";
import { parameters } from "../support/device.js";

const Database = createRequire(parameters.sdkUrl)("better-sqlite3");
for (let wasLocked = false; ; await sleep(1)) {
  const database = new Database(parameters.path, { timeout: 0 });
  try {
    database.pragma(`locking_mode = ${parameters.lockingMode}`);
    database.prepare("SELECT count(*) FROM pending").get();
    if (wasLocked) await sleep(300);
    wasLocked = false;
  } catch {
    wasLocked = true;
  }
  database.close();
}
