// A session takes its state and its rollbacks from the leader, so both need the same event types and tables.
// See journal/k484-livestore-new-tab-joins-old-leader.md.
import { LinealError } from "@lineal/client";
import type { SqliteDb } from "@livestore/common";
import type { LiveStoreSchema } from "@livestore/common/schema";
import { hasFlag, readValue, writeValue } from "./state-flags.js";

export function recordAppVersion(snapshot: SqliteDb, schema: LiveStoreSchema): void {
  writeValue(snapshot, "definitions", JSON.stringify(listDefinitions(schema)));
}

/** Throws if snapshot comes from a leader of this provider whose definitions are not those of schema. */
export function checkAppVersion(snapshot: SqliteDb, schema: LiveStoreSchema): void {
  if (!hasFlag(snapshot, "channel")) return;
  const json = readValue(snapshot, "definitions");
  const difference = json ? findDifference(JSON.parse(json), listDefinitions(schema)) : "version of @lineal/livestore";
  if (!difference) return;
  throw new LinealError(
    "invalid",
    `@lineal/livestore: the leader runs another version of the app, which differs in the ${difference}; close the ` +
      "other tabs, and open the store again",
  );
}

/** LiveStore's hashes can differ between the threads of one version, as with a column's default of `new Date()`. */
function listDefinitions({ eventsDefsMap, state }: LiveStoreSchema): string[] {
  const columns = [...state.sqlite.tables].flatMap(([tableName, { sqliteDef }]) =>
    Object.keys(sqliteDef.columns).map((name) => `column "${tableName}.${name}"`),
  );
  return [...[...eventsDefsMap.keys()].map((name) => `event "${name}"`), ...columns];
}

function findDifference(first: readonly string[], second: readonly string[]): string | undefined {
  const [firstSet, secondSet] = [new Set(first), new Set(second)];
  return [...first, ...second].find((item) => firstSet.has(item) !== secondSet.has(item));
}
