// The part of a store that a reader follows, as spec/topics.md defines it; a port of Go's eventlog/subscription.go.
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { sha256 } from "@noble/hashes/sha2.js";
import { LinealError } from "../errors.js";
import { sortKeys } from "../syncstate/keys.js";
import type { Topics } from "../types.js";
import { encodeText } from "./bytes.js";
import { type Cursor, getHash, getStartCursor, hashBytes } from "./cursor.js";
import type { LogRecord } from "./record.js";
import type { Scope } from "./scope.js";
import { validateName } from "./validate.js";

const MAX_NAME_COUNT = 1024;
const MAX_PREFIX_COUNT = 64;
const MAX_SIZE = 64 << 10;

/** The form of a Subscription in a Hello and in a storage. */
export interface SubscriptionFields {
  readonly names: string[];
  readonly prefixes: string[];
  readonly authors: string[];
}

/** Is immutable. Wherever one is optional, undefined stands for the whole store. */
export class Subscription {
  /** Each list is sorted and has no duplicates. */
  readonly fields: SubscriptionFields;
  /** The names and prefixes, as the app sees them. */
  readonly topics: Topics;
  /** Is equal for equal topics. */
  readonly topicKey: string;
  readonly #names: ReadonlySet<string>;
  readonly #digest: Cursor;

  constructor({ names = [], prefixes = [], authors = [] }: Partial<SubscriptionFields>) {
    const sortList = (values: string[]) => sortKeys(new Set(values));
    this.fields = { names: sortList(names), prefixes: sortList(prefixes), authors: sortList(authors) };
    this.topics = Object.freeze([
      ...this.fields.names,
      ...this.fields.prefixes.map((prefix) => Object.freeze({ prefix })),
    ]);
    this.topicKey = JSON.stringify(this.topics);
    this.#names = new Set(names);
    const writer = new BinaryWriter();
    for (const values of Object.values(this.fields)) {
      writer.uint32(values.length);
      for (const value of values) writer.string(value);
    }
    this.#digest = hashBytes(writer.finish());
  }

  /** Returns the limit that the subscription exceeds, or "". */
  findExceededLimit(): string {
    const { names, prefixes, authors } = this.fields;
    if (names.length > MAX_NAME_COUNT) return `${names.length} names, maximum ${MAX_NAME_COUNT}`;
    if (prefixes.length > MAX_PREFIX_COUNT) return `${prefixes.length} prefixes, maximum ${MAX_PREFIX_COUNT}`;
    const size = encodeText([...names, ...prefixes, ...authors].join("")).length;
    return size > MAX_SIZE ? `${size} bytes, maximum ${MAX_SIZE}` : "";
  }

  followsName(name: string): boolean {
    return this.#names.has(name) || this.#followsPrefix(name);
  }

  #followsPrefix(text: string): boolean {
    return this.fields.prefixes.some((prefix) => text.startsWith(prefix));
  }

  selectsRecord({ conflictKeys, topics, clientId }: LogRecord): boolean {
    const isFollowed = (name: string) => this.followsName(name);
    return (
      !conflictKeys ||
      conflictKeys.some(isFollowed) ||
      topics.some(isFollowed) ||
      this.fields.authors.includes(clientId)
    );
  }

  /** Returns the reason for a refusal, or "" if every event that scope depends on is selected. */
  checkScope(scope: Scope): string {
    if (!scope) return "the conflict scope is the whole store, but the device follows only topics";
    const key = scope.find((candidate) => !this.followsName(candidate));
    return key === undefined ? "" : `conflict key ${JSON.stringify(key)} is not in the device's subscription`;
  }

  /** Returns the values of other that this subscription does not cover, if there are any. */
  findUncovered({ fields }: Subscription): Subscription | undefined {
    const names = fields.names.filter((name) => !this.followsName(name));
    const prefixes = fields.prefixes.filter((prefix) => !this.#followsPrefix(prefix));
    const authors = fields.authors.filter((author) => !this.fields.authors.includes(author));
    return names.length + prefixes.length + authors.length > 0
      ? new Subscription({ names, prefixes, authors })
      : undefined;
  }

  /** Converts cursor, which is masked for previous or not at all, into the one that is masked for this subscription. */
  rebindCursor(cursor: Cursor, previous: Subscription | undefined): Cursor {
    let { high, low } = cursor;
    if (previous) [high, low] = [high ^ previous.#digest.high, low ^ previous.#digest.low];
    else if (cursor.seq > 0) {
      const input = new DataView(new ArrayBuffer(16));
      input.setBigUint64(0, BigInt(cursor.seq));
      input.setBigUint64(8, getHash(cursor));
      const sum = new DataView(sha256(new Uint8Array(input.buffer)).slice().buffer);
      [high, low] = [sum.getUint32(0), sum.getUint32(4)];
    }
    return { seq: cursor.seq, high: (high ^ this.#digest.high) >>> 0, low: (low ^ this.#digest.low) >>> 0 };
  }
}

/** Returns the position before the first event for a reader with subscription. */
export function getFirstCursor(storeId: string, subscription: Subscription | undefined): Cursor {
  const cursor = getStartCursor(storeId);
  return subscription?.rebindCursor(cursor, undefined) ?? cursor;
}

/** Validates the topics of an app, and returns the subscription that also selects the events of authors. */
export function parseTopics(topics: Topics, authors: string[]): Subscription {
  if (!Array.isArray(topics)) throw new LinealError("invalid", `topics is a ${typeof topics}, expected an array`);
  const [names, prefixes]: [string[], string[]] = [[], []];
  for (const topic of topics) {
    const isPrefix = typeof topic === "object" && topic !== null;
    validateName(isPrefix ? "topic prefix" : "topic", isPrefix ? topic.prefix : topic);
    if (isPrefix) prefixes.push(topic.prefix);
    else names.push(topic);
  }
  const subscription = new Subscription({ names, prefixes, authors });
  const limit = subscription.findExceededLimit();
  if (limit) throw new LinealError("too_large", `topics has ${limit}`);
  return subscription;
}
