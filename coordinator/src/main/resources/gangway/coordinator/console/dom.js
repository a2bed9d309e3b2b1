// Builds and updates elements. Data only ever becomes text nodes and attribute values.

/** @import { Child } from "./types.js" */

/** @type {(children: Child[]) => (Node | string)[]} */
const removeSkipped = (children) => children.filter((child) => child !== false && child !== null);

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} [properties]
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...removeSkipped(children));
  return element;
}

/** @type {(className: string, ...children: Child[]) => HTMLDivElement} */
export const createDiv = (className, ...children) => createElement("div", { className }, ...children);

/** @type {(className: string, ...children: Child[]) => HTMLSpanElement} */
export const createSpan = (className, ...children) => createElement("span", { className }, ...children);

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function createSvg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...removeSkipped(children));
  return element;
}

/**
 * Makes the content of `parent` equal to `children`. It keeps the nodes that match, so that a refresh preserves the
 * focus, the text selection and scroll positions. Of the event handlers, only `onclick` is updated.
 *
 * @param {Element} parent
 * @param {Child[]} children
 */
export function updateChildren(parent, ...children) {
  const nodes = removeSkipped(children).map((child) => (typeof child === "string" ? new Text(child) : child));
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(node);
    } else if (
      current instanceof Element &&
      node instanceof Element &&
      current.tagName === node.tagName &&
      current.id === node.id
    ) {
      updateElement(current, node);
    } else if (!current.isEqualNode(node)) {
      current.replaceWith(node);
    }
  });
  [...parent.childNodes].slice(nodes.length).forEach((node) => node.remove());
}

/**
 * @param {Element} current
 * @param {Element} replacement
 */
function updateElement(current, replacement) {
  for (const name of new Set([...current.getAttributeNames(), ...replacement.getAttributeNames()])) {
    const value = replacement.getAttribute(name);
    if (value === null) {
      current.removeAttribute(name);
    } else if (value !== current.getAttribute(name)) {
      current.setAttribute(name, value);
    }
  }
  if (current instanceof HTMLElement && replacement instanceof HTMLElement) {
    current.onclick = replacement.onclick;
  }
  updateChildren(current, ...replacement.childNodes);
}
