// Shows the connected devices and the marked events of one store.

import { createBadge, createElement, formatNumber, renderTable, renderText } from "./dom.js";

const STATE_TONES = { live: "good", catching_up: "warning", stopped: "bad" };

const DEVICE_COLUMNS = [
  { title: "Client", getCell: (device) => device.client_id },
  { title: "Node", getCell: (device) => device.node_id },
  { title: "State", getCell: (device) => createBadge(device.state.replace("_", " "), STATE_TONES[device.state]) },
  { title: "Lag", isNumeric: true, getCell: (device) => formatNumber(device.lag) },
  { title: "Reducer", isNumeric: true, getCell: (device) => device.reducer_version },
  {
    title: "Last error",
    getCell: (device) =>
      device.last_error && createElement("code", { title: `Reported at ${device.last_error_time}` }, device.last_error),
  },
];

export function renderDevices({ devices = [], device_count = 0, unlisted_nodes, marked_seqs, may_omit_marks }) {
  const facts = [`${formatNumber(device_count)} connected`];
  if (devices.length < device_count) facts.push(`${formatNumber(devices.length)} shown`);
  if (unlisted_nodes) facts.push(`no list from node ${unlisted_nodes.join(", ")}`);
  if (marked_seqs) facts.push(`marked events: ${marked_seqs.join(", ")}`);
  if (may_omit_marks) facts.push("marked events may be missing");
  renderText("devices-summary", facts.join(" · "));
  renderTable("devices", DEVICE_COLUMNS, devices, "No device is connected.");
}
