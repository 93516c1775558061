import { LinealError, wrapError } from "../errors.js";
import type { NewEvent } from "../types.js";
import { encodeText } from "./bytes.js";
import { areValuesEqual, measureDepth } from "./json.js";
import { createRecord, type LogRecord } from "./record.js";
import type { Scope } from "./scope.js";

// The limits of docs/limits.md, the same on every interface.
export const MAX_DATA_SIZE = 1 << 20;
export const MAX_DATA_DEPTH = 64;
export const MAX_NAME_SIZE = 256;
export const MAX_KEY_COUNT = 64;
export const MAX_TOPIC_COUNT = 16;
export const MAX_PUSH_SIZE = 4 << 20;
export const MAX_PUSH_EVENT_COUNT = 1024;
export const MAX_GROUP_EVENT_COUNT = 256;
export const MAX_GROUP_SIZE = MAX_DATA_SIZE;

/** Checks an atomic commit of eventCount events whose records have size bytes. A single event has only its own limits. */
export function validateGroup(eventCount: number, size: number): void {
  if (eventCount > MAX_GROUP_EVENT_COUNT)
    throw new LinealError("too_large", `atomic commit has ${eventCount} events, maximum ${MAX_GROUP_EVENT_COUNT}`);
  if (eventCount > 1 && size > MAX_GROUP_SIZE)
    throw new LinealError("too_large", `atomic commit has ${size} bytes, maximum ${MAX_GROUP_SIZE}`);
}

/** Checks a store ID, client ID, event ID, type or conflict key. The error calls the value field. */
export function validateName(field: string, value: unknown): void {
  if (typeof value !== "string" || value === "") {
    throw new LinealError("invalid", `${field} is ${JSON.stringify(value)}, expected a non-empty string`);
  }
  checkSize(field, value, MAX_NAME_SIZE);
  if (/[\p{Cc}\p{Cs}]/u.test(value)) {
    throw new LinealError(
      "invalid",
      `${field} ${JSON.stringify(value)} contains a control character or a lone surrogate`,
    );
  }
}

function checkSize(field: string, text: string, maxSize: number): void {
  // A UTF-16 code unit takes at most 3 bytes.
  const size = text.length * 3 > maxSize ? encodeText(text).length : 0;
  if (size > maxSize) throw new LinealError("too_large", `${field} has ${size} bytes, maximum ${maxSize}`);
}

/** Returns the record of event, or throws if it is malformed or exceeds a limit. */
export function createValidRecord(clientId: string, id: string, event: NewEvent): LogRecord {
  const { type, conflictKeys = null, topics } = event;
  if (conflictKeys !== null) {
    if (!Array.isArray(conflictKeys))
      throw new LinealError("invalid", `conflictKeys is a ${typeof conflictKeys}, expected an array`);
    if (conflictKeys.length > MAX_KEY_COUNT) {
      throw new LinealError("too_large", `conflictKeys has ${conflictKeys.length} keys, maximum ${MAX_KEY_COUNT}`);
    }
    for (const key of conflictKeys) validateName("conflict key", key);
  }
  if (topics !== undefined && topics !== null) validateTopics(topics, conflictKeys);
  validateName("type", type);
  try {
    return createRecord({ clientId, id, type, conflictKeys, topics, dataJson: encodeData(event) });
  } catch (error) {
    throw wrapError("invalid", `data of event type "${type}" is not JSON`, error);
  }
}

function validateTopics(topics: readonly string[], scope: Scope): void {
  if (!Array.isArray(topics)) throw new LinealError("invalid", `topics is a ${typeof topics}, expected an array`);
  if (topics.length > MAX_TOPIC_COUNT)
    throw new LinealError("too_large", `topics has ${topics.length} names, maximum ${MAX_TOPIC_COUNT}`);
  if (topics.length > 0 && !scope)
    throw new LinealError(
      "invalid",
      "topics requires conflictKeys, which may be [], because every device receives a whole-store event",
    );
  for (const [index, topic] of topics.entries()) {
    validateName("topic", topic);
    if (topics.indexOf(topic) < index) throw new LinealError("invalid", `topics has ${JSON.stringify(topic)} twice`);
  }
}

function encodeData({ data, dataJson }: { type: string; data?: unknown; dataJson?: string }): string {
  const text: unknown = dataJson ?? JSON.stringify(data);
  if (typeof text !== "string") throw new TypeError(`its type is ${typeof (dataJson ?? data)}`);
  checkSize("data", text, MAX_DATA_SIZE);
  if (measureDepth(text) > MAX_DATA_DEPTH) {
    throw new LinealError("too_large", `data is nested deeper than ${MAX_DATA_DEPTH} levels`);
  }
  if (dataJson === undefined) return text;
  const parsed = JSON.parse(text);
  // A JSON document that embeds the payload could not preserve surrounding whitespace.
  if (text !== text.trim()) throw new LinealError("invalid", "dataJson starts or ends with whitespace");
  if (/\p{Cs}/u.test(text)) throw new LinealError("invalid", "dataJson contains a lone surrogate");
  if (data !== undefined && !areValuesEqual(data, parsed)) {
    throw new LinealError("invalid", "data and dataJson differ; give only one of them");
  }
  return text;
}

export function validatePositiveInteger(name: string, value: number): number {
  if (Number.isSafeInteger(value) && value > 0) return value;
  throw new LinealError("invalid", `${name} is the ${typeof value} ${value}, expected a positive integer`);
}
