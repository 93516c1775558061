// The parts of the SDK that need Node.js.
export { openSqliteFile, sqliteFileStorage } from "./storage/sqlite-file.js";
