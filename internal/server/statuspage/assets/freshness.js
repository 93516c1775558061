// Shows the age of the cluster's data and, when this node stops answering, links to the others.

import { createNodeLink, renderHealth, renderUnknownState } from "./cluster.js";
import { formatDuration, getElement, renderText, updateChildren } from "./dom.js";

/** Exceeds the refresh interval plus the time for which a node waits for an unreachable peer. */
const MAX_AGE_S = 7;

/** The time of the last response, or undefined before the first. */
let updateTime;
/** The last known URL of each member by node ID. An unreachable node reports none. */
let nodeUrls = new Map();
let hasFailed = false;

export function recordUpdate({ nodes }) {
  nodeUrls = new Map(nodes.map((node) => [node.node_id, node.url ?? nodeUrls.get(node.node_id)]));
  [updateTime, hasFailed] = [Date.now(), false];
  renderFreshness();
}

export function recordFailure() {
  hasFailed = true;
  renderFreshness();
}

export function resetFreshness() {
  [updateTime, hasFailed] = [undefined, false];
  renderFreshness();
}

export function renderFreshness() {
  const ageSeconds = updateTime ? (Date.now() - updateTime) / 1000 : 0;
  const isStale = hasFailed || ageSeconds > MAX_AGE_S;
  renderText("age", updateTime ? `Updated ${formatDuration(ageSeconds)} ago` : "");
  document.body.toggleAttribute("data-stale", isStale);
  getElement("stale").hidden = !isStale || !updateTime;
  if (!isStale) return;
  renderHealth(hasFailed ? "No connection" : "Out of date", "bad");
  renderUnknownState();
  const links = [...nodeUrls]
    .filter(([, url]) => url && !location.href.startsWith(`${url}/ui/`))
    .flatMap(([nodeId, url], index) => [new Text(index === 0 ? " Try " : ", "), createNodeLink(url, `node ${nodeId}`)]);
  const ageText = new Text(`The data below is ${formatDuration(ageSeconds)} old.`);
  updateChildren(getElement("stale"), links.length > 0 ? [ageText, ...links, new Text(".")] : [ageText]);
}
