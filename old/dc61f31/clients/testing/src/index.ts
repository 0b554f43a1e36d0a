/** What the tests of the client, the example and the live page share. */

export { launchChromium } from "./browser.js";
export { Devnet, type DevnetNode } from "./devnet.js";
export { ownHost, ROOT, seeded, until, vectorText } from "./support.js";
