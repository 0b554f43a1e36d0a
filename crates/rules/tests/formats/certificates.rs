//! Certificates in which every signature is good, and which still save nothing.

use tidewater_rules::{
    Certificate, GatewayId, Genesis, Header, Invalid, Member, Replica, Schedule, SecretKey, SignedHeader, Slot, Verify,
    Vote, VoteKind,
};

const SLOT: Slot = Slot(2);

fn key(id: GatewayId) -> SecretKey {
    SecretKey::from_seed([id as u8; 32])
}

fn schedule() -> Schedule {
    let text = String::new;
    let member = |id| Member { id, name: text(), key: key(id).public(), zone: text(), address: text(), api: text() };
    let ledger = vec![Replica { name: text(), key: key(99).public(), address: text() }];
    Schedule::new(Genesis::new("test", 0, ledger, (0..16).map(member).collect()))
}

fn certificate(schedule: &Schedule, kind: VoteKind, mut signers: Vec<GatewayId>) -> Certificate {
    let (chain, leader) = (schedule.chain(), schedule.duty(SLOT).unwrap().leader);
    let header = SignedHeader::sign(chain, &key(leader), Header { slot: SLOT, sequence: 1, ..Header::genesis(chain) });
    signers.sort();
    let sign = |signer| (signer, Vote::sign(chain, &key(signer), signer, kind, header.id()).signature);
    Certificate { kind, header, signatures: signers.into_iter().map(sign).collect() }
}

#[test]
fn the_last_receipt_must_be_of_a_further_witness() {
    let schedule = schedule();
    let duty = *schedule.duty(SLOT).unwrap();
    let (last, others) = duty.witnesses[..duty.rule.receipts].split_last().unwrap();
    let with = |last| certificate(&schedule, VoteKind::Receipt, [others, &[last]].concat()).verify(&schedule);
    assert_eq!(with(*last), Ok(()));
    assert_eq!(with(others[0]), Err(Invalid::Malformed("signers must be distinct and ascending")));
    for stranger in (0..16).filter(|id| !duty.witnesses.contains(id)) {
        assert_eq!(with(stranger), Err(Invalid::WrongSigner(stranger)));
    }
}

#[test]
fn only_a_checkpoint_vouches_for_an_earlier_slot() {
    let schedule = schedule();
    let [receipts, checkpoint] =
        [VoteKind::Receipt, VoteKind::Checkpoint].map(|kind| certificate(&schedule, kind, Vec::new()));
    let first_of = |slot| Header { slot, ..Header::genesis(schedule.chain()) };
    let covered = |certificate: Certificate| [SLOT - 1, SLOT, SLOT + 1].map(|slot| certificate.covers(&first_of(slot)));
    assert_eq!((covered(receipts), covered(checkpoint)), ([false, true, false], [true, true, false]));
}
