//! Builds the shared test vectors, checks each verdict in them, and holds the files against the result.

use std::{fs, path::Path, sync::Arc};

use bytes::BytesMut;
use serde_json::{Value, json};
use tidewater_api::Ledger;
use tidewater_client::{
    Preconfirmation, Verifier,
    stream::{Answer, Placed, Run, encode_answer, encode_submission},
    wire::{Judgement, Page, PageFragment},
};
use tidewater_inbox::{Claim, Fate, Query, Request};
use tidewater_rules::*;

use crate::{
    losses::{lose, lose_in, on_backups, pass_over, wiped_and_signed_off},
    world::{World, gateway_key, genesis, user},
};

/// Writes each case on a line of its own.
pub fn pin(name: &str, value: Value) {
    let field = |(name, value): (&String, &Value)| match value.as_array() {
        Some(cases) => {
            format!("\"{name}\": [\n{}\n]", cases.iter().map(Value::to_string).collect::<Vec<_>>().join(",\n"))
        }
        None => format!("\"{name}\": {value}"),
    };
    let text = format!("{{\n{}\n}}\n", value.as_object().unwrap().iter().map(field).collect::<Vec<_>>().join(",\n"));
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../vectors").join(name);
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        fs::write(&path, text).unwrap();
    }
    let pinned: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    assert!(pinned == value, "vectors/{name} no longer matches the code, so a format has changed");
}

fn changed<T: Clone>(value: &T, change: impl FnOnce(&mut T)) -> T {
    let mut value = value.clone();
    change(&mut value);
    value
}

pub fn duty(schedule: &Schedule, slot: Slot) -> Value {
    schedule.duty(slot).map(|d| json!({ "slot": slot, "leader": d.leader, "witnesses": d.witnesses[..] })).unwrap()
}

/// Entries 0 to 4 are settled in epoch 0. In slot 8, entries 5 to 11 are settled, 12 to 17 final, and 18 to 20 saved.
/// Entries 21 and 22 are saved in slot 9.
fn history() -> Arc<World> {
    let world = World::new();
    world.save(&world.transactions(5, 3));
    world.leave_genesis_epoch();
    world.save(&world.transactions(7, 2));
    world.settle();
    [4, 0, 2].iter().for_each(|count| drop(world.save(&world.transactions(*count, 1))));
    world.finalize();
    world.save(&world.transactions(3, 0));
    world.save_in(Slot(9), &world.transactions(2, 4));
    world
}

#[test]
fn basics() {
    let (world, chain) = (history(), genesis().chain());
    pin("genesis.json", json!(genesis()));
    let tree = |(count, first, end): (u8, usize, usize)| {
        let leaves: Vec<Hash> = (0..count).map(|n| Hash::of(&[n])).collect();
        let tree = merkle::Tree::new(&leaves);
        json!({ "leaves": leaves, "root": tree.root(), "first": first, "length": end - first, "path": tree.path(first..end) })
    };
    let [a, b, c] = [12, 16, 18].map(|index| world.log.fragment_at(index).unwrap().header().header);
    let opening = world.log.fragment_at(0).unwrap().header().header;
    let header = |h: Header| json!({ "header": h, "borsh": hex::encode(encode(&h)), "hash": h.hash() });
    let pair = |(a, b, conflict): (Header, Header, bool)| {
        assert_eq!(a.conflicts_with(&b), conflict);
        json!({ "a": a, "b": b, "b_follows_a": b.follows(&a), "conflict": conflict })
    };
    let pairs = [
        (b, c, false),
        (a, b, false),
        (opening, a, false),
        (a, Header { count: 3, ..a }, true),
        (b, Header { parent: Hash::ZERO, ..c }, true),
        (Header { closing: true, ..a }, b, true),
        (a, Header { first_index: 13, ..b }, true),
    ];
    let signed_bytes = [&[50][..], b"tidewater/1/header", &chain.hash.0, &encode(&a.id())].concat();
    let leader = gateway_key(world.schedule().duty(a.slot).unwrap().leader);
    let signature = leader.sign(Purpose::Header, &chain, &encode(&a.id()));
    pin(
        "basics.json",
        json!({
            "chain": chain.hash,
            "genesis_borsh": hex::encode(encode(&genesis())),
            "merkle": ([(1, 0, 1), (2, 1, 2), (5, 4, 5), (7, 2, 3), (11, 3, 9), (11, 0, 11)].map(tree)),
            "headers": ([Header::genesis(&chain), opening, a].map(header)),
            "pairs": pairs.map(pair),
            "signed": { "header": a, "signed_bytes": hex::encode(signed_bytes), "key": leader.public(), "signature": signature },
        }),
    );
    let schedule = world.schedule();
    let (epoch, quorum) = (world.signed_epoch(Slot(8)).unwrap(), schedule.epoch(Slot(0)).unwrap().quorum());
    let duties: Vec<Value> = Slot(0).until(epoch.value.end_slot).map(|slot| duty(&schedule, slot)).collect();
    pin(
        "schedule.json",
        json!({ "epoch": epoch, "epoch_hash": epoch.value.hash(), "quorum": quorum, "duties": duties }),
    );
}

#[test]
fn transactions() {
    let chain = genesis().chain();
    let sign = |seed: u8, nonce, expiry, payload: &[u8]| {
        Transaction::sign(&chain, &SecretKey::from_seed([seed; 32]), nonce, expiry, payload).unwrap()
    };
    let valid = |(seed, nonce, expiry, payload): (u8, u64, u64, &[u8])| {
        let signed = sign(seed, nonce, Slot(expiry), payload);
        json!({
            "seed": hex::encode([seed; 32]), "sender": signed.fields().sender(), "nonce": nonce.to_string(), "expiry": expiry,
            "payload": hex::encode(payload), "bytes": hex::encode(signed.bytes()), "id": signed.id(),
        })
    };
    let good = sign(1, 7, Slot(20), b"hello").bytes().to_vec();
    let refused = |(bytes, refusal): (Vec<u8>, Refusal)| {
        let verdict = Transaction::parse(bytes.clone().into()).and_then(|t| Transaction::check_each(&chain, &[t])[0]);
        assert_eq!(verdict, Err(refusal));
        json!({ "bytes": hex::encode(bytes), "cause": refusal })
    };
    let cases = [
        (changed(&good, |b| b.push(0)), Refusal::Malformed),
        (good[..good.len() - 1].to_vec(), Refusal::Malformed),
        (changed(&good, |b| b[0] = 3), Refusal::UnknownVersion),
        (changed(&good, |b| b[59] = 2), Refusal::PayloadTooLarge),
        (changed(&good, |b| b[1] ^= 1), Refusal::WrongChain),
        (changed(&good, |b| b[61] ^= 1), Refusal::BadSignature),
    ];
    let inputs: [(u8, u64, u64, &[u8]); 3] =
        [(1, 7, 20, b"hello"), (2, 0, 0, b""), (3, u64::MAX, 1 << 40, &[0xff; 300])];
    let after = tidewater_rules::Predecessor::from(&sign(1, 7, Slot(20), b"hello"));
    let next =
        Transaction::sign_after(&chain, &SecretKey::from_seed([1; 32]), 8, Slot(21), Some(after), b"again").unwrap();
    let successor = json!({
        "seed": hex::encode([1; 32]), "sender": next.fields().sender(), "nonce": "8", "expiry": 21,
        "after": { "id": after.id, "expiry": after.expiry },
        "payload": hex::encode(b"again"), "bytes": hex::encode(next.bytes()), "id": next.id(),
    });
    pin(
        "transactions.json",
        json!({ "successors": [successor], "valid": inputs.map(valid), "refused": cases.map(refused) }),
    );
}

#[test]
fn promises() {
    let world = history();
    let pack = |promise: Promise| {
        let epochs = world.signed_epoch(promise.fragment.slot).into_iter().collect();
        let fragment = world.log.fragment_at(promise.index).unwrap();
        let transaction = fragment.entries().transactions().find(|transaction| transaction.id() == promise.id);
        json!(Preconfirmation::new(&world.chain, promise, epochs, transaction.as_ref()))
    };
    let at = |index, level| world.log.promise(index, level).unwrap();
    let (saved, finalized, settled) = (at(19, Level::Saved), at(13, Level::Final), at(9, Level::Settled));
    let valid = [
        ("signed", Promise { backing: Backing::None, ..saved.clone() }),
        ("saved in epoch 0", at(4, Level::Saved)),
        ("saved", saved.clone()),
        ("final, with links", finalized.clone()),
        ("settled", settled.clone()),
    ];
    let backed = |certificate| {
        pack(Promise { backing: Backing::Certificate { links: Vec::new(), certificate }, ..saved.clone() })
    };
    let votes = |kind, signers: &[GatewayId]| world.sign_votes(kind, &saved.fragment, signers.to_vec());
    let Duty { leader, witnesses: w, .. } = *world.schedule().duty(Slot(8)).unwrap();
    let edited = |promise: &Promise, pointer: &str, value: Value| {
        changed(&pack(promise.clone()), |json| *json.pointer_mut(pointer).unwrap() = value)
    };
    let (zero, no_signature) = (json!(Hash::ZERO), json!(Signature([0; 64])));
    let later = world.certify(VoteKind::Receipt, world.log.fragment_at(21).unwrap().header());
    let relabelled = Certificate { kind: VoteKind::Receipt, ..(*votes(VoteKind::Checkpoint, &w)).clone() };
    let one_replica = json!([pack(settled.clone())["evidence"]["backing"]["block"]["block"]["signatures"][0]]);
    let invalid = [
        ("another index", pack(Promise { index: 18, ..saved.clone() })),
        ("another id", pack(Promise { id: Hash::ZERO, ..saved.clone() })),
        ("a path with a hash too many", pack(changed(&saved, |promise| promise.path.push(Hash::ZERO)))),
        ("a wrong leader's signature", edited(&valid[0].1, "/evidence/fragment/signature", no_signature.clone())),
        ("four receipts", backed(votes(VoteKind::Receipt, &w[..4]))),
        ("a receipt counted twice", backed(votes(VoteKind::Receipt, &[w[0], w[1], w[2], w[3], w[3]]))),
        ("a receipt from the leader", backed(votes(VoteKind::Receipt, &[w[0], w[1], w[2], w[3], leader]))),
        (
            "a wrong receipt",
            edited(&saved, "/evidence/backing/certificate/certificate/signatures/2/1", no_signature.clone()),
        ),
        ("checkpoint votes as receipts", backed(relabelled.into())),
        ("receipts of a later slot", backed(later)),
        ("one vote short of a quorum", backed(votes(VoteKind::Checkpoint, &w))),
        ("a missing link", edited(&finalized, "/evidence/backing/certificate/links", json!([]))),
        ("another place in the block", edited(&settled, "/evidence/backing/block/offset", json!(0))),
        ("a block signed by a minority", edited(&settled, "/evidence/backing/block/block/signatures", one_replica)),
        ("an altered block", edited(&settled, "/evidence/backing/block/block/value/height", json!(9))),
        ("no epoch", edited(&saved, "/epochs", json!([]))),
        ("a wrong signature on the epoch", edited(&saved, "/epochs/0/signatures/0/1", no_signature)),
        ("the printed version", edited(&saved, "/version", json!(2))),
        ("the printed chain", edited(&saved, "/chain", zero.clone())),
        ("the printed id", edited(&saved, "/id", zero.clone())),
        ("the printed index", edited(&saved, "/index", json!(20))),
        ("the printed slot", edited(&saved, "/slot", json!(9))),
        ("the printed level", edited(&saved, "/level", json!("settled"))),
        ("the printed sender", edited(&saved, "/sender", zero)),
        ("the printed transaction", edited(&saved, "/transaction", pack(settled.clone())["transaction"].clone())),
        ("an unknown field", changed(&pack(saved.clone()), |json| json["evidence"]["amount"] = json!(5))),
    ];
    let case = |(name, json): (&str, Value), valid: bool| {
        let verdict =
            Preconfirmation::from_json(&json.to_string()).and_then(|read| read.verify(&Verifier::new(genesis())));
        assert_eq!(verdict.is_ok(), valid, "{name}: {verdict:?}");
        json!({ "name": name, "preconfirmation": json })
    };
    let invalid = invalid.map(|named| case(named, false));
    pin(
        "promises.json",
        json!({ "valid": valid.map(|(name, promise)| case((name, pack(promise)), true)), "invalid": invalid }),
    );
}

#[test]
fn pages() {
    let world = history();
    let page = |from: u64, end: u64, level| {
        let stored = world.log.read(from, 1 << 20, Level::Saved).unwrap().fragments;
        let part = |f: &Arc<Fragment>| PageFragment { fragment: *f.header(), transactions: f.entries().clone() };
        let fragments = stored.iter().take_while(|f| f.header().first_index < end).map(part).collect();
        Page { fragments, backing: world.log.promise(end - 1, level).unwrap().backing }
    };
    let (epoch, verifier) = (world.signed_epoch(Slot(8)).unwrap(), Verifier::new(genesis()));
    verifier.add_epoch(epoch.clone()).unwrap();
    let saved = page(12, 21, Level::Saved);
    let valid = [
        ("saved, with an empty fragment", 14, Level::Saved, saved.clone()),
        ("final", 12, Level::Final, page(12, 18, Level::Final)),
        ("settled, over two blocks and two epochs", 0, Level::Saved, page(0, 12, Level::Settled)),
    ];
    let invalid = [
        ("it starts too late", 11, Level::Saved, saved.clone()),
        ("it starts too early", 16, Level::Saved, saved.clone()),
        ("too low a level", 12, Level::Final, saved.clone()),
        ("only signed", 12, Level::Signed, changed(&saved, |page| page.backing = Backing::None)),
        ("no fragment", 12, Level::Saved, changed(&saved, |page| page.fragments.clear())),
        ("a gap", 12, Level::Saved, changed(&saved, |page| drop(page.fragments.remove(2)))),
        ("receipts of a later slot", 18, Level::Saved, page(18, 23, Level::Saved)),
        (
            "a tail without backing",
            12,
            Level::Saved,
            Page { backing: page(12, 16, Level::Saved).backing, ..saved.clone() },
        ),
        (
            "other transactions",
            12,
            Level::Saved,
            changed(&saved, |page| page.fragments[0].transactions = world.transactions(4, 1).iter().collect()),
        ),
    ];
    let case = |(name, index, level, page): (&str, u64, Level, Page), valid: bool| {
        assert_eq!(page.answers(index, level).and_then(|()| verifier.check(&page)).is_ok(), valid, "{name}");
        let ids: Vec<Hash> = page.entries(index).map(|entry| entry.transaction.id()).collect();
        let mut case = json!({ "name": name, "index": index, "level": level, "page": page });
        if valid {
            (case["ids"], case["borsh"]) = (json!(ids), json!(hex::encode(encode(&page))));
        }
        case
    };
    pin(
        "pages.json",
        json!({ "epochs": [epoch], "valid": valid.map(|c| case(c, true)), "invalid": invalid.map(|c| case(c, false)) }),
    );
}

#[tokio::test]
async fn ledger() {
    let world = World::new();
    let (kept, _) = world.save(&world.transactions(2, 1));
    let victim = world.transactions(1, 1);
    world.save(&victim);
    let [kept_promise, lost] = [0, 2].map(|index| world.log.promise(index, Level::Saved).unwrap());
    world.fork(kept.header(), &world.transactions(1, 1));
    world.settle();
    let mut fates = Vec::new();
    let mut judge = async |promise: &Promise, expected: &str| {
        let slashings = world.query(Query::SLASHINGS).await.unwrap();
        let claim = world.query(Query::claim(promise.id, promise.fragment.slot)).await.unwrap().answer;
        let (block, slashings, winner) =
            (slashings.block, slashings.answer, world.promise(promise.index).await.unwrap());
        let mut result = Judgement { fate: Fate::Pending, block, winner, slashings, claim, horizon: None };
        result.fate = result.derive(promise, &world.schedule()).unwrap();
        assert_eq!(json!(result)["fate"], expected);
        fates.push(json!({ "promise": promise, "result": result }));
    };
    judge(&kept_promise, "settled").await;
    judge(&lost, "lost").await;
    let offence = Arc::new(Offence::ConflictingHeaders(*world.log.fragment_at(2).unwrap().header(), lost.fragment));
    world.apply(Request::Report { offence: offence.clone(), reporter: gateway_key(0).public() }).unwrap();
    world.settle();
    judge(&lost, "claimable").await;
    let claim = Claim {
        promise: lost.clone(),
        transaction: victim[0].bytes().to_vec(),
        winner: world.promise(2).await.unwrap(),
    };
    world.apply(Request::Claims(vec![claim])).unwrap();
    world.save_in(Slot(3), &world.transactions(1, 1));
    judge(&world.log.promise(3, Level::Saved).unwrap(), "pending").await;
    world.settle();
    judge(&lost, "claimed").await;
    (0..2).for_each(|_| drop(world.settle()));
    judge(&lost, "paid").await;

    let (mut valid, mut invalid) = (Vec::new(), Vec::new());
    let (own, nobody) = (Query::account(user().public()), Query::account(PublicKey([7; 32])));
    let overview = Query { last: Query::SLASHINGS.last, ..Query::OVERVIEW };
    for (query, asked) in [(overview, overview), (own, own), (nobody, nobody), (own, Query::SLASHINGS)] {
        let result = world.query(asked).await.unwrap();
        let verdict = result.answer.clone().verify(&query, &result.block.value);
        assert_eq!(verdict.is_ok(), query == asked);
        match verdict {
            Ok(items) => valid.push(json!({ "query": query, "result": result, "items": items })),
            Err(_) => invalid.push(json!({ "query": query, "result": result })),
        }
    }
    let conviction = json!({ "offender": offence.offender(&world.schedule()).unwrap(), "offence": offence });
    let transaction = hex::encode(victim[0].bytes());
    pin(
        "ledger.json",
        json!({ "fates": fates, "transaction": transaction, "valid": valid, "invalid": invalid, "conviction": conviction }),
    );
}

/// Contradictions that need nothing but their signer's own signatures, each with whether it is a proof.
fn contradictions() -> Vec<(&'static str, Offence, bool)> {
    let world = World::new();
    let (first, floor) = world.save(&world.transactions(1, 0));
    let child = |parent: &Header| *world.fragment(parent, Slot(1), &world.transactions(1, 0)).header();
    let (one, rival) = (child(first.header()), child(first.header()));
    let (above_one, above_rival) = (child(&one), child(&rival));
    let signer = world.schedule().duty(Slot(1)).unwrap().witnesses[0];
    let (chain, key) = (&world.chain, gateway_key(signer));
    let vote = |kind, header: &SignedHeader| Vote::sign(chain, &key, signer, kind, header.id());
    let arm = |slot, previous| ArmVote::sign(chain, &key, signer, slot, previous);
    let receipts = |high: &SignedHeader, links| Offence::ConflictingReceipts {
        low: vote(VoteKind::Receipt, &one),
        high: vote(VoteKind::Receipt, high),
        fork: Box::new(Fork { low: None, links }),
    };
    let arms = |previous| Offence::ConflictingArms { armed: arm(Slot(2), Slot(1)), denial: arm(Slot(3), previous) };
    let denial = |denied, restarted_below| {
        let seal = Seal { restarted_below, ..Seal::blank(Slot(3), signer, floor.clone()) }.sign(chain, &key);
        Offence::FalseSeal { seal: Arc::new(seal), denied, loss: None }
    };
    let receipt = |header| Statement::Vote(vote(VoteKind::Receipt, header));
    vec![
        ("two headers at one position", Offence::ConflictingHeaders(one, rival), true),
        ("a header and its child", Offence::ConflictingHeaders(one, above_one), false),
        ("two receipts at one position", receipts(&rival, Vec::new()), true),
        ("receipts on two branches", receipts(&above_rival, vec![above_rival.header]), true),
        ("receipts on one branch", receipts(&above_one, vec![above_one.header]), false),
        ("an arming vote that a later one denies", arms(Slot(1)), true),
        ("an arming vote that a later one names", arms(Slot(2)), false),
        ("a denied receipt", denial(receipt(&one), Slot(0)), true),
        ("a denied checkpoint vote", denial(Statement::Vote(vote(VoteKind::Checkpoint, &one)), Slot(0)), true),
        ("a denied arming vote", denial(Statement::Arm(arm(Slot(2), Slot(1))), Slot(0)), true),
        ("a receipt that the floor reaches", denial(receipt(first.header()), Slot(0)), false),
        ("a receipt from before a restart", denial(receipt(&one), Slot(2)), false),
    ]
}

/// The same for those that need a saved promise to have been lost.
fn losses() -> Vec<(&'static str, Offence, bool)> {
    let (chain, witnesses) = (genesis().chain(), Schedule::new(genesis()).duty(Slot(1)).unwrap().witnesses);
    let signed_off = |witness| {
        let (loss, takeover, _) = lose(&World::new(), wiped_and_signed_off);
        Offence::SignedOff { witness, loss: loss.into(), takeover: takeover.into() }
    };
    let hidden_receipt = |(loss, takeover, _): (LostPromise, FinalOpening, _)| {
        let (signer, lost) = (witnesses[0], loss.saved.fragment.id());
        let denied = Statement::Vote(Vote::sign(&chain, &gateway_key(signer), signer, VoteKind::Receipt, lost));
        Offence::LostBySeal { denied, loss: loss.into(), takeover: takeover.into() }
    };
    let uncounted = |seal: Seal, _| {
        Some(Seal {
            late_below: Slot(0),
            restarted_below: if seal.signer == witnesses[0] { Slot(2) } else { Slot(0) },
            ..seal
        })
    };
    let hide = |denying: GatewayId| {
        lose_in(&World::new(), Slot(2), |seal, _| {
            let armed = if seal.signer < denying { Vec::new() } else { seal.armed.clone() };
            Some(Seal { restarted_below: Slot(3), armed, ..seal })
        })
    };
    let unopened = |(LostPromise { saved, winner }, next, _)| {
        Offence::HiddenSlot(Box::new(HiddenSlot {
            saved,
            unkept: Unkept::Displaced(winner.into()),
            next,
            benched: Vec::new(),
        }))
    };
    let hidden_slot = |denying| {
        let (loss, takeover, _) = hide(denying);
        let denied = Statement::Arm(ArmVote::sign(&chain, &gateway_key(0), 0, Slot(2), Slot(1)));
        Offence::LostBySeal { denied, loss: loss.into(), takeover: takeover.into() }
    };
    // The takeover brings this many other entries.
    let vacated = |by_seal: bool, others| {
        let (world, witness) = (World::new(), witnesses[0]);
        let change = if by_seal { on_backups } else { wiped_and_signed_off };
        let (saved, takeover, _) = pass_over(&world, (Slot(1), Slot(2)), others, change);
        let receipt = Vote::sign(&chain, &gateway_key(witness), witness, VoteKind::Receipt, saved.fragment.id());
        let (denied, saved, block, takeover) =
            (Statement::Vote(receipt), saved.into(), world.settle(), takeover.into());
        match by_seal {
            true => Offence::VacatedBySeal { denied, saved, block, takeover },
            false => Offence::VacatedBySignOff { witness, saved, block, takeover },
        }
    };
    vec![
        ("a holder that a sign-off did without", signed_off(witnesses[0]), true),
        ("a witness that gave no receipt", signed_off(witnesses[6]), false),
        ("a restarted seal that hid a receipt", hidden_receipt(lose(&World::new(), on_backups)), true),
        ("a restarted seal that did not count", hidden_receipt(lose(&World::new(), uncounted)), false),
        ("one of a quorum of restarted seals that hid a slot", hidden_slot(8), true),
        ("one of too few restarted seals to hide a slot", hidden_slot(7), false),
        ("a sign-off that left an index vacant", vacated(false, 0), true),
        ("a sign-off, by a block that has that index", vacated(false, 1), false),
        ("a restarted seal that left an index vacant", vacated(true, 0), true),
        ("a restarted seal, by a block that has that index", vacated(true, 1), false),
        ("a slot that a takeover took for unarmed", unopened(hide(8)), true),
        ("a slot that too few seals took for unarmed", unopened(hide(7)), false),
        ("a slot of which a sign-off kept a part", unopened(lose(&World::new(), wiped_and_signed_off)), false),
    ]
}

#[test]
fn proofs() {
    let (schedule, mut valid, mut invalid) = (Schedule::new(genesis()), Vec::new(), Vec::new());
    for (name, offence, convicts) in contradictions().into_iter().chain(losses()) {
        assert_eq!(offence.verify(&schedule).is_ok(), convicts, "{name}");
        if convicts {
            let offender = offence.offender(&schedule).unwrap();
            valid.push(json!({ "name": name, "kind": offence.kind(), "offender": offender, "offence": offence }));
        } else {
            invalid.push(json!({ "name": name, "offence": offence }));
        }
    }
    pin("proofs.json", json!({ "valid": valid, "invalid": invalid }));
}

#[test]
fn stream() {
    let world = World::new();
    let transactions = world.transactions(7, 2);
    let (fragment, certificate) = world.save(&transactions);
    let run = |places: std::ops::Range<usize>| Run {
        offset: places.start as u32,
        tags: places.clone().map(|place| 100 + place as u64).collect(),
        path: fragment.tree().path(places),
    };
    let backing = Backing::Certificate { links: Vec::new(), certificate };
    let placed = Placed { fragment: *fragment.header(), backing, runs: vec![run(1..4), run(6..7)] };
    let id_of = |tag: u64| Some(transactions[tag as usize - 100].id());
    Verifier::new(genesis()).placed(&placed, id_of).unwrap();
    let promises = placed.promises(id_of).unwrap();
    promises
        .iter()
        .for_each(|(_, promise)| assert_eq!(*promise, world.log.promise(promise.index, Level::Saved).unwrap()));
    let submission = |(tag, transaction): (u64, &Transaction)| {
        let mut frame = Vec::new();
        encode_submission(&mut frame, tag, transaction.bytes());
        json!({ "tag": tag, "transaction": hex::encode(transaction.bytes()), "frame": hex::encode(frame) })
    };
    let frame = |answer: Answer| {
        let mut frame = BytesMut::new();
        encode_answer(&mut frame, &answer);
        hex::encode(frame)
    };
    pin(
        "stream.json",
        json!({
            "submissions": (100..).zip(&transactions).map(submission).collect::<Vec<_>>(),
            "placed": { "frame": frame(Answer::Placed(placed)), "promises": promises },
            "refused": { "frame": frame(Answer::Refused { tag: 100, refusal: Refusal::Overloaded }), "tag": 100, "cause": "overloaded" },
            "not_admitted": { "frame": frame(Answer::NotAdmitted { tag: 105, reason: "no funds".into() }), "tag": 105, "reason": "no funds" },
            "unknown": { "frame": frame(Answer::Unknown { tag: 104 }), "tag": 104 },
        }),
    );
}
