// Renders the response of /v1/admin/cluster.

import {
  createBadge,
  createElement,
  formatDuration,
  formatNumber,
  formatSize,
  getElement,
  renderTable,
  renderText,
  updateChildren,
} from "./dom.js";

const MAX_CELL_COUNT = 1024;
const MAX_LISTED_PARTITION_COUNT = 24;

/** Returns a link to the same view on the node at url. */
export function createNodeLink(url, text) {
  return /^https?:/i.test(url)
    ? createElement("a", { href: `${url.replace(/\/$/, "")}/ui/${location.hash}` }, text)
    : new Text(text);
}

function createStateBadge(node) {
  if (node.error) return createBadge("unreachable", "bad");
  if (node.is_stopping) return createBadge("stopping", "warning");
  const health = node.health.state || "healthy";
  if (health !== "healthy") return createBadge(health.replace("_", " "), "warning");
  if (!node.is_ready) return createBadge("not ready", "warning");
  return createBadge(node.state, node.state === "active" ? "good" : "warning");
}

const NODE_COLUMNS = [
  { title: "Node", getCell: (node) => node.node_id },
  { title: "State", getCell: createStateBadge },
  { title: "Address", getCell: (node) => (node.url ? createNodeLink(node.url, node.url) : node.peer_address) },
  { title: "Failure domain", getCell: (node) => node.failure_domain },
  {
    title: "Leads",
    isNumeric: true,
    getCell: (node) => (node.error ? null : formatNumber(node.led_partitions?.length ?? 0)),
  },
  { title: "Replicas", isNumeric: true, getCell: (node) => formatNumber(node.assigned_replica_count) },
  { title: "Devices", isNumeric: true, getCell: (node) => formatNumber(node.connection_count) },
  { title: "Disk used", isNumeric: true, getCell: (node) => node.disk && formatSize(node.disk.used_bytes) },
  { title: "Disk free", isNumeric: true, getCell: (node) => node.disk && formatSize(node.disk.free_bytes) },
  { title: "Uptime", isNumeric: true, getCell: (node) => node.uptime_s && formatDuration(node.uptime_s) },
];

const STORE_COLUMNS = [
  {
    title: "Store",
    getCell: (store) =>
      createElement("a", { href: `#${new URLSearchParams({ store: store.store_id })}` }, store.store_id),
  },
  { title: "Events/s", isNumeric: true, getCell: (store) => formatNumber(store.events_per_s) },
  { title: "Queued", isNumeric: true, getCell: (store) => formatNumber(store.queue_depth) },
  { title: "Head", isNumeric: true, getCell: (store) => formatNumber(store.head_seq) },
];

export function renderHealth(text, tone) {
  renderText("health", text);
  getElement("health").className = `badge ${tone}`;
}

/** Withdraws the statements about the present, until the next renderCluster. */
export function renderUnknownState() {
  for (const value of document.querySelectorAll("#figures dd")) value.textContent = "–";
  for (const badge of document.querySelectorAll("#nodes .badge")) badge.replaceWith(createBadge("unknown"));
  renderText("partition-summary", "The present state of the partitions is unknown.");
}

export function renderCluster(cluster) {
  if (cluster.unavailable_partitions.length > 0) renderHealth("Stores unavailable", "bad");
  else if (cluster.partitions_at_risk.length > 0 || cluster.problems.length > 0)
    renderHealth("Needs attention", "warning");
  else renderHealth("Healthy", "good");
  renderText("cluster-id", `cluster ${cluster.cluster_id}`);
  getElement("problems").hidden = cluster.problems.length === 0;
  updateChildren(
    getElement("problems"),
    cluster.problems.map((problem) => createElement("li", {}, problem)),
  );
  renderFigures(cluster);
  renderPartitions(cluster);
  renderTable("nodes", NODE_COLUMNS, cluster.nodes, "", (node) => node.node_id);
  renderTable(
    "busiest",
    STORE_COLUMNS,
    cluster.busiest_stores,
    "No store has had a push in the last seconds.",
    (store) => store.store_id,
  );
}

function renderFigures({ nodes, partitions_at_risk: atRisk, unavailable_partitions: unavailable }) {
  const reachable = nodes.filter((node) => !node.error);
  const sumNodes = (getValue) => reachable.reduce((sum, node) => sum + getValue(node), 0);
  const figures = [
    ["Nodes reachable", `${reachable.length} / ${nodes.length}`, reachable.length < nodes.length ? "warning" : ""],
    ["Partitions at risk", formatNumber(atRisk.length), atRisk.length > 0 ? "warning" : ""],
    ["Partitions unavailable", formatNumber(unavailable.length), unavailable.length > 0 ? "bad" : ""],
    ["Connected devices", formatNumber(sumNodes((node) => node.connection_count)), ""],
    ["Disk used", formatSize(sumNodes((node) => node.disk.used_bytes)), ""],
  ];
  const createFigure = ([title, value, tone]) =>
    createElement("div", { className: `card ${tone}` }, createElement("dt", {}, title), createElement("dd", {}, value));
  updateChildren(getElement("figures"), figures.map(createFigure));
}

function renderPartitions(cluster) {
  const { partition_count: count, partitions_at_risk: atRisk, unavailable_partitions: unavailable } = cluster;
  const unknown = cluster.unknown_partitions ?? [];
  // A cell shows the worst of its partitions.
  const cellSize = Math.ceil(count / MAX_CELL_COUNT);
  const tones = new Array(Math.ceil(count / cellSize)).fill("good");
  for (const partition of [...atRisk, ...unknown]) tones[Math.floor(partition / cellSize)] = "warning";
  for (const partition of unavailable) tones[Math.floor(partition / cellSize)] = "bad";
  const createCell = (tone, index) =>
    createElement("div", {
      className: tone,
      title: cellSize === 1 ? `Partition ${index}` : `Partitions from ${index * cellSize}`,
    });
  updateChildren(getElement("partition-map"), tones.map(createCell));
  const summary =
    formatPartitions("Without a leader", unavailable) +
    formatPartitions("Missing a replica", atRisk) +
    formatPartitions("Unknown", unknown);
  renderText(
    "partition-summary",
    summary || `All ${formatNumber(count)} partitions have a leader and all their replicas.`,
  );
}

function formatPartitions(title, partitions) {
  const omittedCount = partitions.length - MAX_LISTED_PARTITION_COUNT;
  const suffix = omittedCount > 0 ? ` and ${formatNumber(omittedCount)} more` : "";
  return partitions.length > 0
    ? `${title}: ${partitions.slice(0, MAX_LISTED_PARTITION_COUNT).join(", ")}${suffix}. `
    : "";
}
