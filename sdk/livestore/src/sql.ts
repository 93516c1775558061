import type { PreparedBindValues } from "@livestore/common";

export function quoteIdentifier(name: string): string {
  return `"${name.replaceAll('"', '""')}"`;
}

/** Returns the values of a statement's `?` parameters. */
export function bindValues(...values: readonly unknown[]): PreparedBindValues {
  return values as unknown as PreparedBindValues;
}
