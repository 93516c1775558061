// The local log and the server store args as JSON, but the author's materializer gets the original.
// See journal/k486-livestore-nan-stops-all-devices.md.
import { LinealError } from "@lineal/client";
import { replaceSessionIdSymbol } from "@livestore/common";
import type { LiveStoreSchema } from "@livestore/common/schema";
import { Effect, Either, Schema } from "@livestore/utils/effect";
import type { LocalEvent } from "./handshake.js";

type Commit = Pick<LocalEvent, "name" | "args">;

/** The members of a Store that guardCommits uses. */
export interface CommitInternals {
  readonly schema: LiveStoreSchema;
  readonly sessionId: string;
  getCommitArgs(...parameters: unknown[]): { readonly events: readonly Commit[] };
}

/** The member of a Store's sync processor that guardCommits uses. */
export interface EventEncoder {
  encodeEvents(events: readonly Commit[]): Effect.Effect<readonly Commit[]>;
}

/**
 * Makes `store.commit` throw as checkJsonArgs does, before it has any effect, and makes the session materialize the args
 * that other devices get, which have no undefined properties. The check cannot be part of encodeEvents, whose failure
 * shuts the store down.
 */
export function guardCommits(store: CommitInternals, encoder: EventEncoder): void {
  const { getCommitArgs, schema } = store;
  store.getCommitArgs = (...parameters) => {
    const result = getCommitArgs(...parameters);
    for (const { name, args } of result.events) {
      replaceSessionIdSymbol(args, store.sessionId);
      const definition = schema.eventsDefsMap.get(name);
      const encoded = definition && Schema.encodeUnknownEither(definition.schema)(args);
      if (encoded && Either.isRight(encoded)) checkJsonArgs(schema, { name, args: encoded.right });
    }
    return result;
  };
  const { encodeEvents } = encoder;
  const normalizeArgs = (events: readonly { args: unknown }[]) => {
    for (const event of events) if (event.args !== undefined) event.args = JSON.parse(JSON.stringify(event.args));
  };
  encoder.encodeEvents = (events) => Effect.tap(encodeEvents(events), normalizeArgs);
}

/** Throws if JSON changes the encoded args, other than by omitting a property that is undefined. */
function checkJsonArgs(schema: LiveStoreSchema, { name, args }: Commit): void {
  const refuse = (problem: string): never => {
    throw new LinealError("invalid", `@lineal/livestore cannot store the args of event "${name}" as JSON: ${problem}`);
  };
  const definition = schema.eventsDefsMap.get(name);
  // The local log stores undefined as {}.
  if (args === undefined && definition && !hasVoidArgs(definition)) {
    refuse("they are undefined; use Schema.Void or null");
  }
  JSON.stringify(args, function (this: Record<string, unknown>, key: string, converted: unknown) {
    const value = this[key];
    const isOmitted = value === undefined && !Array.isArray(this);
    if (isOmitted || (value === converted && isJsonType(value))) return converted;
    const description = typeof value === "number" ? value : Object.prototype.toString.call(value);
    return refuse(`they have ${description} at key "${key}"; use a value or a schema that encodes to JSON`);
  });
}

export function hasVoidArgs(definition: { readonly schema: Schema.Schema.Any }): boolean {
  return Schema.encodedSchema(definition.schema).ast._tag === "VoidKeyword";
}

function isJsonType(value: unknown): boolean {
  if (typeof value !== "object")
    return typeof value === "string" || typeof value === "boolean" || Number.isFinite(value);
  return value === null || Array.isArray(value) || Object.prototype.toString.call(value) === "[object Object]";
}
