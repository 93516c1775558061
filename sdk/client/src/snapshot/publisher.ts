import { promisify } from "node:util";
import { gzip } from "node:zlib";
import { deriveController, runConcurrently, throwIfAborted } from "../async.js";
import { LinealError, ReducerError } from "../errors.js";
import { concatenateBytes } from "../eventlog/bytes.js";
import { formatCursor, getStartCursor, parseCursor } from "../eventlog/cursor.js";
import { RetainedLog } from "../store/retained.js";
import { Rebuild } from "../syncstate/rebuild.js";
import type { AppFunctions } from "../syncstate/replay.js";
import { StoredView } from "../syncstate/stored-view.js";
import { normalizeEntries } from "../syncstate/values.js";
import { sendUpload } from "../transport/upload.js";
import type { Snapshot } from "../types.js";
import { compressPart } from "./compression.js";
import { computePartId, decodePart, splitView } from "./part.js";
import {
  assembleView,
  type Manifest,
  PART_CONCURRENCY,
  type PartInfo,
  type RemoteSnapshots,
  SNAPSHOT_FORMAT_VERSION,
} from "./remote.js";

/** The bytes of the latest events from which event_size is estimated. */
const SAMPLE_SIZE = 256 << 10;
/** A replica that returns during an upload lacks the earlier parts. */
const MAX_UPLOAD_ROUND_COUNT = 4;
/** A node deletes an unpublished part 10 minutes after its upload or the last post of its manifest. */
const PART_RENEWAL_INTERVAL_MS = 120_000;

const compress = promisify(gzip);

export interface PublisherConfig extends AppFunctions {
  readonly reducerVersion: number;
  readonly initialView: ((storeId: string) => Snapshot["view"]) | undefined;
}

interface PartContent {
  readonly bytes: Uint8Array;
  readonly isCompressed: boolean;
}

/** Builds and publishes one snapshot of one store. */
export class Publisher {
  #markedSeqs = new Set<number>();
  readonly #app: AppFunctions;

  constructor(
    readonly remote: RemoteSnapshots,
    readonly config: PublisherConfig,
    readonly signal: AbortSignal,
  ) {
    this.#app = {
      reduce: config.reduce,
      skipEvent: (event, error) => config.skipEvent?.(event, error) || this.#markedSeqs.has(event.seq),
    };
  }

  /** Continues previous to the head, and returns the new manifest. */
  async publishSnapshot(previous: Manifest | undefined): Promise<Manifest> {
    const rebuild = await this.#loadView(previous);
    const eventSize = (await this.#readLog(rebuild)) ?? previous?.event_size ?? 1;
    const sizeById = new Map(previous?.parts.map(({ id, size }) => [id, size]));
    // An unchanged part is compressed only if a replica has lost it.
    const contentById = new Map<string, PartContent>();
    const parts: PartInfo[] = [];
    await runConcurrently(
      splitView(rebuild.view.values),
      PART_CONCURRENCY,
      this.signal,
      async ({ bytes }, _, index) => {
        const id = await computePartId(bytes);
        const data = sizeById.has(id) ? undefined : await compressPart(bytes);
        parts[index] = { id, size: data?.length ?? (sizeById.get(id) as number) };
        contentById.set(id, { bytes: data ?? bytes, isCompressed: data !== undefined });
      },
    );
    const manifest: Manifest = {
      format: SNAPSHOT_FORMAT_VERSION,
      reducer_version: this.config.reducerVersion,
      cursor: formatCursor(rebuild.cursor),
      event_size: eventSize,
      parts,
    };
    for (let roundCount = 0; ; roundCount++) {
      const missingIds = await this.postManifest(manifest);
      if (missingIds.length === 0) return manifest;
      if (roundCount === MAX_UPLOAD_ROUND_COUNT)
        throw new LinealError("network", `${missingIds.length} parts are missing after ${roundCount} uploads`);
      await this.#uploadParts(manifest, missingIds, contentById);
    }
  }

  /** Sends one part at a time, because a node ends an upload whose share of the uplink is below 4 KiB/s. */
  async #uploadParts(manifest: Manifest, ids: string[], contentById: Map<string, PartContent>): Promise<void> {
    const renewals = deriveController(this.signal);
    // If renewals fail, the next round uploads the expired parts.
    const renewParts = () => void this.postManifest(manifest, renewals.signal).catch(() => {});
    const timer = setInterval(renewParts, PART_RENEWAL_INTERVAL_MS);
    try {
      for (const id of ids) {
        const content = contentById.get(id);
        if (!content) throw new LinealError("corrupt", `the node asks for part ${id}, which the manifest lacks`);
        const body = content.isCompressed ? content.bytes : await compressPart(content.bytes);
        const resource = `snapshot-parts/${id}`;
        await this.remote.requestBytes({ resource, method: "PUT", body, signal: this.signal, sendAttempt: sendUpload });
      }
    } finally {
      clearInterval(timer);
      renewals.abort();
    }
  }

  /** Returns the IDs of the parts that a replica lacks. */
  postManifest(manifest: Manifest, signal: AbortSignal = this.signal): Promise<string[]> {
    const [resource, body] = [`snapshots/${manifest.reducer_version}`, JSON.stringify(manifest)];
    const parseMissing = (text: string): string[] => [...JSON.parse(text).missing];
    return this.remote.requestValue({ resource, method: "POST", body, signal }, parseMissing);
  }

  /** Starts from the initial view if previous is unusable. */
  async #loadView(previous: Manifest | undefined): Promise<Rebuild> {
    const { remote, signal } = this;
    const loadPart = async ({ id }: PartInfo, partSignal: AbortSignal) =>
      decodePart(id, await remote.readPart(id, partSignal));
    try {
      if (previous)
        return new Rebuild(
          this.#app,
          parseCursor(previous.cursor),
          await assembleView(previous, loadPart, signal),
          false,
        );
    } catch (error) {
      throwIfAborted(signal);
      if (!remote.isPermanent(error)) throw error;
    }
    const view = new StoredView(new Map(normalizeEntries(this.config.initialView?.(remote.endpoint.storeId))));
    return new Rebuild(this.#app, getStartCursor(remote.endpoint.storeId), view, false);
  }

  /** Brings rebuild to the head, and returns the compressed size of an event if it has read any. */
  async #readLog(rebuild: Rebuild): Promise<number | undefined> {
    const sample = new RetainedLog();
    for await (const batch of this.remote.readBatches(rebuild.cursor, undefined, this.signal)) {
      try {
        rebuild.applyBatch(batch);
      } catch (error) {
        if (!(error instanceof ReducerError)) throw error;
        const request = { resource: "marks", signal: this.signal };
        this.#markedSeqs = await this.remote.requestValue(request, (text) => new Set<number>(JSON.parse(text).seqs));
        rebuild.applyBatch(batch);
      }
      sample.add(batch, SAMPLE_SIZE);
    }
    const records = sample.select(0)?.records ?? [];
    if (records.length === 0) return undefined;
    return Math.ceil((await compress(concatenateBytes(records.map(({ bytes }) => bytes)))).length / records.length);
  }
}
