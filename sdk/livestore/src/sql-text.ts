const QUOTED_OR_COMMENT_PATTERN = /'[^']*'|"[^"]*"|`[^`]*`|\[[^\]]*\]|--.*|\/\*[\s\S]*?\*\//g;
const OR_ROLLBACK_PATTERN = /\b(?:INSERT|UPDATE)\s+OR\s+ROLLBACK\b/gi;

/** Replaces literals, quoted names and comments with spaces, so that the remaining text keeps its offsets. */
export function maskQuotedText(sql: string): string {
  return sql.replace(QUOTED_OR_COMMENT_PATTERN, (text) => " ".repeat(text.length));
}

/** Turns `OR ROLLBACK` into `OR ABORT`, which fails on the same conflicts but keeps the enclosing savepoints. */
export function replaceRollbackWithAbort(sql: string): string {
  let result = sql;
  for (const match of maskQuotedText(sql).matchAll(OR_ROLLBACK_PATTERN)) {
    const end = match.index + match[0].length;
    result = `${result.slice(0, end - "ROLLBACK".length)}ABORT   ${result.slice(end)}`;
  }
  return result;
}
