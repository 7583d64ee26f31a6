// Updates the document in place, which keeps focus, selection and scrolling.

const getIdentity = (node) => `${node.nodeName} ${node.id ?? ""} ${node.dataset?.key ?? ""}`;

/** Makes the children of `parent` equal to `nodes`. An existing child is reused for a node with its name, ID and key. */
export function updateChildren(parent, nodes) {
  const unusedByIdentity = new Map();
  for (const child of parent.childNodes) {
    const identity = getIdentity(child);
    unusedByIdentity.set(identity, [...(unusedByIdentity.get(identity) ?? []), child]);
  }
  const children = nodes.map((node) => {
    const existing = unusedByIdentity.get(getIdentity(node))?.shift();
    return existing ? updateNode(existing, node) : node;
  });
  [...unusedByIdentity.values()].flat().forEach((child) => child.remove());
  orderChildren(parent, children);
}

/** Moving a node drops its selection and focus, so the other children are moved around the one that has them. */
function orderChildren(parent, children) {
  const selection = getSelection();
  const activeNode = selection.isCollapsed ? document.activeElement : selection.anchorNode;
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next || child.contains(activeNode)) {
      next = child.nextSibling;
    } else {
      parent.insertBefore(child, next);
    }
  }
}

/** A library owns the children of an element with `data-external`, and the user owns the attribute `open`. */
function updateNode(existing, node) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (existing.data !== node.data) {
      existing.data = node.data;
    }
  } else if (!node.hasAttribute("data-external") && !existing.isEqualNode(node)) {
    node.toggleAttribute("open", existing.hasAttribute("open"));
    updateAttributes(existing, node);
    updateChildren(existing, [...node.childNodes]);
  }
  return existing;
}

function updateAttributes(existing, node) {
  for (const name of new Set([...existing.getAttributeNames(), ...node.getAttributeNames()])) {
    if (!node.hasAttribute(name)) {
      existing.removeAttribute(name);
    } else if (existing.getAttribute(name) !== node.getAttribute(name)) {
      existing.setAttribute(name, node.getAttribute(name));
    }
  }
}
