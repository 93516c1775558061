// Shows the replicas, the rebase queue and the newest events of one store.

import { fetchJson, formatStorePath, poll } from "./api.js";
import { renderDevices } from "./devices.js";
import {
  createBadge,
  createElement,
  formatNumber,
  formatSize,
  getElement,
  moveFocus,
  renderNotice,
  renderTable,
  renderText,
  updateChildren,
} from "./dom.js";

const REFRESH_INTERVAL_MS = 500;
const MAX_EVENT_COUNT = 50;
const MAX_PAYLOAD_LENGTH = 300;
const QUEUE_TONES = { replaying: "warning", ready: "good", proposed: "good" };

function createReplicaState(replica) {
  if (replica.error) return createElement("span", { title: replica.error }, createBadge("unavailable", "bad"));
  return replica.is_leader ? createBadge("leader", "good") : createBadge("follower");
}

const REPLICA_COLUMNS = [
  { title: "Node", getCell: (replica) => replica.node_id },
  { title: "State", getCell: createReplicaState },
  ...[
    ["Head", "head_seq", formatNumber],
    ["On disk", "disk_bytes", formatSize],
    ["Uncompressed", "size_bytes", formatSize],
  ].map(([title, name, formatValue]) => ({
    title,
    isNumeric: true,
    getCell: (replica) => (replica.error || replica[name] === undefined ? null : formatValue(replica[name])),
  })),
];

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
  ];
  if (status.copies.some((copy) => !copy.error)) facts.push(`head ${formatNumber(status.head_seq)}`);
  const isDeleted = status.copies.some((copy) => copy.is_deleted);
  renderText("store-summary", isDeleted ? "This store was deleted." : facts.join(" · "));
  getElement("store").hidden = isDeleted;
  renderTable("replicas", REPLICA_COLUMNS, status.copies, "");
  renderDevices(status);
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

function renderUnknownStatus() {
  renderText("store-summary", "The store's state is unknown.");
  renderTable("replicas", REPLICA_COLUMNS, [], "Unknown");
}

export function revealStore() {
  getElement("store-section").scrollIntoView();
  moveFocus(getElement("store-title"));
}

/** Follows storeId, or nothing if it is null, until signal aborts. */
export function watchStore(storeId, signal) {
  updateChildren(getElement("store-title"), [new Text("Store "), createElement("bdi", {}, storeId ?? "")]);
  renderText("store-summary", storeId ? "Loading…" : "Choose a store to see its replicas, rebase queue and events.");
  getElement("store-section").classList.toggle("selected", Boolean(storeId));
  getElement("store").hidden = true;
  renderNotice("store-failure", "");
  renderNotice("events-failure", "");
  setPaused(false);
  if (!storeId) return;
  renderTable("events", EVENT_COLUMNS, [], "No events have been read yet.");

  // The two loops are independent, because the replicas also answer for a store without a leader.
  function pollResource(failureId, subject, refresh, clearResource) {
    poll(signal, REFRESH_INTERVAL_MS, refresh, (error) => {
      clearResource?.();
      renderNotice(failureId, `Cannot refresh ${subject} (${error.message}). Retrying.`);
    });
  }

  let events = [];
  const getLastSeq = () => events[0]?.seq ?? 0;
  // Each page holds only the newest events, so a busy store costs no more than a quiet one.
  function fetchEvents() {
    const parameters = { direction: "backward", limit: MAX_EVENT_COUNT, until_seq: getLastSeq() };
    return fetchJson(formatStorePath("stores/-/events", storeId, parameters), signal, preserveNumber);
  }
  function renderEvents(page) {
    const isContiguous = page.head_seq >= getLastSeq() && !page.has_more;
    events = [...page.events.map(abbreviateEvent), ...(isContiguous ? events : [])].slice(0, MAX_EVENT_COUNT);
    renderTable("events", EVENT_COLUMNS, events, "The store has no events.", (event) => event.seq);
  }
  async function refreshEvents() {
    const page = isPaused ? undefined : await fetchEvents();
    if (!page || isPaused || signal.aborted) return;
    renderEvents(page);
    renderNotice("events-failure", "");
  }
  async function refreshStatus() {
    const status = await fetchJson(formatStorePath("admin/stores/-", storeId), signal);
    if (signal.aborted) return;
    renderStatus(status);
    renderNotice("store-failure", "");
  }
  pollResource("store-failure", "the store's state", refreshStatus, renderUnknownStatus);
  pollResource("events-failure", "the events", refreshEvents);
}
