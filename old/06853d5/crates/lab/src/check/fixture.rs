//! A small chain with real signatures, for tests to bend.

use std::sync::Arc;

use tidewater_rules::{
    ArmVote, Basis, Certificate, Entries, Fragment, Genesis, Header, Member, Opening, Replica, Schedule, SecretKey,
    Slot, Transaction, Vote, VoteKind,
};

pub fn key(n: u32) -> SecretKey {
    SecretKey::from_seed([n as u8 + 1; 32])
}

pub fn schedule() -> Schedule {
    let (address, api) = ("127.0.0.1:1".to_owned(), "http://127.0.0.1:1");
    let member = |id| Member {
        id,
        name: format!("gateway-{id}"),
        key: key(id).public(),
        zone: "zone-0".into(),
        address: address.clone(),
        api: api.into(),
    };
    let replica = Replica { name: "ledger-0".into(), key: key(99).public(), address: address.clone() };
    Schedule::new(Genesis::new("test", 0, vec![replica], (0..8).map(member).collect()))
}

/// The next fragment after `parent` in `slot`, which it opens if `parent` is an earlier slot's closing.
pub fn fragment(
    schedule: &Schedule,
    parent: &Header,
    slot: Slot,
    entries: &[Transaction],
    closing: bool,
) -> Arc<Fragment> {
    let chain = schedule.chain();
    let votes = (0..8).map(|id| ArmVote::sign(chain, &key(id), id, slot, parent.slot)).collect();
    let opening = (slot > parent.slot).then_some((slot, Opening { votes, basis: Basis::Closing(*parent) }));
    let leader = key(schedule.duty(slot).unwrap().leader);
    Arc::new(Fragment::sign(chain, &leader, parent, opening, entries.iter().collect::<Entries>(), closing))
}

pub fn certify(schedule: &Schedule, fragment: &Fragment, kind: VoteKind) -> Arc<Certificate> {
    let witnesses = schedule.duty(fragment.header().slot).unwrap().witnesses;
    let signers = (0..8).filter(|id| witnesses.contains(id));
    let signatures = signers.map(|id| (id, Vote::sign(schedule.chain(), &key(id), id, kind, fragment.id()).signature));
    Arc::new(Certificate { kind, header: *fragment.header(), signatures: signatures.collect() })
}
