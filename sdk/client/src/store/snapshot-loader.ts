import { deriveController, throwIfAborted } from "../async.js";
import { LinealError } from "../errors.js";
import { type Cursor, parseCursor } from "../eventlog/cursor.js";
import type { LogRecord } from "../eventlog/record.js";
import { computePartId, decodePart, type Entry, splitView } from "../snapshot/part.js";
import { assembleView, type Manifest, type PartInfo, type RemoteSnapshots, sumPartSizes } from "../snapshot/remote.js";
import { SnapshotTail } from "../snapshot/tail.js";
import type { DownloadRows } from "../storage/download-rows.js";
import type { EventRange } from "../syncstate/recovery.js";
import type { StoredView } from "../syncstate/stored-view.js";
import type { Rebuilder } from "./rebuilder.js";
import type { Replica } from "./replica.js";
import { DEFAULT_RETAINED_SIZE } from "./retained.js";

export const DEFAULT_MIN_SNAPSHOT_BACKLOG = 10_000;
const CHECK_INTERVAL_MS = 60_000;
/** Follows two unusable snapshots. A download that outlasts the retention of parts would restart for ever. */
const FAILURE_INTERVAL_MS = 3_600_000;
/** What the requests and the new connection of a switch cost, in bytes. */
const SWITCH_COST = 64 << 10;
/** Hashing and storing a view whose snapshot exceeds the permitted download by this factor takes longer than reading the backlog. */
const MAX_SIZE_RATIO = 16;

/**
 * Replaces a long backlog with a snapshot of the view, if that is cheaper; see docs/snapshots.md. It belongs to
 * one term of the owner. The choice and the download run beside a connection, and the installation between two.
 */
export class SnapshotLoader {
  /** The share of the parts' bytes that the running download has. */
  progress: number | undefined;
  /** The snapshot that is chosen or partly downloaded. */
  #manifest: Manifest | undefined;
  /** Whether the download replaces the catch-up. */
  #isChosen = false;
  /** The parts of the device's view, and those that were downloaded. */
  readonly #entriesById = new Map<string, readonly Entry[]>();
  /** The parts that an earlier term downloaded. */
  #storedDataById: Map<string, Uint8Array> | undefined;
  #tail: SnapshotTail | undefined;
  #hasHashedView = false;
  #rejectedCursor: string | undefined;
  #nextCheckTime = 0;
  /** The choice or the download that runs beside a connection. */
  #task: Promise<unknown> | undefined;
  /** A complete download. records are the pending events that only its view includes, and own counts all of this client's. */
  #downloaded:
    | { cursor: Cursor; view: StoredView; records: LogRecord[]; own: EventRange; tail: SnapshotTail }
    | undefined;

  constructor(
    readonly replica: Replica,
    readonly rebuilder: Rebuilder,
    readonly remote: RemoteSnapshots,
    readonly rows: DownloadRows,
    readonly minBacklog: number,
  ) {}

  /** The position from which the current reducer would read the log. */
  get #reducedSeq(): number {
    const { machine, rebuild, isViewOutdated } = this.replica;
    return (isViewOutdated ? (rebuild ?? this.rebuilder.start) : machine).cursor.seq;
  }

  get #isEnabled(): boolean {
    return this.minBacklog < Infinity && this.replica.machine.canSkipEvents;
  }

  /** Reports whether the backlog is worth a request now, and if so starts the next interval. */
  #claimCheck(): boolean {
    const { machine, retained, retainedSize, isViewOutdated } = this.replica;
    // With a raised retainedSize, the choice measures the retained events.
    if (retainedSize > DEFAULT_RETAINED_SIZE && retained.size === 0 && !isViewOutdated) return false;
    const backlog = machine.headSeq - this.#reducedSeq;
    if (backlog < this.minBacklog || !this.#isEnabled || performance.now() < this.#nextCheckTime) return false;
    this.#nextCheckTime = performance.now() + CHECK_INTERVAL_MS;
    return true;
  }

  /** Runs after each batch of a connection or a rebuild. onChosen must call download, or end the rebuild so that load runs. */
  checkBacklog(signal: AbortSignal, onChosen: () => void): void {
    if (this.#task || this.#downloaded) return;
    if (this.replica.machine.isLive) {
      this.#nextCheckTime = 0;
      if (this.#manifest) this.#discardDownload();
    } else if (this.#isChosen) onChosen();
    else if (this.#claimCheck()) {
      this.#task = this.#chooseSnapshot(signal).then(() => {
        this.#task = undefined;
        if (this.#isChosen) onChosen();
      });
    }
  }

  /** Reports whether a node has answered, and never rejects. Without an answer, the device reads the log. */
  async #chooseSnapshot(signal: AbortSignal): Promise<boolean> {
    try {
      if (!this.#manifest || !(await this.#isCheaperThanLog(this.#manifest, signal))) {
        const latest = await this.remote.readManifest(this.replica.reducerVersion, signal);
        if (!latest || latest.cursor === this.#rejectedCursor || !(await this.#isCheaperThanLog(latest, signal))) {
          this.#discardDownload();
          return true;
        }
        this.#manifest = latest;
        void this.rows.saveManifest(latest);
      }
      this.#isChosen = true;
      return true;
    } catch (error) {
      if (signal.aborted) this.#nextCheckTime = 0;
      if (!this.#manifest) this.#discardDownload();
      return this.remote.isPermanent(error);
    }
  }

  async #isCheaperThanLog({ cursor, event_size, parts }: Manifest, signal: AbortSignal): Promise<boolean> {
    const { seq } = parseCursor(cursor);
    const { machine, retained, retainedSize } = this.replica;
    // event_size is compressed, and retainedSize is not.
    const plainSize = (seq - this.#reducedSeq) * Math.max(event_size, retained.meanSize);
    // A raised retainedSize may need about all the events that the snapshot would skip.
    if (seq > machine.cursor.seq && plainSize + DEFAULT_RETAINED_SIZE <= retainedSize) return false;
    const getMaxSize = () => (seq - this.#reducedSeq) * event_size - SWITCH_COST;
    const isMissing = ({ id }: PartInfo) => !this.#entriesById.has(id) && !this.#storedDataById?.has(id);
    const isCheaper = () => sumPartSizes(parts.filter(isMissing)) < getMaxSize();
    if (!isCheaper() && sumPartSizes(parts) < MAX_SIZE_RATIO * getMaxSize()) await this.#hashView(signal);
    return isCheaper();
  }

  async #hashView(signal: AbortSignal): Promise<void> {
    if (this.#hasHashedView) return;
    try {
      for (const { bytes, entries } of splitView(new Map(this.replica.viewValues))) {
        if (signal.aborted) break;
        this.#entriesById.set(await computePartId(bytes), entries);
      }
    } catch {
      // The view has an entry that no part can hold, so the remaining parts are downloaded.
    }
    throwIfAborted(signal);
    this.#hasHashedView = true;
  }

  #discardDownload(): void {
    this.#manifest = this.#tail = this.#downloaded = this.progress = undefined;
    this.#isChosen = this.#hasHashedView = false;
    this.#entriesById.clear();
    this.#storedDataById?.clear();
    void this.rows.deleteRows();
  }

  async #restoreDownload(): Promise<void> {
    const { manifest, dataById } = await this.rows.load();
    [this.#manifest, this.#storedDataById, this.#isChosen] = [manifest, dataById, true];
    if (manifest?.reducer_version !== this.replica.reducerVersion || !this.#isEnabled) this.#discardDownload();
  }

  /**
   * Installs a complete download. A rebuild has no connection, so its download runs here too. The machine must
   * be disconnected, and onProgress must flush it. After an error, the next call resumes.
   */
  async load(signal: AbortSignal, onProgress: (isDownload: boolean) => void): Promise<void> {
    const { replica } = this;
    await this.#task;
    if (!this.#storedDataById) await this.#restoreDownload();
    // A snapshot has the whole store.
    if (replica.requested || replica.machine.held) return void (this.#manifest && this.#discardDownload());
    if (replica.isViewOutdated) {
      // If the network returns in time for the rebuild, its first batch repeats the check.
      if (!this.#isChosen && this.#claimCheck() && !(await this.#chooseSnapshot(signal))) this.#nextCheckTime = 0;
      await this.#downloadChosen(signal, onProgress);
    }
    if (!this.#downloaded) return;
    const { cursor, view, records, own, tail } = this.#downloaded;
    // On a link slower than the log, one download after another would leave no time to answer conflicts.
    this.#nextCheckTime = performance.now() + CHECK_INTERVAL_MS;
    // This frees the quota for the checkpoint.
    this.#discardDownload();
    const isAhead = cursor.seq > replica.machine.cursor.seq;
    if (isAhead) replica.installSnapshot(cursor, view, records, tail);
    else if (replica.isViewOutdated) replica.startRebuild(cursor, view);
    onProgress(false);
    // The flush has added records to the own log, and the checkpoint follows in a later task.
    if (isAhead) replica.own.recordCount(own);
  }

  /** Downloads the chosen snapshot beside the connection to url. It never rejects: the next connection resumes. */
  async download(url: string, signal: AbortSignal, onProgress: () => void): Promise<void> {
    this.remote.preferUrl(url);
    this.#task = this.#downloadChosen(signal, onProgress).catch(() => {});
    await this.#task;
    this.#task = undefined;
    // Another connection may have replaced this one without a call of load.
    if (signal.aborted) this.#downloaded = this.progress = undefined;
  }

  async #downloadChosen(signal: AbortSignal, onProgress: (isDownload: boolean) => void): Promise<void> {
    for (let attemptCount = 1; this.#isChosen && this.#manifest && !this.#downloaded; attemptCount++) {
      const manifest = this.#manifest;
      let hasDownloaded = false;
      try {
        await this.#downloadSnapshot(manifest, signal, (isDownload) => {
          hasDownloaded ||= isDownload;
          onProgress(isDownload);
        });
      } catch (error) {
        throwIfAborted(signal);
        const isPermanent = this.remote.isPermanent(error);
        if (hasDownloaded && !isPermanent) throw error;
        // A connection may work although these requests do not. Its checkBacklog resumes the download.
        this.#isChosen = false;
        if (!isPermanent) return;
        [this.#rejectedCursor, this.#manifest] = [manifest.cursor, undefined];
        this.#nextCheckTime = performance.now() + (attemptCount === 1 ? CHECK_INTERVAL_MS : FAILURE_INTERVAL_MS);
        if (attemptCount === 1) await this.#chooseSnapshot(signal);
        else this.#discardDownload();
      } finally {
        if (!this.#downloaded) this.progress = undefined;
      }
    }
  }

  async #downloadSnapshot(manifest: Manifest, signal: AbortSignal, onProgress: (isDownload: boolean) => void) {
    const cursor = parseCursor(manifest.cursor);
    if (cursor.seq <= this.#reducedSeq) return this.#discardDownload();
    const totalSize = sumPartSizes(manifest.parts);
    let loadedSize = 0;
    this.progress = 0;
    onProgress(false);
    await this.#hashView(signal);
    const loadPart = async ({ id, size }: PartInfo, partSignal: AbortSignal) => {
      const local = await this.#findLocalPart(id);
      const entries = local ?? (await this.#downloadPart(id, partSignal));
      this.#entriesById.set(id, entries);
      throwIfAborted(partSignal);
      loadedSize += size;
      this.progress = loadedSize / totalSize;
      onProgress(!local);
      return entries;
    };
    if (this.#tail?.manifest.cursor !== manifest.cursor)
      this.#tail = new SnapshotTail(manifest, this.#storedDataById, (id, data) => this.#saveRow(id, data));
    const tail = this.#tail;
    const readEvents = async (readSignal: AbortSignal) => {
      const logged = await this.#readLoggedCommits(cursor, readSignal);
      const { machine, retainedSize } = this.replica;
      if (cursor.seq > machine.cursor.seq) await tail.readBatches(this.remote, retainedSize, readSignal);
      return logged;
    };
    const controller = deriveController(signal);
    const [view, records, own] = await Promise.all([
      assembleView(manifest, loadPart, controller.signal),
      readEvents(controller.signal),
      this.remote.countClientEvents(this.replica.clientIds, cursor, controller.signal),
    ]).finally(() => controller.abort());
    throwIfAborted(signal);
    this.#downloaded = { cursor, view, records, own, tail };
  }

  async #findLocalPart(id: string): Promise<readonly Entry[] | undefined> {
    const data = this.#storedDataById?.get(id);
    this.#storedDataById?.delete(id);
    return this.#entriesById.get(id) ?? (data && decodePart(id, data).catch(() => undefined));
  }

  async #downloadPart(id: string, signal: AbortSignal): Promise<readonly Entry[]> {
    const data = await this.remote.readPart(id, signal);
    const entries = await decodePart(id, data);
    await this.#saveRow(id, data);
    return entries;
  }

  #saveRow(id: string, data: Uint8Array): Promise<unknown> {
    this.#nextCheckTime = 0;
    return this.rows.savePart(id, data);
  }

  /** Returns the pending events that only the view at cursor includes, in log order. A later commit cannot be among them. */
  async #readLoggedCommits(cursor: Cursor, signal: AbortSignal): Promise<LogRecord[]> {
    const { machine } = this.replica;
    // The history may have changed since the manifest or the last connection.
    await Promise.all([machine.cursor, cursor].map((position) => this.remote.verifyCursor(position, signal)));
    if (cursor.seq <= machine.cursor.seq) return [];
    const ids = this.replica.listUnsettledIds();
    let records: LogRecord[] = [];
    for (const clientId of this.replica.clientIds)
      records = records.concat(await this.remote.readLoggedEvents(clientId, ids, cursor, signal));
    records.sort((first, second) => first.seq - second.seq);
    const last = records.at(-1);
    if (last?.seq === cursor.seq && machine.hasSuccessor(last))
      throw new LinealError("invalid", `the snapshot at seq ${cursor.seq} has only a part of an atomic commit`);
    return records;
  }
}
