/** The codes of the errors that the SDK raises itself. A ServerError has the node's code. */
export type ErrorCode =
  /** A malformed event, option or cursor. */
  | "invalid"
  /** The runtime lacks a function that the SDK needs. */
  | "unsupported"
  /** An event exceeds a limit. */
  | "too_large"
  /** A cursor is not in the server's history. */
  | "history_mismatch"
  /** A commit's conflict scope is the whole store or has a key that the subscription does not follow. */
  | "not_subscribed"
  /** The store is closed. */
  | "closed"
  /** A read needs the server while the store is offline. */
  | "offline"
  /** The local storage failed. Close the store and open it again. */
  | "storage"
  /** Another store has the SQLite file open, or a tab of an earlier release the IndexedDB database. */
  | "locked"
  /** A tab with a newer reducerVersion or storage format has taken over. Reload the page. */
  | "newer_version"
  /** A commit would exceed maxPendingSize. */
  | "too_many_pending"
  /** The reducer failed on a confirmed event; see ReducerError. */
  | "reducer"
  /** onConfirmed or onOutcome threw or rejected. The store repeats the call. */
  | "callback"
  /** Data does not match its size or hash. */
  | "corrupt"
  /** A connection failed or timed out. */
  | "network"
  /** The token source failed, or a node rejected the token. */
  | "unauthenticated";

/** The base of all errors of the SDK. Test `code`, not `message`. */
export class LinealError extends Error {
  override name = "LinealError";

  constructor(
    readonly code: ErrorCode | (string & {}),
    message: string,
    options?: { cause?: unknown },
  ) {
    super(message, options);
  }
}

/** An error from a node. Its codes include `forbidden`, `store_deleted` and `history_mismatch`. */
export class ServerError extends LinealError {
  override name = "ServerError";
  readonly retryAfterMs: number;
  readonly redirectUrl: string;
  /** The HTTP status, or 0 for an error on the WebSocket. */
  readonly status: number;
  /** For `topic_forbidden` on the WebSocket: the subscribed names that the token does not permit. */
  readonly forbiddenTopics: readonly string[];

  constructor(fields: Pick<ServerError, "code" | "message"> & Partial<ServerError>) {
    super(fields.code, `server error ${fields.code}: ${fields.message}`);
    this.retryAfterMs = fields.retryAfterMs ?? 0;
    this.redirectUrl = fields.redirectUrl ?? "";
    this.status = fields.status ?? 0;
    this.forbiddenTopics = fields.forbiddenTopics ?? [];
  }
}

/** Names the confirmed event on which the reducer threw. */
export class ReducerError extends LinealError {
  override name = "ReducerError";

  constructor(
    readonly seq: number,
    cause: unknown,
  ) {
    super("reducer", `reduce event seq ${seq}: ${getMessage(cause)}`, { cause });
  }
}

export function getMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

export function hasCode(error: unknown, ...codes: LinealError["code"][]): boolean {
  return error instanceof LinealError && codes.includes(error.code);
}

/** Returns cause if it is a LinealError, and else a new one that names the operation. */
export function wrapError(code: ErrorCode, operation: string, cause: unknown): LinealError {
  return cause instanceof LinealError ? cause : new LinealError(code, `${operation}: ${getMessage(cause)}`, { cause });
}
