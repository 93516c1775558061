import { LinealError } from "../errors.js";
import type { TabGroup } from "../storage/database.js";
import type { SavedOutcome } from "../storage/saved-state.js";
import type { HeadMessage } from "./head-reads.js";
import type { LinkState } from "./syncer.js";

/** How often a tab reads the storage anyway, in case another closed between a write and its message. */
const POLL_INTERVAL_MS = 2000;
/** Each poll pings the owner. Pings are counted, not timed, because this tab may be suspended too. */
const MAX_UNANSWERED_PING_COUNT = 2;
/** Multiplies that limit for each lost term whose work no successor has stored. */
const TAKEOVER_BACKOFF_FACTOR = 4;
const HEARTBEAT_INTERVAL_MS = 1000;
/** Each message from the node moves expiryTime. Other tabs hear of that in steps. */
const EXPIRY_STEP_MS = 250;
const ANNOUNCED_FIELDS = [
  "state",
  "recoveryCount",
  "url",
  "error",
  "snapshotProgress",
  "passedEvents",
  "staleDecisionCount",
  "syncedAt",
  "isLate",
] as const;

/** The time of the default setting of a tab without a server. No tab adopts it, so startOffline still counts. */
export const NO_SETTING_TIME = -1;

/** The latest call of goOffline or goOnline in any tab. */
export interface OfflineSetting {
  readonly isOffline: boolean;
  /** Orders the calls. It is 0 in a tab that has just joined an owner. */
  readonly time: number;
}

/** A change of the state that only the owner can store. A tab repeats it until the storage has the result. */
export type OwnerRequest = { kind: "recover"; recoveryCount: number } | { kind: "discard"; ids: readonly string[] };

// Losing a message loses no event: all commits pass through the storage.
type TabMessage =
  | { kind: "join" }
  | { kind: "saved" }
  /** An owner without a server yields to a sender with canConnect. */
  | { kind: "ping"; canConnect?: boolean; contactIntervalMs?: number }
  | { kind: "heartbeat" }
  | {
      kind: "link";
      link: Omit<LinkState, "error">;
      error?: { code: string; message: string } | undefined;
      setting: OfflineSetting;
    }
  | ({ kind: "offline" } & OfflineSetting)
  | { kind: "outcomes"; outcomes: SavedOutcome[] }
  | OwnerRequest
  | { kind: "quota" }
  | { kind: "space_check" }
  | HeadMessage
  | { kind: "network" };

export interface TabHost {
  isOwner(): boolean;
  /** Whether this tab has a server and has not stopped for good. */
  canConnect(): boolean;
  getContactIntervalMs(): number;
  /** Takes the contact interval of another tab, or undefined when those may have expired. */
  onContactInterval(intervalMs: number | undefined): void;
  /** Returns a number that grows with each event and callback that the replica covers. */
  measureProgress(): number;
  /** Reports that no owner has answered for several seconds. */
  onOwnerSilent(): void;
  onStorageChanged(): void;
  onTabJoined(): void;
  /** The owner must answer with its link state. */
  onPing(canSenderConnect?: boolean): void;
  onLinkState(link: LinkState, setting: OfflineSetting): void;
  onOfflineChanged(setting: OfflineSetting): void;
  onOutcomes(outcomes: readonly SavedOutcome[]): void;
  /** Reports that a commit of another tab has not fit. */
  onQuotaExceeded(): void;
  /** Reports that another tab still finds no space for commits. */
  onSpaceCheckFailed(): void;
  onHeadMessage(message: HeadMessage): void;
  onNetworkAvailable(): void;
  onRequest(request: OwnerRequest): void;
}

/** The messages between the stores that share a storage. Without a group, it does nothing. */
export class Tabs {
  #group: TabGroup | undefined;
  #pollTimer: ReturnType<typeof setInterval> | undefined;
  #unansweredPingCount = 0;
  /** The result of measureProgress that each lost term would have stored. */
  readonly #progressByLostTerm = new Map<AbortController, number>();
  #sentLink: LinkState | undefined;
  /** When this tab last sent its link state or a heartbeat. */
  #heartbeatTime = 0;
  #receivedError: LinealError | undefined;

  constructor(
    group: TabGroup | undefined,
    readonly host: TabHost,
  ) {
    this.#group = group;
    group?.listen((message) => this.#receive(message as TabMessage));
    this.send({ kind: "join" });
  }

  /** Whether another tab is known to exist. */
  get hasPeers(): boolean {
    return this.#pollTimer !== undefined;
  }

  send(message: TabMessage): void {
    this.#group?.broadcast(message);
  }

  /** Sends the owner's link state if it has changed. A new head alone is sent only if isForced. */
  shareLinkState(link: LinkState, setting: OfflineSetting, isForced: boolean): void {
    const sent = this.#sentLink;
    const hasChanged =
      ANNOUNCED_FIELDS.some((name) => sent?.[name] !== link[name]) ||
      link.expiryTime > (sent?.expiryTime ?? 0) + EXPIRY_STEP_MS;
    if (!this.#group || !(isForced || hasChanged)) return;
    this.#sentLink = link;
    this.#heartbeatTime = performance.now();
    const { error, ...rest } = link;
    this.send({ kind: "link", link: rest, setting, error: error && { code: error.code, message: error.message } });
  }

  /** Prevents a takeover during a long task, in which the owner can answer no ping. */
  sendHeartbeat(): void {
    if (!this.#group || !this.host.isOwner() || performance.now() - this.#heartbeatTime < HEARTBEAT_INTERVAL_MS) return;
    this.#heartbeatTime = performance.now();
    this.send({ kind: "heartbeat" });
  }

  /** A successor repeats the work of a lost term, and may be silent for as long. Takeovers wait longer until it has stored progress. */
  recordLostTerm(term: AbortController, progress: number): void {
    this.#progressByLostTerm.set(term, progress);
  }

  /** Records that another tab exists. */
  startPolling(): void {
    if (this.#group) this.#pollTimer ??= setInterval(() => this.#poll(), POLL_INTERVAL_MS);
  }

  #poll(): void {
    this.host.onStorageChanged();
    this.host.onContactInterval(undefined);
    if (this.host.isOwner()) this.#unansweredPingCount = 0;
    else if (this.#unansweredPingCount++ < this.#computePingLimit())
      this.send({
        kind: "ping",
        canConnect: this.host.canConnect(),
        contactIntervalMs: this.host.getContactIntervalMs(),
      });
    else {
      this.#unansweredPingCount = 0;
      this.host.onOwnerSilent();
    }
  }

  #computePingLimit(): number {
    const storedProgress = this.host.measureProgress();
    for (const [term, progress] of this.#progressByLostTerm)
      if (progress <= storedProgress) this.#progressByLostTerm.delete(term);
    return MAX_UNANSWERED_PING_COUNT * TAKEOVER_BACKOFF_FACTOR ** this.#progressByLostTerm.size;
  }

  #receive(message: TabMessage): void {
    if (!this.#group) return;
    this.startPolling();
    if (message.kind === "heartbeat" || message.kind === "link") this.#unansweredPingCount = 0;
    switch (message.kind) {
      case "ping":
        this.host.onContactInterval(message.contactIntervalMs);
        this.host.onPing(message.canConnect);
        break;
      case "join":
        this.host.onTabJoined();
        break;
      case "saved":
        this.host.onStorageChanged();
        break;
      case "link":
        // An unchanged error keeps its identity, and so does the status.
        if (message.error?.message !== this.#receivedError?.message) {
          this.#receivedError = message.error && new LinealError(message.error.code, message.error.message);
        }
        this.host.onLinkState({ ...message.link, error: this.#receivedError }, message.setting);
        break;
      case "offline":
        this.host.onOfflineChanged(message);
        break;
      case "outcomes":
        this.host.onOutcomes(message.outcomes);
        break;
      case "recover":
      case "discard":
        this.host.onRequest(message);
        break;
      case "quota":
        this.host.onQuotaExceeded();
        break;
      case "space_check":
        this.host.onSpaceCheckFailed();
        break;
      case "head":
        this.host.onHeadMessage(message);
        break;
      case "network":
        this.host.onNetworkAvailable();
    }
  }

  close(): void {
    clearInterval(this.#pollTimer);
    this.#group = undefined;
  }
}
