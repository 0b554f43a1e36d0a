import { encode } from "./codec.js";
import { tagged } from "./crypto.js";
import { type Backing, type Certificate, FragmentId, Header, type Level } from "./formats.js";

const LEVELS: readonly Level[] = ["signed", "saved", "final", "settled"];

export function reaches(level: Level, wanted: Level): boolean {
  return LEVELS.indexOf(level) >= LEVELS.indexOf(wanted);
}

export function certificateOf(backing: Backing): Certificate | undefined {
  return backing !== "none" && "certificate" in backing ? backing.certificate.certificate : undefined;
}

export function levelOf(backing: Backing): Level {
  if (backing === "none") return "signed";
  if ("block" in backing) return "settled";
  return backing.certificate.certificate.kind === "receipt" ? "saved" : "final";
}

export function headerHash(header: Header): string {
  return tagged("header", Header, header);
}

/** What leaders and witnesses sign. */
export function fragmentId(header: Header): Uint8Array {
  return encode(FragmentId, { position: header, hash: headerHash(header) });
}

export function endOf(header: Header): number {
  return header.first_index + header.count;
}

export function follows(child: Header, parent: Header): boolean {
  const raised = (child.ledger_height ?? 0) - (parent.ledger_height ?? 0);
  const placed =
    child.sequence === 0
      ? parent.slot < child.slot && raised >= 0
      : parent.slot === child.slot && parent.sequence === child.sequence - 1 && !parent.closing && raised === 0;
  const inTime = (child.time_ms ?? 0) >= (parent.time_ms ?? 0);
  return placed && inTime && child.first_index === endOf(parent) && child.parent === headerHash(parent);
}

/** Whether `one` has a later position than `other`, as each of its descendants has. */
export function isLater(one: Header, other: Header): boolean {
  return one.slot > other.slot || (one.slot === other.slot && one.sequence > other.sequence);
}

/** Whether a final log that ends at `checkpoint` can never have `fragment`, since it is past it and shorter. */
export function outruns(checkpoint: Header, fragment: Header): boolean {
  return !isLater(fragment, checkpoint) && endOf(checkpoint) < endOf(fragment);
}

export function isChain(headers: readonly Header[]): boolean {
  return headers.every((header, place) => {
    const parent = headers[place - 1];
    return !parent || follows(header, parent);
  });
}

/** Whether a certificate for a descendant of `ancestor` speaks for it too. */
export function covers(certificate: Certificate, ancestor: Header): boolean {
  return certificate.kind === "checkpoint" || certificate.header.header.slot === ancestor.slot;
}
