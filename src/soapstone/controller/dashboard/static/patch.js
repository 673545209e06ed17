// Updates the DOM in place, so that scroll positions, focus and the selection survive a refresh.

/** Siblings with equal keys are matched in order. */
function getKey(node) {
  return `${node.nodeName} ${node.id || node.dataset?.key || node.classList?.[0] || ""}`;
}

/** A selection in `node` keeps its offsets. One that reached the end of the text still does. */
function patchText(node, text) {
  if (node.data === text) return;
  const range = getSelection().rangeCount ? getSelection().getRangeAt(0) : {};
  const { startContainer, startOffset, endContainer, endOffset } = range;
  const previousLength = node.length;
  const mapOffset = (offset) => (offset === previousLength ? text.length : Math.min(offset, text.length));
  node.data = text;
  if (endContainer === node) range.setEnd(node, mapOffset(endOffset));
  if (startContainer === node) range.setStart(node, mapOffset(startOffset));
}

/** Makes `node` equal to the detached node `source`, whose children it may take. */
export function patchNode(node, source) {
  if (node.nodeType === Node.TEXT_NODE) return patchText(node, source.data);
  for (const name of node.getAttributeNames()) if (!source.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of source.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  node.onclick = source.onclick;
  patchChildren(node, [...source.childNodes]);
}

/** Makes the children of `parent` equal to `sources`, and reuses those with the same key. */
export function patchChildren(parent, sources) {
  const unmatched = Map.groupBy(parent.childNodes, getKey);
  const children = sources.map((source) => {
    const child = unmatched.get(getKey(source))?.shift();
    if (child) patchNode(child, source);
    return child ?? source;
  });
  for (const child of [...unmatched.values()].flat()) child.remove();
  let cursor = parent.firstChild;
  for (const child of children) {
    if (child === cursor || canSkipTo(cursor, child)) cursor = child.nextSibling;
    else parent.insertBefore(child, cursor);
  }
}

/** Moving `child` would clear its focus or selection, so the siblings from `cursor` on move instead. */
function canSkipTo(cursor, child) {
  const isInUse = child.contains(document.activeElement) || child.contains(getSelection().anchorNode);
  return isInUse && Boolean(cursor?.compareDocumentPosition(child) & Node.DOCUMENT_POSITION_FOLLOWING);
}
