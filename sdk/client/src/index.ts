// The TypeScript SDK of Lineal. docs/typescript-sdk.md is its manual.
export * from "./api.js";
export { type Cluster, createCluster, type StoreHead, type StoreListOptions, type StorePage } from "./cluster.js";
export { type ErrorCode, LinealError, ReducerError, ServerError } from "./errors.js";
export type { StorageBackend } from "./storage/database.js";
export { type IndexedDbOptions, indexedDbStorage } from "./storage/indexeddb.js";
export { memoryStorage } from "./storage/memory.js";
export { type SqliteDriver, type SqliteRow, sqliteStorage } from "./storage/sqlite.js";
export { openStore } from "./store/open.js";
export { createReader } from "./store/server-reader.js";
export type * from "./types.js";
