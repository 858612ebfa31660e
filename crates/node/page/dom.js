// Shared with the test network's playground. All text goes in as text, so nothing that a peer says can become markup.
"use strict";

const SVG_TAGS = new Set(["svg", "g", "rect", "line", "circle", "path", "text"]);
const byId = (id) => document.getElementById(id);

/** An element. `tag` may name classes, as in `td.number`. Children that are false or null are left out. */
function h(tag, ...children) {
  const [name, ...classes] = tag.split(".").filter(Boolean);
  const element = SVG_TAGS.has(name)
    ? document.createElementNS("http://www.w3.org/2000/svg", name)
    : document.createElement(name);
  if (classes.length) element.classList.add(...classes);
  for (const child of children.flat(Infinity)) {
    if (child?.constructor === Object) Object.entries(child).forEach((entry) => element.setAttribute(...entry));
    else if (child !== false && child != null) element.append(child);
  }
  return element;
}

/** Gives an element these children by changing only what differs, so that a selection and the focus survive. */
function show(parent, ...children) {
  const fresh = [...h("div", children).childNodes];
  fresh.forEach((node, at) => {
    const old = parent.childNodes[at];
    if (!old) parent.append(node);
    else if (old.nodeName !== node.nodeName) old.replaceWith(node);
    else if (!old.isEqualNode(node)) update(old, node);
  });
  while (parent.childNodes.length > fresh.length) parent.lastChild.remove();
}

function update(old, node) {
  if (node.nodeType === Node.TEXT_NODE) return void (old.data = node.data);
  old.getAttributeNames().filter((name) => !node.hasAttribute(name)).forEach((name) => old.removeAttribute(name));
  node.getAttributeNames().forEach((name) => old.setAttribute(name, node.getAttribute(name)));
  show(old, ...node.childNodes);
}

/** Calls `step` again and again, never twice at once, and not while the tab is hidden. */
async function poll(pauseMs, step) {
  for (;;) {
    if (!document.hidden) await step();
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}

const count = (number) => Math.round(number).toLocaleString("en");
const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
const delay = (ms) => (ms < 1000 ? `${ms} ms` : `${+(ms / 1000).toFixed(1)} s`);
const bar = (tone, share) => h(`svg.bar.${tone}`, { "aria-hidden": true }, h("rect", { width: `${100 * share}%`, height: "100%" }));
