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

/** The form for messages. */
export function withoutSecrets(node: string): string {
  return withoutPassword(node).replace(/\?.*/s, "");
}
