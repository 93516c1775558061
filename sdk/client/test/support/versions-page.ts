// The page of the tests with tabs of different versions. They reach it through the global `versionedTab`.
import { indexedDbStorage, openStore, type Store } from "../../src/index.js";
import type { Events, Values } from "./jobs.js";
import { readOwnLog } from "./own-log.js";
import { createApp } from "./versioned-app.js";

class VersionedTab {
  store!: Store<Events, Values>;
  readonly confirmedSeqs: number[] = [];
  isCallbackHanging = false;
  readonly observedViews = new Set<string>();

  readOwnLog() {
    return readOwnLog(indexedDbStorage(this.store.storeId));
  }

  async open(storeId: string, url: string, reducerVersion: number, failedSeq: number): Promise<void> {
    const app = createApp(reducerVersion);
    this.store = await openStore({
      storeId,
      storage: indexedDbStorage(storeId),
      server: { urls: [url] },
      ...app,
      isViewShared: true,
      reduce(transaction, event) {
        if (transaction.getSeq() === failedSeq) throw new Error("malformed");
        app.reduce?.(transaction, event);
      },
      // A rebuild must download the log.
      retainedSize: 0,
      onConfirmed: (events) =>
        this.isCallbackHanging
          ? new Promise(() => {})
          : void this.confirmedSeqs.push(...events.map((event) => event.seq)),
    });
    this.#observeView();
    this.store.subscribe(() => this.#observeView());
  }

  #observeView(): void {
    const content = this.store.queryConfirmed(
      (view) => `count ${view.get("count")}, ${view.scan("note/").length} notes`,
    );
    this.observedViews.add(`seq ${this.store.getStatus().seq}, ${content}`);
  }

  getSummary() {
    const { state, isOwner, isViewOutdated, lastError } = this.store.getStatus();
    const count = this.store.query((view) => view.get("count"));
    return { state, isOwner, isViewOutdated, errorCode: lastError?.code ?? "", count };
  }
}

declare global {
  var versionedTab: VersionedTab;
}
globalThis.versionedTab = new VersionedTab();
