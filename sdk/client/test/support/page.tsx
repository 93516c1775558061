// The page of the browser tests. They reach it through the global `tab`.
import { memo, StrictMode } from "react";
import { flushSync } from "react-dom";
import { createRoot, type Root } from "react-dom/client";
import {
  createReader,
  indexedDbStorage,
  type Message,
  type NewEvent,
  type Outcome,
  openStore,
  type Receipt,
  type Store,
  type StoreOptions,
} from "../../src/index.js";
import { usePendingEvents, useSyncStatus, useView } from "../../src/react.js";
import { collect, type Events, jobsApp, listEvents, type Values } from "./jobs.js";
import { readOwnLog } from "./own-log.js";

class Tab {
  store!: Store<Events, Values>;
  readonly outcomes: Outcome<Events>[] = [];
  readonly receipts: Receipt<Events>[] = [];
  readonly messages: Message<Events>[] = [];
  jobRenderCount = 0;
  #jobsRoot: Root | undefined;

  readOwnLog() {
    return readOwnLog(indexedDbStorage(this.store.storeId));
  }

  async open(
    storeId: string,
    url: string,
    startOffline = false,
    options: Partial<StoreOptions<Events, Values>> = {},
  ): Promise<void> {
    const onOutcome = (outcome: Outcome<Events>) => this.outcomes.push(outcome);
    this.store = await openStore({
      storeId,
      storage: indexedDbStorage(storeId),
      server: { urls: [url] },
      ...jobsApp,
      onOutcome,
      startOffline,
      ...options,
    });
  }

  /** Opens and closes an offline store for each of clientIds without waiting in between, as React's effects do. */
  async reopenStores(storeId: string, clientIds: readonly string[], name = storeId): Promise<void> {
    const options = { storeId, storage: indexedDbStorage(name), server: { urls: [] } };
    await Promise.all(clientIds.map((clientId) => openStore({ ...options, clientId }).then((store) => store.close())));
  }

  /** Returns the IDs. Each event has its own transaction. */
  async commitEach(events: readonly NewEvent<Events>[]): Promise<string[]> {
    for (const event of events) this.receipts.push(await this.store.commit(event));
    return this.receipts.slice(-events.length).map((receipt) => receipt.id);
  }

  /** Commits events with about size incompressible bytes each, which share one key of the view. Returns the IDs. */
  async commitRandomNotes(eventCount: number, size: number): Promise<string[]> {
    const createChunk = () => btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(3000))));
    const text = Array.from({ length: Math.ceil(size / 4000) }, createChunk)
      .join("")
      .slice(0, size);
    const event = { type: "note", dataJson: `{"index":0,"text":"${text}"}` } as const;
    return (await this.store.commitAll(Array(eventCount).fill(event))).map((receipt) => receipt.id);
  }

  async followPendingStream(): Promise<void> {
    for await (const message of this.store.stream({ isLive: true, includePending: true })) this.messages.push(message);
  }

  async readServerLog(url: string, types: (keyof Events)[]) {
    return listEvents(
      await collect(createReader<Events>(this.store.storeId, { urls: [url] }).stream({ filter: { types } })),
    );
  }

  /** Renders one component for each of jobs. An existing one renders again only through its hook. */
  renderJobs(jobs: readonly string[]): void {
    this.#jobsRoot ??= createRoot(document.getElementById("root") as HTMLElement);
    flushSync(() => this.#jobsRoot?.render(jobs.map((job) => <MemoizedJob key={job} store={this.store} job={job} />)));
  }

  render(): void {
    createRoot(document.getElementById("root") as HTMLElement).render(
      <StrictMode>
        <Job store={this.store} job="1" />
        <SyncSummary store={this.store} />
      </StrictMode>,
    );
  }
}

function Job({ store, job }: { store: Store<Events, Values>; job: string }) {
  const { owner } = useView(store, (view) => ({ owner: view.get(`job/${job}`) }));
  tab.jobRenderCount++;
  return <p id="owner">{owner ?? "nobody"}</p>;
}

const MemoizedJob = memo(Job);

function SyncSummary({ store }: { store: Store<Events, Values> }) {
  const { state, seq } = useSyncStatus(store);
  const types = usePendingEvents(store).map((event) => event.type);
  // A Map is never equal to the previous result, which must not make React loop.
  const notes = useView(store, (view) => new Map(view.scan("note/")));
  return <p id="summary">{`${state} seq=${seq} notes=${notes.size} pending=${types.join()}`}</p>;
}

declare global {
  var tab: Tab;
}
globalThis.tab = new Tab();
