// Building blocks for adapters such as @lineal/livestore. They may change with any version.
export { deriveController, Notifier, runCallback, sleep, throwIfAborted, yieldToEventLoop } from "./async.js";
export { hasCode, wrapError } from "./errors.js";
export {
  advanceCursor,
  type Cursor,
  checkCursor,
  formatCursor,
  getStartCursor,
  parseCursor,
} from "./eventlog/cursor.js";
export { createRecord, type LogRecord } from "./eventlog/record.js";
export { createValidRecord, MAX_PUSH_EVENT_COUNT, MAX_PUSH_SIZE } from "./eventlog/validate.js";
export { Endpoint } from "./transport/endpoint.js";
export { type Fetch, fetchWithoutDowngrade } from "./transport/fetch.js";
export { parseError } from "./transport/http.js";
export { getBackoffMs } from "./transport/redial.js";
export { RemoteLog } from "./transport/remote-log.js";
