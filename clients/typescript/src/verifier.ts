import { hexToBytes } from "@noble/hashes/utils.js";

import { parseJson } from "./codec.js";
import { isSignedBy, type Purpose, signedBytes, tagged, toHex } from "./crypto.js";
import { check, UnknownSlotError } from "./errors.js";
import { Block, Epoch, Genesis } from "./formats.js";
import type { Backing, Certificate, Evidence, Header, Level, Page } from "./formats.js";
import type { Signatures, SignedBlock, SignedEpoch, SignedHeader } from "./formats.js";
import { certificateOf, covers, endOf, fragmentId, headerHash, isChain, levelOf, reaches } from "./fragment.js";
import { merkleRoot, rootOfRun } from "./merkle.js";
import { Recent } from "./recent.js";
import { checkEpoch, drawDuty, type Duty, firstEpoch, isAscending, quorum, rulesOf, SLOT_MS } from "./schedule.js";
import { parseTransaction, type Transaction } from "./transaction.js";

export interface Entry extends Transaction {
  index: number;
  slot: number;
}

export interface Fragment {
  header: Header;
  hash: string;
  entries: Entry[];
}

/** Checks evidence against a genesis file, with no network. Each check throws `InvalidError`. */
export class Verifier {
  readonly genesis: Genesis;
  readonly chain: string;
  readonly #first: Epoch;
  /** The one used last comes last, so none is dropped between a check and the use of what was checked. */
  readonly #epochs = new Recent<number, SignedEpoch>(256);
  readonly #duties = new Recent<number, Duty>(64);
  /** Signatures that have verified. All of a fragment's promises share theirs. */
  readonly #valid = new Recent<string, true>(4096);

  /** `genesis` is the text of the genesis file. */
  constructor(genesis: string) {
    this.genesis = Genesis.read(parseJson(genesis));
    check(this.genesis.version > 0, "the genesis version is 0");
    this.chain = tagged("genesis", Genesis, this.genesis);
    this.#first = firstEpoch(this.genesis, this.chain);
    checkEpoch(this.#first);
    rulesOf(this.genesis, this.#first, 0);
  }

  addEpoch(signed: SignedEpoch) {
    this.#statement("epoch", tagged("epoch", Epoch, signed.value), signed.signatures);
    checkEpoch(signed.value);
    this.#epochs.set(signed.value.number, signed);
  }

  /** Undefined in the epoch of the genesis, which nobody signs. */
  signedEpoch(slot: number): SignedEpoch | undefined {
    if (slot < this.#first.end_slot) return undefined;
    const signed = [...this.#epochs.values()].findLast(
      ({ value }) => value.first_slot <= slot && slot < value.end_slot,
    );
    if (!signed) throw new UnknownSlotError(slot);
    this.#epochs.set(signed.value.number, signed);
    return signed;
  }

  epoch(slot: number): Epoch {
    return this.signedEpoch(slot)?.value ?? this.#first;
  }

  duty(slot: number): Duty {
    const duty = this.#duties.get(slot) ?? drawDuty(this.genesis, this.epoch(slot), slot);
    this.#duties.set(slot, duty);
    return duty;
  }

  block({ value, signatures }: SignedBlock): Block {
    this.#statement("block", tagged("block", Block, value), signatures);
    return value;
  }

  /** Checks that the log is final up to the certificate's fragment. */
  checkpoint(certificate: Certificate) {
    check(certificate.kind === "checkpoint", "receipts do not make the log final");
    this.#certificate(certificate);
  }

  /** Returns the level that the promise proves. */
  promise({ id, index, fragment, path, backing }: Evidence): Level {
    const { count, first_index, entries_root } = fragment.header;
    check(rootOfRun(count, index - first_index, [id], path) === entries_root, "the fragment lacks that entry");
    this.#backed(fragment, backing);
    return levelOf(backing);
  }

  /** Returns the entries from `index` on, if the page answers a read of that index at that level. */
  page(page: Page, index: number, level: Level): Entry[] {
    const first = page.fragments.find(({ fragment }) => fragment.header.count > 0)?.fragment.header;
    check(first && first.first_index <= index && index < endOf(first), "the page starts at another entry");
    const all = this.fragments(page, level, first).map(({ entries }) => entries);
    return all.flat().slice(index - first.first_index);
  }

  /** Returns a page's fragments, if its evidence shows that level from the fragment `first` on. */
  fragments({ fragments, backing }: Page, level: Level, first = fragments[0]?.fragment.header): Fragment[] {
    const last = fragments.at(-1)?.fragment;
    check(first && last, "the page is empty");
    check(isChain(fragments.map(({ fragment }) => fragment.header)), "the page's fragments are not one chain");
    check(backing !== "none" && reaches(levelOf(backing), level), "the page's level is too low");
    const certificate = certificateOf(backing);
    check(!certificate || covers(certificate, first), "the certificate does not cover the whole page");
    this.#backed(last, backing);
    return fragments.map(({ fragment: { header }, transactions }, number) => {
      const { slot, first_index } = header;
      const entries = transactions.map((bytes, place) =>
        Object.assign(parseTransaction(bytes), { index: first_index + place, slot }),
      );
      const whole = entries.length === header.count && merkleRoot(entries.map(({ id }) => id)) === header.entries_root;
      check(whole, "the transactions are not the fragment's");
      return { header, hash: fragments[number + 1]?.fragment.header.parent ?? headerHash(header), entries };
    });
  }

  #backed(fragment: SignedHeader, backing: Backing) {
    this.#header(fragment);
    if (backing === "none") return;
    if ("block" in backing) {
      const { block, offset, path } = backing.block;
      const root = rootOfRun(block.value.fragment_count, offset, [headerHash(fragment.header)], path);
      check(root === this.block(block).fragments_root, "the block lacks that fragment");
      return;
    }
    const { links, certificate } = backing.certificate;
    const certified = certificate.header;
    const same = headerHash(certified.header) === headerHash(fragment.header);
    const linked = (same && links.length === 0) || isChain([fragment.header, ...links, certified.header]);
    check(linked && covers(certificate, fragment.header), "the certificate does not cover the fragment");
    this.#certificate(certificate);
  }

  #header({ header, signature }: SignedHeader) {
    check(header.slot > 0 && (header.opening !== null) === (header.sequence === 0), "the header is malformed");
    const { slot, time_ms = 0, ledger_height = 0 } = header;
    const mayHaveTime = rulesOf(this.genesis, this.epoch(slot), slot) >= 5;
    check(mayHaveTime || time_ms + ledger_height === 0, "a header has a time before version 5");
    check(time_ms <= this.genesis.time_ms + (slot + 1) * SLOT_MS, "a header's time is after its slot");
    this.#signature("header", this.duty(header.slot).leader.key, fragmentId(header), signature);
  }

  #certificate({ kind, header, signatures }: Certificate) {
    this.#header(header);
    const { slot } = header.header;
    const duty = this.duty(slot);
    const epoch = this.epoch(slot);
    const [signers, least] = kind === "receipt" ? [duty.witnesses, duty.receipts] : [epoch.members, quorum(epoch)];
    const keyOf = (id: number) => signers.find((member) => member.id === id)?.key;
    this.#signatures(kind, fragmentId(header.header), signatures, least, keyOf);
  }

  #statement(purpose: "epoch" | "block", hash: string, signatures: Signatures) {
    const { ledger } = this.genesis;
    this.#signatures(purpose, hexToBytes(hash), signatures, Math.floor(ledger.length / 2) + 1, (n) => ledger[n]?.key);
  }

  #signatures(
    purpose: Purpose,
    message: Uint8Array,
    all: Signatures,
    least: number,
    keyOf: (signer: number) => string | undefined,
  ) {
    check(all.length >= least, `too few ${purpose} signatures`);
    check(isAscending(all.map(([signer]) => signer)), `the ${purpose} signers are not ascending`);
    for (const [signer, signature] of all) {
      const key = keyOf(signer);
      check(key, `signer ${signer} has no say in this ${purpose}`);
      this.#signature(purpose, key, message, signature);
    }
  }

  #signature(purpose: Purpose, key: string, message: Uint8Array, signature: string) {
    const name = `${purpose} ${key} ${signature} ${toHex(message)}`;
    if (this.#valid.has(name)) return;
    check(isSignedBy(key, signature, signedBytes(purpose, this.chain, message)), `a wrong ${purpose} signature`);
    this.#valid.set(name, true);
  }
}
