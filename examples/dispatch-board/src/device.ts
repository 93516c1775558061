// One technician's device: a store with its own IndexedDB database and its own connection.
import { indexedDbStorage, openStore } from "@lineal/client";
import type { BoardConfig } from "./config.js";
import {
  type BoardEvent,
  type BoardStore,
  type Events,
  JOBS_BY_COLUMN,
  JOBS_BY_LAST_AUTHOR,
  rebase,
  reduce,
  type Values,
} from "./jobs.js";
import { StoredValue } from "./stored-value.js";

const MAX_NOTICE_COUNT = 100;

/** Tells the technician that a commit will never be confirmed. It stays until it is dismissed. */
export interface Notice {
  event: BoardEvent;
  reason: string;
}

export interface Device {
  readonly technician: string;
  readonly store: BoardStore;
  readonly notices: StoredValue<Notice[]>;
  setOffline(isOffline: boolean): void;
  dismissNotice(eventId: string): void;
}

export async function openDevice({ storeId, nodeUrls }: BoardConfig, technician: string): Promise<Device> {
  const name = `${storeId}/${technician}`;
  const offlineSetting = new StoredValue(`${name}/offline`, false);
  const notices = new StoredValue<Notice[]>(`${name}/notices`, []);
  const listOtherNotices = (eventId: string) => notices.get().filter((notice) => notice.event.id !== eventId);

  const store = await openStore<Events, Values>({
    storeId,
    storage: indexedDbStorage(name),
    server: { urls: nodeUrls },
    startOffline: offlineSetting.get(),
    reduce,
    rebase,
    indexes: [JOBS_BY_COLUMN, JOBS_BY_LAST_AUTHOR],
    // Unlike a receipt or a stream, onOutcome covers every commit, also one from before a reload.
    // It runs in one tab only and may repeat after a crash, so notices are stored by event ID.
    onOutcome({ kind, event, reason }) {
      // The store itself keeps the unresolved events.
      if (kind === "confirmed" || kind === "unresolved") return;
      notices.set([...listOtherNotices(event.id), { event, reason }].slice(-MAX_NOTICE_COUNT));
    },
  });

  return {
    technician,
    store,
    notices,
    setOffline(isOffline) {
      offlineSetting.set(isOffline);
      if (isOffline) store.goOffline();
      else store.goOnline();
    },
    dismissNotice: (eventId) => notices.set(listOtherNotices(eventId)),
  };
}
