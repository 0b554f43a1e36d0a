//! The vectors for how many witnesses a slot has and how many receipts save a fragment, by rules and set size, and for a
//! chain whose rules change.

use std::sync::Arc;

use serde_json::{Value, json};
use tidewater_client::{Preconfirmation, Verifier};
use tidewater_rules::*;

use crate::{
    vectors::{duty, pin},
    world::{gateway_key, key, user, vector_genesis},
};

/// The last zone is so small that it has to give witnesses who lead nearby.
fn members(size: u32) -> Vec<Member> {
    let member = |id| {
        let zone = format!("zone-{}", if id < 2 { 3 } else { id % 3 });
        Member {
            id,
            name: format!("g{id}"),
            key: gateway_key(id).public(),
            zone,
            ..vector_genesis().gateways[0].clone()
        }
    };
    (0..size).map(member).collect()
}

fn genesis_of(version: u32, size: u32) -> Genesis {
    let grace_ms = if version < 3 { vector_genesis().grace_ms } else { 0 };
    Genesis { version, grace_ms, gateways: members(size), ..vector_genesis() }
}

/// A genesis whose zones have these sizes.
fn in_zones(version: u32, sizes: &[usize]) -> Genesis {
    let mut genesis = genesis_of(version, sizes.iter().sum::<usize>() as u32);
    let zones = sizes.iter().enumerate().flat_map(|(zone, size)| vec![format!("zone-{zone}"); *size]);
    genesis.gateways.iter_mut().zip(zones).for_each(|(member, zone)| member.zone = zone);
    genesis
}

/// The same under version 7. Each letter is a gateway's provider, and a dot stands for none.
fn with_providers(sizes: &[usize], providers: &str) -> Genesis {
    let mut genesis = in_zones(PROVIDER_RULES, sizes);
    for (member, letter) in genesis.gateways.iter_mut().zip(providers.chars()).filter(|(_, letter)| *letter != '.') {
        *member = member.with_provider(Some(&letter.to_string()));
    }
    genesis
}

#[test]
fn draw() {
    let case = |genesis: Genesis| {
        let genesis = Genesis { lookahead_slots: 600, ..genesis };
        let (schedule, size) = (Schedule::new(genesis.clone()), genesis.gateways.len() as u64);
        let slots = (0..size + 2).chain(16 * size - 1..16 * size + 2);
        json!({ "genesis": genesis, "duties": slots.map(|slot| duty(&schedule, Slot(slot))).collect::<Vec<_>>() })
    };
    let sets = [(2, 9), (2, 15), (2, 30), (3, 8), (3, 10), (3, 11), (3, 14), (3, 15), (3, 30)];
    let zones: [&[usize]; 8] = [
        &[5, 2, 1],
        &[3, 3, 2, 2],
        &[4, 6, 1, 1],
        &[12, 1, 1, 1, 1],
        &[6, 5, 5],
        &[6, 5, 5, 2, 2],
        &[12, 12, 2, 2],
        &[9, 9, 9, 1],
    ];
    let chains =
        sets.map(|(version, size)| genesis_of(version, size)).into_iter().chain(zones.map(|sizes| in_zones(4, sizes)));
    let later = (5..=LATEST_RULES).map(|version| in_zones(version, &[8, 5, 4, 3, 2, 2]));
    let hosted = [
        with_providers(&[2, 2, 2, 2], "aaaaaaaa"),
        with_providers(&[3, 2, 2, 2, 1], "a..a.b.b.c"),
        with_providers(&[6, 6, 6, 6], "aabc..aabc..aab...abbc.."),
        with_providers(&[5, 5, 5, 5, 4], "abcabcabcabcabcabcabcabc"),
        // The zones' caps leave these providers more seats than their own.
        with_providers(&[5, 5, 7, 7], "aaaaaaaaaa"),
        with_providers(&[1, 1, 1, 1, 1, 1, 1, 1, 3, 3, 4, 4, 4, 4], "aaaaaaaaaaaaa"),
        with_providers(&[13, 5, 5, 3, 2], ""),
    ];
    let lopsided = [
        with_providers(&[12, 12, 4, 4], ""),
        with_providers(&[14, 14, 2, 2], "aabbbbbbbbbbbbaaccccccccccccaaaa"),
        with_providers(&[4, 3, 3, 3, 3, 3, 3], ""),
        with_providers(&[4, 4, 3], "abcabcabc"),
        with_providers(&[8, 3, 3, 3, 3], ""),
        with_providers(&[7, 7, 14, 2], "aaaaaaaaaaaaaa"),
    ];
    let by_losses =
        hosted.clone().into_iter().chain(lopsided).map(|genesis| Genesis { version: LOSS_RULES, ..genesis });
    let chains = chains.chain(later).chain(hosted).chain(by_losses);
    pin("draw.json", json!({ "sets": chains.map(case).collect::<Vec<_>>() }));
}

/// A chain whose set has another size in each epoch, and the cases made on it so far.
struct Chain {
    schedule: Schedule,
    epochs: Vec<Arc<SignedEpoch>>,
    valid: Vec<Value>,
    invalid: Vec<Value>,
}

impl Chain {
    fn new(version: u32, sizes: &[u32]) -> Chain {
        Chain::with_rules(genesis_of(version, sizes[0]), sizes[1..].iter().map(|size| (*size, None)))
    }

    /// Each later epoch has a size, and perhaps a version of the rules.
    fn with_rules(genesis: Genesis, later: impl IntoIterator<Item = (u32, Option<u32>)>) -> Chain {
        let (chain, mut schedule, mut epochs) = (genesis.chain(), Schedule::new(genesis.clone()), Vec::new());
        for (number, (size, rules)) in (1..).zip(later) {
            let first_slot = schedule.end_slot();
            let end_slot = first_slot + genesis.epoch_slots;
            let value = Epoch {
                number,
                first_slot,
                end_slot,
                seed: Hash::of(&[number as u8]),
                members: members(size),
                terms: rules.map(|rules| Terms { rules, claim_blocks: 9, ..genesis.terms() }),
            };
            let signatures = [0, 1].map(|replica| (replica, value.sign(&chain, &key(1, replica)))).to_vec();
            schedule.insert(value.clone());
            epochs.push(Arc::new(SignedEpoch { value, signatures }));
        }
        Chain { schedule, epochs, valid: Vec::new(), invalid: Vec::new() }
    }

    /// The promise of a slot's one entry, with the receipts of `signers`.
    fn promise(&self, slot: Slot, signers: &[GatewayId]) -> Promise {
        let chain = self.schedule.chain();
        let transaction = Transaction::sign(chain, &user(), 0, slot, b"").unwrap();
        let (parent, leader) = (Header::genesis(chain), gateway_key(self.schedule.duty(slot).unwrap().leader));
        let opening = Some((slot, Opening::new(Vec::new(), Basis::Closing(parent))));
        let header =
            *Fragment::sign(chain, &leader, &parent, opening, [&transaction].into_iter().collect(), false).header();
        let backing = Backing::Certificate { links: Vec::new(), certificate: self.receipts(header, signers) };
        Promise { id: transaction.id(), index: 0, fragment: header, path: Vec::new(), backing }
    }

    fn receipts(&self, header: SignedHeader, signers: &[GatewayId]) -> Arc<Certificate> {
        let chain = self.schedule.chain();
        let sign =
            |id: &GatewayId| (*id, Vote::sign(chain, &gateway_key(*id), *id, VoteKind::Receipt, header.id()).signature);
        let mut signatures: Vec<_> = signers.iter().map(sign).collect();
        signatures.sort_unstable();
        Arc::new(Certificate { kind: VoteKind::Receipt, header, signatures })
    }

    fn case(&mut self, name: String, slot: Slot, signers: &[GatewayId], valid: bool) {
        self.add(&name, self.promise(slot, signers), valid);
    }

    fn add(&mut self, name: &str, promise: Promise, valid: bool) {
        let slot = promise.fragment.slot;
        let holds_slot = |epoch: &&Arc<SignedEpoch>| (epoch.value.first_slot..epoch.value.end_slot).contains(&slot);
        let epochs = self.epochs.iter().filter(holds_slot).cloned().collect();
        let preconfirmation = Preconfirmation::new(self.schedule.chain(), promise, epochs, None);
        let verdict = preconfirmation.verify(&Verifier::new(self.schedule.genesis().clone()));
        assert_eq!(verdict.is_ok(), valid, "{name}: {verdict:?}");
        let cases = if valid { &mut self.valid } else { &mut self.invalid };
        cases.push(json!({ "name": name, "preconfirmation": preconfirmation }));
    }

    /// Adds the cases that show a slot to have this many witnesses, and to need this many receipts.
    fn expect(mut self, slot: Slot, witness_count: usize, receipts: usize) -> Chain {
        let Duty { leader, witnesses, .. } = *self.schedule.duty(slot).unwrap();
        assert_eq!(witnesses.len(), witness_count);
        let size = self.schedule.epoch(slot).unwrap().members.len() as GatewayId;
        let name = |what: String| format!("slot {slot}, in a set of {size}: {what}");
        let last = &witnesses[witness_count - receipts..];
        self.case(name(format!("{receipts} receipts")), slot, last, true);
        self.case(name(format!("{} receipts", receipts - 1)), slot, &last[1..], false);
        let stranger = (0..size).find(|id| *id != leader && !witnesses.contains(id)).unwrap_or(leader);
        self.case(name("one receipt is not a witness's".into()), slot, &[&last[1..], &[stranger]].concat(), false);
        self
    }

    fn into_json(self) -> Value {
        json!({ "genesis": self.schedule.genesis(), "valid": self.valid, "invalid": self.invalid })
    }
}

/// Epoch 0 ends at slot 8, and each later one has four slots.
#[test]
fn receipts() {
    let chains = [
        Chain::new(2, &[11]).expect(Slot(7), 7, 5),
        Chain::new(3, &[10, 11, 8]).expect(Slot(7), 7, 5).expect(Slot(8), 10, 7).expect(Slot(11), 10, 7).expect(
            Slot(12),
            7,
            5,
        ),
        Chain::new(3, &[16]).expect(Slot(1), 10, 7),
    ];
    pin("receipts.json", json!({ "chains": chains.map(Chain::into_json) }));
}

/// Slots 0 to 7 have version 2, slots 8 to 11 version 5, and the next four one that does not exist.
#[test]
fn versions() {
    let chain = Chain::with_rules(genesis_of(2, 12), [(12, Some(5)), (12, Some(1_000))]);
    let mut chain = chain.expect(Slot(7), 7, 5).expect(Slot(8), 10, 7);
    let (schedule, model) = (chain.schedule.clone(), chain.promise(Slot(8), &[]));
    let sign = |header: Header| {
        let leader = schedule.duty(header.slot).map_or(0, |duty| duty.leader);
        SignedHeader::sign(schedule.chain(), &gateway_key(leader), header)
    };
    let signed = |slot, time_ms, ledger_height| Promise {
        fragment: sign(Header { slot: Slot(slot), time_ms, ledger_height, ..*model.fragment }),
        backing: Backing::None,
        ..model.clone()
    };
    let end_ms = schedule.genesis().slot_start_ms(Slot(9));
    chain.add("a time at the slot's end, and a ledger height", signed(8, end_ms, 3), true);
    chain.add("a ledger height and no time", signed(8, 0, 3), true);
    chain.add("a time after the slot's end", signed(8, end_ms + 1, 0), false);
    chain.add("a time under version 2", signed(7, 1, 0), false);
    chain.add("a ledger height under version 2", signed(7, 0, 1), false);
    chain.add("a version that the verifier lacks", signed(12, 0, 0), false);

    let first = signed(8, end_ms - 5, 3);
    for (name, time_ms, ledger_height, valid) in [
        ("receipts for a child with a later time", end_ms, 3, true),
        ("receipts for a child with an earlier time", end_ms - 6, 3, false),
        ("receipts for a child with another ledger height", end_ms, 4, false),
    ] {
        let next =
            Header { sequence: 1, first_index: 1, parent: first.fragment.hash(), opening: None, ..*first.fragment };
        let child = sign(Header { time_ms, ledger_height, closing: true, ..next });
        let certificate = chain.receipts(child, &schedule.duty(Slot(8)).unwrap().witnesses);
        chain.add(
            name,
            Promise { backing: Backing::Certificate { links: Vec::new(), certificate }, ..first.clone() },
            valid,
        );
    }

    let value = Block {
        height: 4,
        time_ms: end_ms,
        parent: Hash::ZERO,
        tip: first.fragment.id(),
        settled: 1,
        fragment_count: 1,
        fragments_root: first.fragment.hash(),
        state_root: Hash::ZERO,
        queue: Some(Queue { count: 2, hash: Hash::of(b"queue") }),
    };
    let signatures = [0, 1].map(|replica| (replica, value.sign(schedule.chain(), &key(1, replica)))).to_vec();
    for (name, queue, valid) in [("a block with a queue", value.queue, true), ("that block without it", None, false)] {
        let block = Arc::new(SignedBlock { value: Block { queue, ..value }, signatures: signatures.clone() });
        chain.add(
            name,
            Promise { backing: Backing::Block { block, offset: 0, path: Vec::new() }, ..first.clone() },
            valid,
        );
    }
    pin("versions.json", json!({ "chains": [chain.into_json(), adopting_each_version().into_json()] }));
}

/// Its genesis has version 5, and each later epoch the next.
fn adopting_each_version() -> Chain {
    let chain = Chain::with_rules(genesis_of(5, 16), (6..=LATEST_RULES).map(|version| (16, Some(version))));
    let last_slots = Vec::from_iter(chain.schedule.epochs().map(|epoch| epoch.end_slot - 1));
    last_slots.into_iter().fold(chain, |chain, slot| chain.expect(slot, 10, 7))
}

/// A verifier refuses a version that its specification lacks, and new chains start on the newest.
#[test]
fn the_formats_page_and_the_vectors_have_the_newest_version() {
    let (page, newest) = (include_str!("../../../../docs/reference/formats.md"), LATEST_RULES);
    for words in [format!("1 to {newest}, and {newest} on new chains"), format!("\n| {newest} | ")] {
        assert!(page.contains(&words), "docs/reference/formats.md lacks `{words}`");
    }
    let ranges = page.lines().filter_map(|row| row.strip_prefix("| ")?.split_once(" | ")?.0.split_once(" to "));
    let ends = Vec::from_iter(ranges.filter_map(|(_, last)| last.parse::<u32>().ok()));
    assert!(!ends.is_empty() && ends.iter().all(|last| *last == newest), "its tables end at the versions {ends:?}");
    assert!(include_str!("../../../../vectors/draw.json").contains(&format!("\"version\":{newest}}}")));
    assert!(include_str!("../../../../vectors/versions.json").contains(&format!("\"rules\":{newest},")));
    assert!(
        include_str!("../../../../clients/typescript/src/schedule.ts").contains(&format!("LATEST_RULES = {newest};"))
    );
    assert!(include_str!("../../../../testing/audit/formats.py").contains(&format!("LATEST_RULES = {newest}\n")));
}
