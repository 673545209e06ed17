// Builds DOM nodes. Strings always become text nodes, so no name can become markup.

import { patchNode } from "./patch.js";
import { pageIndices } from "./positions.js";

const PAGE_SIZE = 50;

export function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child !== null && child !== undefined));
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createCard(title, ...children) {
  return createElement("section", { class: "card", "data-key": title }, createElement("h2", {}, title), ...children);
}

export function createNote(text) {
  return createElement("p", { class: "muted" }, text);
}

export function createLabel(kind, text = kind) {
  return createElement("span", { class: `label ${kind}` }, text);
}

/** Links to the view with the name `view` and the URL parameters `parameters`. */
export function createLink(text, view, parameters) {
  return createElement("a", { href: `#/${view}?${new URLSearchParams(parameters)}` }, text);
}

export function createNodeLink(name) {
  return fillElement(createLink(name, "events", { node: name }), { class: "name" }, []);
}

/** Each of `tiles` has a title, a value, a detail, and optionally whether it `isAlarming`. */
export function createTiles(tiles) {
  const cards = tiles.map(([title, value, detail, isAlarming]) =>
    createElement("div", { class: isAlarming ? "card alarming" : "card" },
      createNote(title), createElement("strong", {}, value), createNote(detail)));
  return createElement("div", { class: "tiles" }, cards);
}

/** A paged table. `columns` maps titles to cell builders, and `key` identifies the table, as `getRowKey` does a row. */
export function createTable(key, columns, items, getRowKey) {
  const pageCount = Math.ceil(items.length / PAGE_SIZE);
  const pageIndex = Math.min(pageIndices.get(key) ?? 0, pageCount - 1);
  const start = pageIndex * PAGE_SIZE;
  const titles = Object.keys(columns).map((title) => createElement("th", {}, title));
  const rows = items.slice(start, start + PAGE_SIZE).map((item) =>
    createElement("tr", { "data-key": getRowKey(item) },
      Object.entries(columns).map(([title, build]) => createElement("td", { "data-title": title }, build(item)))));
  const table = createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, titles)), createElement("tbody", {}, rows));
  const container = createElement("div", { id: key }, table);
  const createButton = (text, index) => {
    const button = createElement("button", index < 0 || index >= pageCount ? { disabled: "" } : {}, text);
    button.onclick = () => {
      pageIndices.set(key, index);
      patchNode(document.getElementById(key), createTable(key, columns, items, getRowKey));
    };
    return button;
  };
  if (pageCount > 1) {
    container.append(createElement("div", { class: "pager" },
      createButton("Previous", pageIndex - 1), createButton("Next", pageIndex + 1),
      createNote(`${start + 1} to ${start + rows.length} of ${items.length}`)));
  }
  return container;
}
