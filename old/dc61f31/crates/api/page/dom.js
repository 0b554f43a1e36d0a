/** Building and formatting. Strings only ever become text nodes. */

/** @param {string} id */
export function byId(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no #${id}`);
  return element;
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function el(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/**
 * Replaces only the children that differ, so that a selection or the focus survives.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function fill(parent, children) {
  for (const [place, child] of children.entries()) {
    const old = parent.children[place];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  }
  while (parent.children.length > children.length) parent.lastElementChild?.remove();
}

/** @param {[string, Node | string][]} facts */
export function terms(facts) {
  return facts.flatMap(([name, value]) => [el("dt", "", name), el("dd", "", value)]);
}

/** @param {number} number */
export function count(number) {
  return Math.round(number).toLocaleString("en-US");
}

/**
 * @param {number} number
 * @param {string} one
 * @param {string} many
 */
export function counted(number, one, many = `${one}s`) {
  return `${count(number)} ${number === 1 ? one : many}`;
}

/** @param {number} number */
export function compact(number) {
  return number.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });
}

/** @param {number} ms */
export function duration(ms) {
  return ms >= 1000 ? `${compact(ms / 1000)} s` : `${Number(ms.toFixed(ms < 10 ? 1 : 0))} ms`;
}

/** @param {string} transaction in hex */
export function senderOf(transaction) {
  return transaction.slice(2 * 9, 2 * 41);
}

/**
 * A transaction's payload as text if it is UTF-8, and otherwise as hex. Characters that are invisible or that reorder
 * their neighbours are spelt out.
 * @param {string} transaction in hex
 * @param {number} limit in bytes
 */
export function payloadOf(transaction, limit) {
  const hex = transaction.slice(2 * (transaction.startsWith("02") ? 101 : 61), -2 * 64);
  const [shown, cut] = [hex.slice(0, 2 * limit), hex.length > 2 * limit];
  const bytes = Uint8Array.from(shown.match(/../g) ?? [], (byte) => parseInt(byte, 16));
  let text;
  try {
    text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes, { stream: cut });
    text = text.replace(/[\p{C}\p{Zl}\p{Zp}]/gu, (hidden) => `\\u{${(hidden.codePointAt(0) ?? 0).toString(16)}}`);
  } catch {
    text = `0x${shown}`;
  }
  return el("code", "payload", cut ? `${text}… (${count(hex.length / 2)} bytes)` : text);
}
