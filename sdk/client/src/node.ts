// The parts of the SDK that need Node.js.
export { runSnapshotWorker, type SnapshotWorkerOptions } from "./snapshot/worker.js";
export { openSqliteFile, sqliteFileStorage } from "./storage/sqlite-file.js";
