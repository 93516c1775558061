import { base64Decode } from "@bufbuild/protobuf/wire";
import { decodeText } from "../eventlog/bytes.js";

interface Rule {
  readonly right: string;
  readonly store?: string;
  readonly store_prefix?: string;
  readonly write_types?: string[];
  readonly write_type_prefixes?: string[];
}

/** Returns a predicate that accepts every type, unless token is a JWT that limits those of storeId. Only a node verifies it. */
export function parseWritableTypes(token: string, storeId: string): (type: string) => boolean {
  try {
    const allRules: Rule[] = JSON.parse(decodeText(base64Decode(token.split(".")[1] ?? ""))).lineal.rules;
    const rules = allRules.filter(
      ({ store, store_prefix: prefix }) =>
        store === storeId || (typeof prefix === "string" && storeId.startsWith(prefix)),
    );
    const types = rules.flatMap((rule) => rule.write_types ?? []);
    const prefixes = rules.flatMap((rule) => rule.write_type_prefixes ?? []);
    if (types.length + prefixes.length > 0 && rules.every(({ right }) => right === "read"))
      return (type) => types.includes(type) || prefixes.some((prefix) => type.startsWith(prefix));
  } catch {
    // The token is opaque or malformed.
  }
  return () => true;
}
