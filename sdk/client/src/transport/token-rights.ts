import { base64Decode } from "@bufbuild/protobuf/wire";
import { decodeText } from "../eventlog/bytes.js";
import type { LogRecord } from "../eventlog/record.js";

interface Rule {
  readonly right: string;
  readonly store?: string;
  readonly store_prefix?: string;
  readonly write_types?: string[];
  readonly write_type_prefixes?: string[];
  readonly topics?: string[];
  readonly topic_prefixes?: string[];
}

function matchesName(name: string, names: string[] = [], prefixes: string[] = []): boolean {
  return names.includes(name) || prefixes.some((prefix) => name.startsWith(prefix));
}

/** Returns a predicate that accepts every event, unless token is a JWT that limits those of storeId. Only a node verifies it. */
export function parseWriteRights(token: string, storeId: string): (record: LogRecord) => boolean {
  try {
    const allRules: Rule[] = JSON.parse(decodeText(base64Decode(token.split(".")[1] ?? ""))).lineal.rules;
    const rules = allRules.filter(
      ({ store, store_prefix: prefix }) =>
        store === storeId || (typeof prefix === "string" && storeId.startsWith(prefix)),
    );
    const writing = rules.filter((rule) => rule.write_types?.length || rule.write_type_prefixes?.length);
    const permitsTopic = (name: string) =>
      writing.some((rule) => rule.right !== "topics" || matchesName(name, rule.topics, rule.topic_prefixes));
    if (writing.length > 0 && rules.every(({ right }) => right === "read" || right === "topics"))
      return ({ type, conflictKeys, topics }) =>
        writing.some((rule) => matchesName(type, rule.write_types, rule.write_type_prefixes)) &&
        [...(conflictKeys ?? []), ...topics].every(permitsTopic);
  } catch {
    // The token is opaque or malformed.
  }
  return () => true;
}
