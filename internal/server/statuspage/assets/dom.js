// Builds elements. Strings always become text nodes, never markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const createBadge = (text, tone = "") => createElement("span", { className: `badge ${tone}` }, text);

/**
 * Makes the children of parent equal to children. It reuses the present nodes, matched by data-key
 * or else by index, so that the focus, a selection and a click in progress survive a refresh.
 */
export function updateChildren(parent, children) {
  const getKey = (node, index) => JSON.stringify([node.nodeName, node.dataset?.key ?? index]);
  const present = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const updated = new Set(children.map((child, index) => updateNode(present.get(getKey(child, index)), child)));
  for (const node of [...parent.childNodes].filter((node) => !updated.has(node))) {
    if (node.contains(document.activeElement)) moveFocus(parent);
    node.remove();
  }
  for (const [index, node] of [...updated].entries()) {
    while (parent.childNodes[index] !== node) {
      // A node that moves loses the focus, so the others move around it.
      if (node.contains(document.activeElement)) parent.childNodes[index].remove();
      else parent.insertBefore(node, parent.childNodes[index] ?? null);
    }
  }
}

function updateNode(present, expected) {
  if (!present || present.isEqualNode(expected)) return present ?? expected;
  if (present.nodeType === Node.TEXT_NODE) return expected;
  for (const name of present.getAttributeNames()) {
    if (name !== "tabindex" && !expected.hasAttribute(name)) present.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) present.setAttribute(name, value);
  updateChildren(present, [...expected.childNodes]);
  return present;
}

export function moveFocus(element) {
  element.tabIndex = -1;
  element.focus({ preventScroll: true });
}

export const renderText = (id, text) => updateChildren(getElement(id), [new Text(text)]);

/** Hides the element if text is empty. */
export function renderNotice(id, text) {
  renderText(id, text);
  getElement(id).hidden = !text;
}

/** A column is {title, getCell, isNumeric}. getKey identifies a row whose index may change. */
export function renderTable(id, columns, rows, emptyText, getKey = (_row, index) => index) {
  function createRow(tag, key, getContent) {
    const cells = columns.map((column) => {
      const cell = createElement(tag, { className: column.isNumeric ? "number" : "" }, getContent(column));
      cell.dataset.title = column.title;
      cell.toggleAttribute("data-missing", cell.textContent === "–");
      return cell;
    });
    const row = createElement("tr", {}, ...cells);
    row.dataset.key = key;
    return row;
  }
  const body = rows.map((row, index) => createRow("td", getKey(row, index), (column) => column.getCell(row) ?? "–"));
  if (rows.length === 0) {
    body.push(createElement("tr", {}, createElement("td", { colSpan: columns.length, className: "muted" }, emptyText)));
  }
  updateChildren(getElement(id), [
    createElement(
      "thead",
      {},
      createRow("th", "", (column) => column.title),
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
