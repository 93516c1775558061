// Shows the rebase queue and the newest events of one store.

import { fetchJson, poll } from "./api.js";
import { createBadge, createElement, formatNumber, formatSize, getElement, renderTable } from "./dom.js";

const REFRESH_INTERVAL_MS = 500;
const MAX_EVENT_COUNT = 50;
const MAX_PAYLOAD_LENGTH = 300;
const QUEUE_TONES = { replaying: "warning", ready: "good", proposed: "good" };

const QUEUE_COLUMNS = [
  { title: "Client", getCell: (event) => event.client_id },
  { title: "Event", getCell: (event) => event.id },
  { title: "Type", getCell: (event) => event.type },
  { title: "State", getCell: (event) => createBadge(event.state, QUEUE_TONES[event.state]) },
];

const EVENT_COLUMNS = [
  { title: "Seq", isNumeric: true, getCell: (event) => event.seq },
  { title: "Client", getCell: (event) => event.client_id },
  { title: "Type", getCell: (event) => event.type },
  { title: "Data", getCell: (event) => createElement("code", {}, event.payload) },
];

let isPaused = false;

export function setPaused(value = !isPaused) {
  isPaused = value;
  getElement("pause").textContent = isPaused ? "Resume" : "Pause";
}

/** Keeps the digits of a number that a double would round. */
function preserveNumber(_key, value, context) {
  return typeof value === "number" && context && String(value) !== context.source
    ? JSON.rawJSON(context.source)
    : value;
}

function abbreviateEvent({ data, ...event }) {
  const text = JSON.stringify(data);
  return { ...event, payload: text.length > MAX_PAYLOAD_LENGTH ? `${text.slice(0, MAX_PAYLOAD_LENGTH)}…` : text };
}

function renderStatus(status) {
  const leader = status.copies.find((copy) => copy.node_id === status.leader);
  const facts = [
    `Partition ${status.partition} on nodes ${status.replicas.join(", ")}`,
    leader ? `led by node ${status.leader}` : "no leader",
    `head ${formatNumber(status.head_seq)}`,
  ];
  if (leader) facts.push(formatSize(leader.size_bytes));
  getElement("store-summary").textContent = facts.join(" · ");
  const queue = leader?.queue;
  getElement("queue-summary").textContent = queue
    ? `${formatNumber(queue.queued_event_count)} in the window, ${formatNumber(queue.waiting_event_count)} behind it`
    : "";
  renderTable(
    "queue",
    QUEUE_COLUMNS,
    queue?.events ?? [],
    queue ? "No event waits for a replay." : "The leader does not answer.",
  );
}

/** Follows storeId, or nothing if it is null, until signal aborts. */
export function watchStore(storeId, signal) {
  getElement("store-title").textContent = storeId ? `Store ${storeId}` : "Store";
  getElement("store-summary").textContent = storeId
    ? "Loading…"
    : "Choose a store to see its rebase queue and its events.";
  getElement("store").hidden = true;
  setPaused(false);
  if (!storeId) return;

  const escapedId = encodeURIComponent(storeId);
  let events = [];
  // Each page holds only the newest events, so a busy store costs no more than a quiet one.
  async function refresh() {
    if (isPaused) return;
    const lastSeq = events[0]?.seq ?? 0;
    const [status, page] = await Promise.all([
      fetchJson(`admin/stores/${escapedId}`, signal),
      fetchJson(
        `stores/${escapedId}/events?direction=backward&limit=${MAX_EVENT_COUNT}&until_seq=${lastSeq}`,
        signal,
        preserveNumber,
      ),
    ]);
    if (isPaused || signal.aborted) return;
    const isContiguous = page.head_seq >= lastSeq && !page.has_more;
    events = [...page.events.map(abbreviateEvent), ...(isContiguous ? events : [])].slice(0, MAX_EVENT_COUNT);
    renderStatus(status);
    renderTable("events", EVENT_COLUMNS, events, "The store has no events.");
    getElement("store").hidden = false;
  }
  poll(signal, REFRESH_INTERVAL_MS, refresh, (error) => {
    events = [];
    getElement("store").hidden = true;
    getElement("store-summary").textContent =
      error.status === 410 ? "This store was deleted." : `Cannot read the store: ${error.message}`;
  });
}
