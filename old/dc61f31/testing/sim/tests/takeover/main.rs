//! Every small case of the shipped takeover rule. Slot 1 may have run, and a later slot is being opened.
//!
//! The numbers of witnesses, receipts and seals come from the schedule, so other numbers are checked by changing them there.

mod arming;
mod benches;
mod bounds;
mod branches;
mod sign_offs;
mod sizes;
mod wide;

use std::sync::{Arc, LazyLock};

use tidewater_rules::{
    ArmVote, Basis, Batch, Certificate, Duty, FragmentId, GatewayId, Genesis, Hash, Header, Invalid, MAX_GATEWAYS,
    Member, Opening, Replica, Report, Schedule, Seal, SecretKey, Signature, SignedHeader, SignedSeal, Slot, Verify,
    VoteKind,
};
use tidewater_sim::Credulous;

/// The first promise: what this many honest nodes have stored is never lost.
const COPIES: usize = 5;
/// How many witnesses of a slot may lie.
const LIARS: usize = 2;
/// The versions of the genesis whose rules differ.
const VERSIONS: [u32; 2] = [2, 3];
/// The model's chains take every signature for good.
const UNCHECKED: Signature = Signature([0; 64]);

fn member(id: usize) -> Member {
    static KEYS: LazyLock<Vec<SecretKey>> =
        LazyLock::new(|| (0..MAX_GATEWAYS).map(|n| SecretKey::from_seed([n as u8; 32])).collect());
    let (name, zone, address, api) = Default::default();
    Member { id: id as GatewayId, name, key: KEYS[id].public(), zone, address, api }
}

#[derive(Clone)]
struct Cluster {
    /// Its first epoch ends with slot 1, and the second has the same set.
    schedule: Schedule,
    /// That of slot 1.
    duty: Duty,
    /// Slot 1's witnesses, then its leader, then the rest.
    order: Vec<GatewayId>,
}

impl Cluster {
    fn new(version: u32, gateways: usize) -> Cluster {
        Cluster::changing(version, gateways, 0..gateways)
    }

    /// From slot 2 on, the set is the gateways with the ids `later`.
    fn changing(version: u32, gateways: usize, later: std::ops::Range<usize>) -> Cluster {
        Cluster::adopting(version, gateways, later, None)
    }

    /// From slot 2 on, it has this version of the rules too.
    fn adopting(version: u32, gateways: usize, later: std::ops::Range<usize>, rules: Option<u32>) -> Cluster {
        let ledger = vec![Replica { name: String::new(), key: member(0).key, address: String::new() }];
        let genesis = Genesis::new("model", 0, ledger, (0..gateways).map(member).collect());
        let genesis = Genesis { version, lookahead_slots: 1, epoch_slots: 1, ..genesis };
        let second = tidewater_rules::Epoch {
            number: 1,
            first_slot: Slot(2),
            end_slot: Slot(4),
            seed: Hash::ZERO,
            members: later.map(member).collect(),
            terms: rules.map(|rules| tidewater_rules::Terms { rules, ..genesis.terms() }),
        };
        let mut schedule = Schedule::new(genesis).with_scheme(&Credulous);
        schedule.insert(second);
        let duty = *schedule.duty(Slot(1)).unwrap();
        let rest = (0..gateways as GatewayId).filter(|id| !duty.involves(*id));
        let order = duty.witnesses.into_iter().chain([duty.leader]).chain(rest).collect();
        Cluster { schedule, duty, order }
    }

    fn genesis(&self) -> Arc<Certificate> {
        Arc::new(Certificate::genesis(self.schedule.chain()))
    }

    /// The certificate of the first `receipts` witnesses.
    fn certificate(&self, header: SignedHeader, receipts: usize) -> Arc<Certificate> {
        let witnesses = self.schedule.duty(header.slot).unwrap().witnesses;
        let mut signatures: Vec<_> = witnesses[..receipts].iter().map(|id| (*id, UNCHECKED)).collect();
        signatures.sort_unstable();
        Arc::new(Certificate { kind: VoteKind::Receipt, header, signatures })
    }

    fn saved(&self, header: SignedHeader) -> Arc<Certificate> {
        self.certificate(header, self.schedule.duty(header.slot).unwrap().rule.receipts)
    }

    /// The seal for slot 2 of a gateway that armed slot 1 and knows nothing more.
    fn seal(&self, signer: GatewayId) -> Seal {
        Seal { armed: vec![Slot(1)], ..Seal::blank(Slot(2), signer, self.genesis()) }
    }

    /// The model uses only seals that a node would accept.
    fn checked(&self, seal: Seal) -> Seal {
        let signed = SignedSeal { seal, signature: UNCHECKED };
        assert_eq!(signed.verify(&self.schedule), Ok(()));
        signed.seal
    }

    fn takeover(&self, mut seals: Vec<Seal>) -> Basis {
        seals.sort_by_key(|seal| seal.signer);
        let seals = seals.into_iter().map(|seal| Arc::new(SignedSeal { seal, signature: UNCHECKED })).collect();
        Basis::Takeover { floor: self.genesis(), seals }
    }

    /// The parent that an honest leader takes. Each vote is its signer and the slot that it names.
    fn open(&self, slot: Slot, votes: &[(GatewayId, Slot)], basis: Basis) -> Result<FragmentId, Invalid> {
        opening(slot, votes, basis).parent(slot, &self.schedule)
    }

    /// Whether a witness accepts a takeover for `slot` that builds on `parent`, if every gateway has armed that slot.
    fn accepts(&self, slot: Slot, seals: Vec<Seal>, parent: &Header) -> bool {
        let votes: Vec<_> = self.schedule.epoch(slot).unwrap().members.iter().map(|m| (m.id, slot - 1)).collect();
        let first = child(parent, slot, 0);
        opening(slot, &votes, self.takeover(seals)).collect(&first, &self.schedule, &mut Batch::default()).is_ok()
    }
}

fn opening(slot: Slot, votes: &[(GatewayId, Slot)], basis: Basis) -> Opening {
    let vote = |&(signer, previous)| ArmVote { slot, previous, signer, signature: UNCHECKED, benched: None };
    let mut votes: Vec<ArmVote> = votes.iter().map(vote).collect();
    votes.sort_by_key(|vote| vote.signer);
    Opening::new(votes, basis)
}

/// A fragment with no entries, so that log indexes tell nothing apart. `branch` makes it unlike its siblings.
fn child(parent: &Header, slot: Slot, branch: u8) -> SignedHeader {
    let sequence = if parent.slot == slot { parent.sequence + 1 } else { 0 };
    let (entries_root, opening) = (Hash([branch; 32]), (sequence == 0).then_some(Hash::ZERO));
    let header = Header { slot, sequence, parent: parent.hash(), entries_root, closing: false, opening, ..*parent };
    SignedHeader { header, signature: UNCHECKED }
}

/// The reports of a witness that holds `chain`, which may be empty.
fn reports(chain: &[SignedHeader]) -> Vec<Report> {
    let report = |(tip, ancestors): (&SignedHeader, &[SignedHeader])| Report {
        ancestors: ancestors.iter().map(|signed| signed.header).collect(),
        tip: *tip,
    };
    chain.split_last().map(report).into_iter().collect()
}
