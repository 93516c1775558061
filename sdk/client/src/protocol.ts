// Building blocks for adapters such as @lineal/livestore. They may change with any version.
export { deriveController, sleep } from "./async.js";
export { advanceCursor, type Cursor, formatCursor, getStartCursor, parseCursor } from "./eventlog/cursor.js";
export { createRecord, type LogRecord } from "./eventlog/record.js";
export { createValidRecord } from "./eventlog/validate.js";
export { Endpoint } from "./transport/endpoint.js";
export { getBackoffMs } from "./transport/redial.js";
export { RemoteLog } from "./transport/remote-log.js";
