export * from "./api.js";
export { type ErrorCode, LinealError, ReducerError, ServerError } from "./errors.js";
export type * from "./types.js";
