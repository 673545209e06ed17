// Keeps the scroll position and the tables' pages of each entry of the tab's history, also over a reload.

const STORAGE_KEY = "positions";
const MAX_ENTRY_COUNT = 100;

/** The page of each table of the current view, by the table's key. */
export const pageIndices = new Map();
let entryId = null;
let pendingScrollY = null;

history.scrollRestoration = "manual"; // The browser would scroll before the view has its rows.

const readPositions = () => JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? "[]");

/** Stores the position of the entry that `loadPosition` has last seen. */
export function savePosition() {
  const position = { entryId, scrollY: pendingScrollY ?? scrollY, pageIndices: [...pageIndices] };
  const others = readPositions().filter((item) => item.entryId !== entryId);
  sessionStorage.setItem(STORAGE_KEY, JSON.stringify([...others, position].slice(-MAX_ENTRY_COUNT)));
}

/** Takes the stored position of the current entry. A new entry begins at the top, on first pages. */
export function loadPosition() {
  entryId = history.state ?? Math.random();
  history.replaceState(entryId, "");
  const position = readPositions().find((item) => item.entryId === entryId);
  pendingScrollY = position?.scrollY ?? 0;
  pageIndices.clear();
  for (const [key, index] of position?.pageIndices ?? []) pageIndices.set(key, index);
}

/** Scrolls to the loaded position, once. Call this when the view has its full height. */
export function restoreScroll() {
  if (pendingScrollY !== null) scrollTo(0, pendingScrollY);
  pendingScrollY = null;
}
