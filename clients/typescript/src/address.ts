/** A node's URL may have credentials for a proxy, as a user and password or as a query. */

/** Where a request for `path` goes, and with which headers. The path may have a query of its own. */
export function target(node: string, path = ""): { url: string; headers: Record<string, string> } {
  const { origin, pathname, search, username, password } = new URL(node);
  const unescape = (_: string, digits: string) => String.fromCharCode(parseInt(digits, 16));
  const pair = `${username}:${password}`.replace(/%([0-9a-f]{2})/gi, unescape);
  const query = path.includes("?") ? search.replace("?", "&") : search;
  return {
    url: path ? `${origin}${pathname.replace(/\/*$/, "")}/${path}${query}` : withoutPassword(node),
    headers: pair === ":" ? {} : { authorization: `Basic ${btoa(pair)}` },
  };
}

export function withoutPassword(node: string): string {
  return node.replace(/^([^/]*\/\/)?[^/?#]*@/, "$1");
}

/** An `@` after the host may end a password, which has passed for a host and a path. */
export function isUsable(node: string): boolean {
  if (!URL.canParse(node) || !/^https?:/.test(node)) return false;
  const { pathname, hash } = new URL(node);
  return !(pathname + hash).includes("@");
}

/** The form for messages, also of a URL that does not parse. An `@` after a `?` may end a password or lie in a query. */
export function withoutSecrets(node: string): string {
  const [scheme = ""] = /^https?:\/\//.exec(node) ?? [];
  const end = node.includes("?") ? node.indexOf("?") : node.length;
  return scheme + node.slice(Math.max(scheme.length, node.lastIndexOf("@") + 1), end);
}
