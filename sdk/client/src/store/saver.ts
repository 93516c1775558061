import type { Timer } from "../async.js";
import { LinealError, wrapError } from "../errors.js";
import { type Database, DiskFullError, ignoreQuotaError, OwnershipLostError, QuotaError } from "../storage/database.js";
import { type LoadedRows, mergeCheckpoints, type SavedCheckpoint, SavedState } from "../storage/saved-state.js";
import type { Commit } from "../syncstate/pending.js";
import type { Topics } from "../types.js";
import { findNewerVersion } from "./newer-tabs.js";
import type { Replica } from "./replica.js";

/** How long changes accumulate before a checkpoint stores them. */
const CHECKPOINT_DELAY_MS = 200;
/** A catch-up changes the same keys again and again, and repeating it after a crash is cheap. */
const MIN_CATCH_UP_DELAY_MS = 1000;
const MAX_CATCH_UP_DELAY_MS = 10_000;
/** Between those delays, this rate keeps the checkpoints of a large view to about 5% of a catch-up. */
const CATCH_UP_CHECKPOINT_BYTES_PER_MS = 2000;
/** A browser frees the space of deleted rows some time after their transaction. */
const QUOTA_RETRY_DELAY_MS = 1000;
/** A full quota leaves this many bytes of own events, which fit into the reserve. */
const MIN_OWN_SIZE = 128 << 10;
/** quotaError ends once a commit of this many bytes would fit. */
const QUOTA_PROBE_SIZE = 60 << 10;

export interface SaverHost {
  isOwner(): boolean;
  /** Whether a node has confirmed the history in this term. Otherwise the own events may be the only copy, so none is discarded. */
  isHistoryConfirmed(): boolean;
  /** Receives the result of each transaction. With isReload, that is all rows. */
  onSaved(rows: LoadedRows, hasWritten: boolean, isReload: boolean): void;
  /** Must end the ownership at once. */
  onOwnershipLost(): void;
  /** Must stop sync at once. */
  onFailure(error: LinealError): void;
  /** Must publish the error. onFailure follows once the pending events are uploaded. */
  onDiskFull(): void;
  /** Must make the owner call requestSpace, because a commit of this tab has not fit. */
  onQuotaExceeded(): void;
  /** Must make the owner call checkSpace, because only it replaces a missing reserve. */
  onSpaceCheckFailed(): void;
}

/**
 * Runs a store's transactions, one at a time. The requests that arrive during one share the next.
 *
 * A checkpoint that exceeds the quota is deferred: sync goes on, the storage keeps its pending rows, and commits
 * fail. Losing a deferred checkpoint is the same as a crash before it.
 */
export class Saver {
  /** A failed write may or may not be on the disk, so every later transaction fails too. */
  error: LinealError | undefined;
  /** The bytes of the commits that are not yet in the replica. */
  unsavedSize = 0;
  /** Is set from a write that has exceeded the quota until commits fit again. */
  quotaError: QuotaError | undefined;
  #commits: Commit[] = [];
  #isCheckpointDue = false;
  #isReloadDue = false;
  #isClaimDue = false;
  /** Whether a tab with a newer reducer has opened the storage. */
  #isSuperseded = false;
  /** The version of the view at the open. A later one is the work of a newer tab, whether or not that has answered a claim. */
  readonly #initialViewVersion: number;
  #deferredCheckpoint: SavedCheckpoint | undefined;
  /** Whether the next transaction retries the deferred checkpoint. */
  #isRetryDue = false;
  /** The bytes of own events that the next stored checkpoint keeps. */
  #maxOwnSize = Infinity;
  #isClosed = false;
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
  ) {
    this.#initialViewVersion = replica.viewVersion;
    state.database.onStateChanged = () => this.refresh();
  }

  get hasDeferredCheckpoint(): boolean {
    return this.#deferredCheckpoint !== undefined;
  }

  /** Resolves once commits are durable and in the replica. */
  saveCommits(commits: readonly Commit[]): Promise<void> {
    for (const commit of commits) {
      this.#commits.push(commit);
      this.unsavedSize += commit.record.size;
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

  /** Follows the last term. The checkpoints of a later owner apply only to the stored state. */
  discardUnsavedChanges(): void {
    if (this.#deferredCheckpoint || this.replica.hasUnsavedChanges) this.reload();
  }

  /**
   * Stores this tab's reducer version, no later than its next commit. So a tab with an older version
   * stops before it can replay that commit.
   */
  claimVersion(): void {
    this.#isClaimDue = true;
    this.refresh();
  }

  /** Resolves once the replica has the request. */
  async saveTopics(topics: Topics | null): Promise<void> {
    let quotaError: unknown;
    const keepQuotaError = (error: unknown) => {
      ignoreQuotaError(error);
      quotaError = error;
    };
    await this.runExclusively(() => this.state.saveTopics(topics).catch(keepQuotaError));
    await this.refresh();
    if (this.error ?? quotaError) throw this.error ?? quotaError;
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

  /** Is like refresh, and stores the replica's unsaved changes. Without isRetry, they wait behind a deferred checkpoint. */
  saveCheckpoint(isRetry = false): Promise<void> {
    this.#isRetryDue ||= isRetry;
    clearTimeout(this.#checkpointTimer);
    this.#checkpointTimer = undefined;
    this.#isCheckpointDue = true;
    return this.refresh();
  }

  /** Runs task between two transactions, unless the storage has failed. It never rejects, and a full quota is no failure. */
  runExclusively(task: (database: Database) => Promise<unknown>): Promise<unknown> {
    this.#last = this.#last
      .then(() => this.error ?? task(this.state.database))
      .catch((cause) => cause instanceof QuotaError || cause instanceof OwnershipLostError || this.fail(cause));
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
    // A commit causes no retry: in Chromium a failed write takes space, so repeated commits would keep the quota full.
    const isRetryDue = this.#isRetryDue;
    this.#next = undefined;
    this.#isCheckpointDue = this.#isRetryDue = false;
    if (this.#isReloadDue) this.#deferredCheckpoint = undefined;
    if (!this.#deferredCheckpoint) {
      const checkpoint = isDue && !this.#isReloadDue ? this.#takeCheckpoint() : undefined;
      if (await this.#saveChanges(commits, checkpoint)) return;
      if (!checkpoint) return this.#refuseCommits(commits);
    } else if (!isRetryDue) return this.#refuseCommits(commits);
    // A checkpoint has not fit, or another tab has become the owner.
    if (this.#deferredCheckpoint && !this.#isReloadDue) await this.#saveChanges([], this.#takeCheckpoint());
    if (this.#isReloadDue) this.#deferredCheckpoint = undefined;
    if (this.#deferredCheckpoint || !(await this.#saveChanges(commits, undefined))) await this.#refuseCommits(commits);
  }

  #takeCheckpoint(): SavedCheckpoint | undefined {
    if (!this.host.isHistoryConfirmed()) this.#maxOwnSize = Infinity;
    const [deferred, ownSize] = [this.#deferredCheckpoint, this.#maxOwnSize];
    if (deferred || ownSize < Infinity) this.replica.markUnsaved();
    let checkpoint = this.replica.takeCheckpoint();
    if (checkpoint && ownSize < Infinity)
      checkpoint = { ...checkpoint, own: this.replica.own.createTrimmedCopy(ownSize) };
    return checkpoint && deferred ? mergeCheckpoints(deferred, checkpoint) : checkpoint;
  }

  /** Loads the rows of other tabs without a write, and then throws quotaError if there are commits. */
  async #refuseCommits(commits: readonly Commit[]): Promise<void> {
    for (const { record } of commits) this.unsavedSize -= record.size;
    const { quotaError } = this;
    await this.#saveChanges([], undefined, false);
    if (commits.length === 0) return;
    this.requestSpace();
    this.host.onQuotaExceeded();
    throw quotaError;
  }

  /** Returns false, and stores nothing, if the quota is full or another tab has become the owner. */
  async #saveChanges(commits: Commit[], checkpoint: SavedCheckpoint | undefined, mayClaim = true): Promise<boolean> {
    if (this.error) throw this.fail(this.error);
    const isReload = this.#isReloadDue;
    this.#isReloadDue = false;
    if (isReload) {
      this.state = new SavedState(this.state.database, this.replica.retainedSize);
      [this.#deferredCheckpoint, this.#maxOwnSize] = [undefined, Infinity];
    }
    const claimedVersion = this.#isClaimDue && mayClaim ? this.replica.reducerVersion : undefined;
    const insertion = checkpoint?.own.lastInsertion;
    let rows: LoadedRows;
    let newerVersion: number;
    try {
      const isOwner = this.host.isOwner() || this.#isSuperseded;
      rows = await this.state.runTransaction(commits, checkpoint, isOwner, claimedVersion);
      newerVersion = await findNewerVersion(this.state.database, rows.pending, this.replica.reducerVersion);
      const viewVersion = rows.view.at(-1)?.header?.reducerVersion ?? 0;
      if (viewVersion > this.#initialViewVersion) newerVersion = Math.max(viewVersion, newerVersion);
      newerVersion = Math.max(rows.claimedVersion ?? 0, newerVersion);
    } catch (cause) {
      if (cause instanceof QuotaError) {
        this.#recordQuotaError(cause);
        // The immediate retry may fit without them, and then no held event is discarded.
        if (checkpoint) this.replica.own.revertInsertions();
        this.#deferredCheckpoint = checkpoint;
        this.#isReloadDue ||= isReload || (checkpoint !== undefined && !this.host.isOwner());
      } else if (cause instanceof OwnershipLostError) {
        this.host.onOwnershipLost();
        this.#isReloadDue = true;
      } else {
        throw this.fail(cause);
      }
      return false;
    }
    for (const { record } of commits) this.unsavedSize -= record.size;
    if (checkpoint) {
      [this.#deferredCheckpoint, this.#maxOwnSize] = [undefined, Infinity];
      this.replica.forgetOutcomes(checkpoint.outcomes);
      this.replica.own.confirmInsertion(insertion);
      this.replica.own.discardThrough(checkpoint.own.discarded.lastSeq);
    }
    if (commits.length > 0) this.quotaError = undefined;
    if (claimedVersion) this.#isClaimDue = false;
    const hasWritten = Boolean(commits.length > 0 || checkpoint || claimedVersion);
    this.checkVersion(newerVersion);
    // A successor has pushed that commit during this tab's suspension, so the view would have it twice.
    const hasConfirmedRow = rows.pending.some(({ record }) => this.replica.isConfirmedUnread(record.id));
    // The term has begun during this read, and a successor has already ended it. Its machine must not get that view.
    const hasForeignCheckpoint = rows.view.length > 0 && this.host.isOwner();
    if ((hasConfirmedRow || hasForeignCheckpoint) && !isReload && !this.#isSuperseded) {
      if (this.host.isOwner()) this.host.onOwnershipLost();
      this.#isReloadDue = true;
      return this.#saveChanges([], undefined, false);
    }
    if (this.#isSuperseded) {
      // This tab's code would misread the newer view, so it keeps its own and adds only its own commits.
      const ids = new Set(commits.map(({ record }) => record.id));
      rows = { ...rows, view: [], pending: rows.pending.filter(({ record }) => ids.has(record.id)) };
      // The unsaved changes of a former owner are discarded.
      if (isReload) this.replica.takeCheckpoint();
    }
    this.host.onSaved(rows, hasWritten, isReload && !this.#isSuperseded);
    return true;
  }

  #recordQuotaError(error: QuotaError): void {
    this.quotaError ??= error;
    this.#scheduleRetry();
  }

  /** Ends quotaError if a commit of size bytes would fit, and else sets it. */
  checkSpace(size: number): Promise<unknown> {
    return this.runExclusively(async (database) => {
      if (this.#deferredCheckpoint || this.#isClosed) return;
      const previousError = this.quotaError;
      try {
        await database.checkSpace?.(size);
        if (size > 0) this.quotaError = undefined;
      } catch (error) {
        if (!(error instanceof QuotaError)) throw error;
        this.#recordQuotaError(error);
      }
      // The transaction publishes the status.
      if (this.quotaError !== previousError) this.refresh();
    });
  }

  /** Makes the owner free space for a commit that has not fit, even if its own writes do. */
  requestSpace(): void {
    this.#isSpaceRequested = true;
    this.#scheduleRetry();
  }

  #scheduleRetry(): void {
    if (!this.#isClosed) this.#quotaTimer ??= setTimeout(() => this.#retryAtQuota(), QUOTA_RETRY_DELAY_MS);
  }

  async #retryAtQuota(): Promise<void> {
    const needsSpace = this.#isSpaceRequested || this.#deferredCheckpoint;
    this.#isSpaceRequested = false;
    if (this.host.isOwner()) {
      // Uploads free space at no cost, so they come first.
      const mayDiscard = this.replica.pending.length === 0 && this.replica.own.size > MIN_OWN_SIZE;
      await (needsSpace && mayDiscard ? this.#discardOwnEvents() : this.saveCheckpoint(true));
    }
    await this.checkSpace(QUOTA_PROBE_SIZE);
    if (this.quotaError && !this.host.isOwner()) this.host.onSpaceCheckFailed();
    this.#quotaTimer = undefined;
    if ((this.quotaError || this.#isSpaceRequested) && !this.error) this.#scheduleRetry();
  }

  /** Reduces the events that are kept for a recovery. The replica keeps those whose pending rows are still stored. */
  async #discardOwnEvents(): Promise<void> {
    // Each failed attempt uses up some of the reserve.
    const divisor = this.#deferredCheckpoint ? 4 : 2;
    const maxSize = Math.max(Math.min(this.replica.own.size, this.#maxOwnSize) / divisor, MIN_OWN_SIZE);
    this.#maxOwnSize = maxSize;
    await this.saveCheckpoint(true);
    await this.runExclusively(async () => {
      if (!this.#deferredCheckpoint || this.#isReloadDue || !this.host.isHistoryConfirmed()) return;
      const { own } = this.replica;
      own.discardThrough(await this.state.deleteOwnRows(own.createTrimmedCopy(maxSize).discarded.lastSeq));
    });
  }

  /** Runs the last transaction, and throws the error of the storage if it has failed. */
  async close(): Promise<void> {
    this.#isClosed = true;
    clearTimeout(this.#quotaTimer);
    await this.refresh();
    await this.state.database.close();
    if (this.error) throw this.error;
  }

  /** Stops this store if claimedVersion, that of another tab, is newer. */
  checkVersion(claimedVersion: number): void {
    const { reducerVersion, config } = this.replica;
    if (claimedVersion <= reducerVersion) return;
    this.#isSuperseded = true;
    const message = `another tab has opened store "${config.storeId}" with reducerVersion ${claimedVersion}, this one has ${reducerVersion}; reload the page`;
    this.host.onFailure(new LinealError("newer_version", message));
  }

  fail(cause: unknown): LinealError {
    this.error ??= wrapError("storage", `local storage of store "${this.replica.config.storeId}" failed`, cause);
    // Uploads need no write: losing their checkpoints is the same as a crash before them.
    if (this.error.cause instanceof DiskFullError && this.replica.pendingCount > 0) this.host.onDiskFull();
    else this.host.onFailure(this.error);
    return this.error;
  }
}
