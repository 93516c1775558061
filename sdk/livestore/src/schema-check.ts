// A rebase rolls events back by inverting SQLite's changesets. This file lists what they cannot invert exactly.
// See journal/livestore-exact-rebase.md.
import { LinealError } from "@lineal/client";
import { SystemTables } from "@livestore/common/schema";
import type { Leader } from "./local-log.js";
import { maskQuotedText } from "./sql-text.js";

const COLLATION_PROBLEM = "has a primary key with a collation; remove COLLATE";

/** Each condition is on `object`, a row of sqlite_master or sqlite_temp_master. */
const TABLE_RULES: readonly (readonly [condition: string, problem: string])[] = [
  ["object.is_temporary", "is temporary; create it without TEMPORARY"],
  ["object.rootpage = 0", "is a virtual table; use an ordinary table"],
  ["NOT EXISTS (SELECT 1 FROM pragma_table_info(object.name) WHERE pk)", "has no primary key; add one"],
  [
    // A changeset takes 1 and 1.0 for different keys.
    `EXISTS (SELECT 1 FROM pragma_table_info(object.name) AS field, pragma_table_list(object.name) AS list WHERE field.pk
     AND NOT (field.type LIKE '%INT%' OR field.type LIKE '%CHAR%' OR field.type = 'TEXT' OR field.type = 'BLOB' AND strict))`,
    "has a primary key that can hold a real; use text or integer",
  ],
  [
    // Any other primary key is the rowid, which cannot be NULL.
    `EXISTS (SELECT 1 FROM pragma_table_info(object.name) AS field, pragma_index_list(object.name)
     WHERE field.pk AND NOT field."notnull" AND origin = 'pk')`,
    "has a nullable primary key; declare it NOT NULL",
  ],
  [
    `EXISTS (SELECT 1 FROM pragma_index_list(object.name) AS list, pragma_index_xinfo(list.name)
     WHERE origin = 'pk' AND key AND upper(coll) != 'BINARY')`,
    COLLATION_PROBLEM,
  ],
  [
    "EXISTS (SELECT 1 FROM pragma_index_list(object.name) WHERE origin = 'u')",
    "has a UNIQUE constraint; use CREATE UNIQUE INDEX",
  ],
  [
    `EXISTS (SELECT 1 FROM pragma_foreign_key_list(object.name)
     WHERE on_update NOT IN ('NO ACTION', 'RESTRICT') OR on_delete NOT IN ('NO ACTION', 'RESTRICT'))`,
    "has a foreign key with an action; make that change in the materializers",
  ],
  [
    `EXISTS (SELECT 1 FROM pragma_foreign_key_list(object.name) AS link, pragma_table_info(link."table") AS field
     WHERE field.name = link."to" COLLATE NOCASE AND NOT field.pk)`,
    "has a foreign key to a unique index; refer to the primary key",
  ],
];

/** No pragma reports these. */
const KEYWORD_RULES: readonly (readonly [pattern: RegExp, problem: string])[] = [
  [/\bAUTOINCREMENT\b/i, "has an autoIncrement column; remove autoIncrement, and put IDs in the events"],
  [/\bPRIMARY\s+KEY\s*\([^)]*\bCOLLATE\b/i, COLLATION_PROBLEM],
  [/(?<!\bNOT\s+)\bDEFERRABLE\s+INITIALLY\s+DEFERRED\b/i, "has a deferred foreign key; make it immediate"],
  // Such a conflict also rolls back the savepoints of a rebase.
  [/\bON\s+CONFLICT\s+ROLLBACK\b/i, "has a constraint with ON CONFLICT ROLLBACK; remove that clause"],
];

const OBJECTS = `(SELECT *, FALSE AS is_temporary FROM sqlite_master UNION ALL SELECT *, TRUE FROM sqlite_temp_master)`;

/** Throws an error that names each table of the leader's state that a rebase cannot roll back exactly. */
export function checkSchema({ dbState, schema }: Leader): void {
  const cases = TABLE_RULES.map(([condition], index) => `WHEN ${condition} THEN ${index}`);
  const tables = dbState.select<{ name: string; sql: string; ruleIndex: number | null }>(
    `SELECT name, sql, CASE ${cases.join(" ")} END AS ruleIndex FROM ${OBJECTS} AS object
     WHERE type = 'table' AND name NOT GLOB 'sqlite_*' AND name != '${SystemTables.SESSION_CHANGESET_META_TABLE}'`,
  );
  const problems = tables.flatMap(({ name, sql, ruleIndex }) => {
    const keywords = maskQuotedText(sql);
    const rule = TABLE_RULES[ruleIndex ?? -1] ?? KEYWORD_RULES.find(([pattern]) => pattern.test(keywords));
    return rule ? [`table "${name}" ${rule[1]}`] : [];
  });
  const triggers = dbState.select<{ name: string; tableName: string }>(
    `SELECT name, tbl_name AS tableName FROM ${OBJECTS} WHERE type = 'trigger'`,
  );
  for (const { name, tableName } of triggers) {
    problems.push(`table "${tableName}" has the trigger "${name}"; move its statements into the materializers`);
  }
  if (schema.unknownEventHandling.strategy === "fail") {
    problems.push('unknownEventHandling "fail" stops at an event that failed in a rebase; use "callback"');
  }
  if (problems.length === 0) return;
  throw new LinealError(
    "invalid",
    `@lineal/livestore cannot rebase this schema exactly: ${problems.join(". ")}. Pending events are kept, and are ` +
      "pushed once the schema is corrected.",
  );
}
