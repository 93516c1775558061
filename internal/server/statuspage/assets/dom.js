// Builds elements. Strings always become text nodes, never markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const createBadge = (text, tone = "") => createElement("span", { className: `badge ${tone}` }, text);

/** Keeps the present children if they equal the new ones, so that a selection or the focus survives a refresh. */
export function updateChildren(parent, children) {
  const present = [...parent.childNodes];
  if (present.length !== children.length || children.some((child, index) => !child.isEqualNode(present[index]))) {
    parent.replaceChildren(...children);
  }
}

/** A column is {title, getCell, isNumeric}. */
export function renderTable(id, columns, rows, emptyText) {
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      {},
      ...columns.map((column) =>
        createElement(tag, { className: column.isNumeric ? "number" : "" }, getContent(column)),
      ),
    );
  const body = rows.map((row) => createRow("td", (column) => column.getCell(row) ?? "–"));
  if (rows.length === 0) {
    body.push(createElement("tr", {}, createElement("td", { colSpan: columns.length, className: "muted" }, emptyText)));
  }
  updateChildren(getElement(id), [
    createElement(
      "thead",
      {},
      createRow("th", (column) => column.title),
    ),
    createElement("tbody", {}, ...body),
  ]);
}

export const formatNumber = (value) => value?.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });

export function formatSize(size) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(size, 1)) / 10), units.length - 1);
  return `${formatNumber(size / 1024 ** exponent)} ${units[exponent]}`;
}

export function formatDuration(seconds) {
  const units = [
    ["d", 86400],
    ["h", 3600],
    ["min", 60],
  ];
  const [name, length] = units.find(([, length]) => seconds >= 2 * length) ?? ["s", 1];
  return `${Math.floor(seconds / length)} ${name}`;
}
