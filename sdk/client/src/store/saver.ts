import type { Timer } from "../async.js";
import { LinealError, wrapError } from "../errors.js";
import { type Database, OwnershipLostError } from "../storage/database.js";
import { type LoadedRows, readStoredCursor, type SavedCheckpoint, SavedState } from "../storage/saved-state.js";
import type { Commit } from "../syncstate/pending.js";
import { findNewerVersion } from "./newer-tabs.js";
import type { Replica } from "./replica.js";
import { StoredReplica } from "./stored-replica.js";

/** How long changes accumulate before a checkpoint stores them. */
const CHECKPOINT_DELAY_MS = 200;
/** A catch-up changes the same keys again and again, and repeating it after a crash is cheap. */
const MIN_CATCH_UP_DELAY_MS = 1000;
const MAX_CATCH_UP_DELAY_MS = 10_000;
/** Between those delays, this rate keeps the checkpoints of a large view to about 5% of a catch-up. */
const CATCH_UP_CHECKPOINT_BYTES_PER_MS = 2000;
/** A browser frees the space of deleted rows some time after their transaction. */
const QUOTA_RETRY_DELAY_MS = 1000;

export interface SaverHost {
  isOwner(): boolean;
  /** Receives the result of each transaction. With isReload, that is all rows. */
  onSaved(rows: LoadedRows, hasWritten: boolean, isReload: boolean): void;
  /** Must end the ownership at once. */
  onOwnershipLost(): void;
  /** Must stop sync at once. */
  onFailure(error: LinealError): void;
  /** Must make the owner call requestSpace, because a commit of this tab has not fit. */
  onQuotaExceeded(): void;
}

/** Runs a store's transactions, one at a time. The requests that arrive during one share the next. */
export class Saver {
  /** A failed write may or may not be on the disk, so every later transaction fails too. */
  error: LinealError | undefined;
  /** The bytes of the commits that are not yet in the replica. */
  unsavedSize = 0;
  /** The storage's cursor at the call of keepDeferredState. */
  storedCursor: string | undefined;
  /** Is set from the first transaction whose rows replica ignores because of a newer tab. */
  storedReplica: StoredReplica | undefined;
  #commits: Commit[] = [];
  #isCheckpointDue = false;
  #isReloadDue = false;
  #isClaimDue = false;
  /** Whether a tab with a newer reducer has opened the storage. */
  #isSuperseded = false;
  /** Whether sync has stopped with checkpoints that have not fit. */
  #isAheadOfStorage = false;
  #checkpointTimer: Timer | undefined;
  #quotaTimer: Timer | undefined;
  /** Whether the quota has refused a commit, of any tab, since the last retry. */
  #isSpaceRequested = false;
  /** The transaction that has not started yet. */
  #next: Promise<void> | undefined;
  #last: Promise<unknown> = Promise.resolve();

  constructor(
    public state: SavedState,
    readonly replica: Replica,
    readonly host: SaverHost,
  ) {}

  /** Resolves once commits are durable and in the replica. */
  saveCommits(commits: readonly Commit[]): Promise<void> {
    for (const commit of commits) {
      this.#commits.push(commit);
      this.unsavedSize += commit.record.bytes.length;
    }
    return this.#requestTransaction();
  }

  /** Loads what other tabs have stored. It never rejects; the host learns of a failure. */
  refresh(): Promise<void> {
    return this.#requestTransaction().catch(() => {});
  }

  /** Is like refresh for a former owner, whose unsaved changes must not be stored. */
  reload(): Promise<void> {
    this.#isReloadDue = true;
    return this.refresh();
  }

  /**
   * Follows the last term. If its checkpoints have not fit, a reload would discard the only local record
   * of the uploaded events, which a recovery snapshot needs.
   */
  keepDeferredState(): void {
    if (!this.state.database.hasDeferredCheckpoint) return;
    this.#isAheadOfStorage = true;
    this.runExclusively(async (database) => {
      this.storedCursor = await readStoredCursor(database);
    });
  }

  /**
   * Stores this tab's reducer version, no later than its next commit. So a tab with an older version
   * stops before it can replay that commit.
   */
  claimVersion(): void {
    this.#isClaimDue = true;
    this.refresh();
  }

  scheduleCheckpoint(isCatchingUp: boolean): void {
    const meteredDelayMs = this.state.checkpointSize / CATCH_UP_CHECKPOINT_BYTES_PER_MS;
    const delayMs = isCatchingUp
      ? Math.min(Math.max(meteredDelayMs, MIN_CATCH_UP_DELAY_MS), MAX_CATCH_UP_DELAY_MS)
      : CHECKPOINT_DELAY_MS;
    this.#checkpointTimer ??= setTimeout(() => this.saveCheckpoint(), delayMs);
  }

  /** Starts the scheduled checkpoint, if there is one, without its delay. */
  expediteCheckpoint(): void {
    if (this.#checkpointTimer !== undefined) this.saveCheckpoint();
  }

  /** Is like refresh, and stores the replica's unsaved changes. */
  saveCheckpoint(): Promise<void> {
    clearTimeout(this.#checkpointTimer);
    this.#checkpointTimer = undefined;
    this.#isCheckpointDue = true;
    return this.refresh();
  }

  /** Runs task between two transactions, unless the storage has failed. It never rejects, and a full quota is no failure. */
  runExclusively(task: (database: Database) => Promise<unknown>): Promise<unknown> {
    const { database } = this.state;
    this.#last = this.#last
      .then(() => this.error ?? task(database))
      .catch((cause) => cause === database.quotaError || cause instanceof OwnershipLostError || this.fail(cause));
    return this.#last;
  }

  #requestTransaction(): Promise<void> {
    if (!this.#next) {
      this.#next = this.#last.then(() => this.#runTransaction());
      this.#last = this.#next.catch(() => {});
    }
    return this.#next;
  }

  async #runTransaction(): Promise<void> {
    const commits = this.#commits.splice(0);
    // After a reload, no node might be reachable to supply the unsaved events on which commits were made.
    const isDue = this.#isCheckpointDue || (commits.length > 0 && this.replica.hasUnsavedEvents && this.host.isOwner());
    const checkpoint = isDue && !this.#isReloadDue ? this.replica.takeCheckpoint() : undefined;
    this.#next = undefined;
    this.#isCheckpointDue = false;
    if (!(await this.#saveChanges(commits, checkpoint))) {
      this.host.onOwnershipLost();
      this.#isReloadDue = !this.#isAheadOfStorage;
      await this.#saveChanges(commits, undefined);
    }
  }

  /** Returns false, and stores nothing, if another tab has become the owner. */
  async #saveChanges(commits: Commit[], checkpoint: SavedCheckpoint | undefined): Promise<boolean> {
    if (this.error) throw this.error;
    const isReload = this.#isReloadDue;
    this.#isReloadDue = false;
    if (isReload) this.state = new SavedState(this.state.database, this.replica.retainedSize);
    const claimedVersion = this.#isClaimDue ? this.replica.reducerVersion : undefined;
    let rows: LoadedRows;
    let newerVersion: number;
    try {
      rows = await this.state.runTransaction(
        commits,
        checkpoint,
        this.host.isOwner() || this.#isSuperseded || this.#isAheadOfStorage,
        claimedVersion,
      );
      newerVersion = await findNewerVersion(this.state.database, rows.pending, this.replica.reducerVersion);
      newerVersion = Math.max(rows.claimedVersion ?? 0, newerVersion);
      // The app may take a recovery snapshot as soon as it learns of the newer version.
      if (this.#isSuperseded || newerVersion > this.replica.reducerVersion) {
        const storedReplica = this.storedReplica ?? new StoredReplica(this.state.database, this.replica);
        await storedReplica.readRows();
        this.storedReplica = storedReplica;
      }
    } catch (cause) {
      if (cause instanceof OwnershipLostError) return false;
      this.fail(cause);
      throw this.error;
    }
    for (const { record } of commits) this.unsavedSize -= record.bytes.length;
    if (checkpoint) this.replica.forgetOutcomes(checkpoint.outcomes);
    const { quotaError } = this.state.database;
    const hasClaimed = claimedVersion && !quotaError;
    if (hasClaimed) this.#isClaimDue = false;
    const hasWritten = Boolean(commits.length > 0 || checkpoint || hasClaimed);
    this.checkVersion(newerVersion);
    if (this.#isSuperseded) {
      // This tab's code would misread the newer view, so it keeps its own and adds only its own commits.
      rows = { ...rows, view: [], pending: quotaError ? [] : rows.pending.slice(rows.pending.length - commits.length) };
      // The unsaved changes of a former owner are discarded.
      if (isReload) this.replica.takeCheckpoint();
    }
    this.host.onSaved(rows, hasWritten, isReload && !this.#isSuperseded);
    if (!quotaError) return true;
    this.#scheduleRetry();
    if (commits.length === 0) return true;
    this.requestSpace();
    this.host.onQuotaExceeded();
    throw quotaError;
  }

  /** Makes the owner free space for a commit that has not fit, even if its own writes do. */
  requestSpace(): void {
    this.#isSpaceRequested = true;
    this.#scheduleRetry();
  }

  #scheduleRetry(): void {
    this.#quotaTimer ??= setTimeout(() => this.#retryAtQuota(), QUOTA_RETRY_DELAY_MS);
  }

  /** If the uploads have not freed enough space, the copies that are kept for a recovery give way. */
  async #retryAtQuota(): Promise<void> {
    const isUploaded = this.replica.pending.length === 0;
    const isSpaceRequested = this.#isSpaceRequested;
    [this.#quotaTimer, this.#isSpaceRequested] = [undefined, false];
    if (!this.host.isOwner()) return;
    await this.saveCheckpoint();
    const needsSpace = isSpaceRequested || this.state.database.hasDeferredCheckpoint;
    if (!isUploaded || !this.host.isOwner() || !needsSpace || this.replica.own.size === 0) return;
    this.replica.own.halveSize();
    this.replica.markUnsaved();
    await this.saveCheckpoint();
  }

  /** Stops this store if claimedVersion, that of another tab, is newer. */
  checkVersion(claimedVersion: number): void {
    const { reducerVersion, config } = this.replica;
    if (claimedVersion <= reducerVersion) return;
    this.#isSuperseded = true;
    const message = `another tab has opened store "${config.storeId}" with reducerVersion ${claimedVersion}, this one has ${reducerVersion}; reload the page`;
    this.host.onFailure(new LinealError("newer_version", message));
  }

  fail(cause: unknown): void {
    this.error ??= wrapError("storage", `local storage of store "${this.replica.config.storeId}" failed`, cause);
    this.host.onFailure(this.error);
  }
}
