import { LinealError } from "../errors.js";
import type { TabGroup } from "../storage/database.js";
import type { LinkState } from "./syncer.js";

/** How often a tab reads the storage anyway, in case another closed between a write and its message. */
const POLL_INTERVAL_MS = 2000;

// Messages carry no events and losing one loses nothing: all data passes through the storage.
type TabMessage =
  | { kind: "join" }
  | { kind: "saved" }
  | { kind: "link"; link: Omit<LinkState, "error">; error: { code: string; message: string } | undefined }
  | { kind: "offline"; isOffline: boolean }
  | { kind: "network" };

export interface TabHost {
  onStorageChanged(): void;
  onTabJoined(): void;
  onLinkState(link: LinkState): void;
  onOfflineChanged(isOffline: boolean): void;
  onNetworkAvailable(): void;
}

/** The messages between the stores that share a storage. Without a group, it does nothing. */
export class Tabs {
  #group: TabGroup | undefined;
  #pollTimer: ReturnType<typeof setInterval> | undefined;
  #sentLink: LinkState | undefined;
  #receivedError: LinealError | undefined;

  constructor(
    group: TabGroup | undefined,
    readonly host: TabHost,
  ) {
    this.#group = group;
    group?.listen((message) => this.#receive(message as TabMessage));
    this.send({ kind: "join" });
  }

  /** Whether another tab has been heard from. */
  get hasPeers(): boolean {
    return this.#pollTimer !== undefined;
  }

  send(message: TabMessage): void {
    this.#group?.broadcast(message);
  }

  /** Sends the owner's link state if it has changed. A new head alone is sent only if isForced. */
  shareLinkState(link: LinkState, isForced: boolean): void {
    const sent = this.#sentLink;
    if (!this.#group || (!isForced && sent?.state === link.state && sent.url === link.url && sent.error === link.error))
      return;
    this.#sentLink = link;
    const { error, ...rest } = link;
    this.send({ kind: "link", link: rest, error: error && { code: error.code, message: error.message } });
  }

  #receive(message: TabMessage): void {
    if (!this.#group) return;
    this.#pollTimer ??= setInterval(() => this.host.onStorageChanged(), POLL_INTERVAL_MS);
    switch (message.kind) {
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
        this.host.onLinkState({ ...message.link, error: this.#receivedError });
        break;
      case "offline":
        this.host.onOfflineChanged(message.isOffline);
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
