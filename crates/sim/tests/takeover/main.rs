//! Every small case of the shipped takeover rule. Slot 1 may have run, and slot 2 is being opened.

mod arming;
mod branches;

use std::sync::Arc;

use tidewater_rules::{
    Certificate, GatewayId, Genesis, Hash, Header, Member, Replica, Report, Schedule, Seal, SecretKey, SignedHeader,
    Slot, Verify, Vote, VoteKind,
};

const WITNESSES: usize = tidewater_rules::WitnessRule::SMALL.witnesses;
const RECEIPTS: usize = tidewater_rules::WitnessRule::SMALL.receipts;

struct Cluster {
    schedule: Schedule,
    keys: Vec<SecretKey>,
    /// Slot 1's witnesses, then its leader, then the rest.
    order: Vec<GatewayId>,
}

impl Cluster {
    fn new(gateways: usize) -> Cluster {
        let keys: Vec<_> = (0..gateways).map(|n| SecretKey::from_seed([n as u8; 32])).collect();
        let member = |(key, id): (&SecretKey, GatewayId)| {
            let (name, zone, address, api) = Default::default();
            Member { id, name, key: key.public(), zone, address, api }
        };
        let ledger = vec![Replica { name: String::new(), key: keys[0].public(), address: String::new() }];
        let schedule = Schedule::new(Genesis::new("model", 0, ledger, keys.iter().zip(0..).map(member).collect()));
        let duty = schedule.duty(1).unwrap();
        let rest = (0..gateways as GatewayId).filter(|id| !duty.involves(*id));
        let order = duty.witnesses.into_iter().chain([duty.leader]).chain(rest).collect();
        Cluster { schedule, keys, order }
    }

    fn genesis(&self) -> Arc<Certificate> {
        Arc::new(Certificate::genesis(self.schedule.chain()))
    }

    /// A fragment with no entries, so that log indexes tell nothing apart. `branch` makes it unlike its siblings.
    fn child(&self, parent: &Header, slot: Slot, branch: u8) -> SignedHeader {
        let sequence = if parent.slot == slot { parent.sequence + 1 } else { 0 };
        let (entries_root, opening) = (Hash([branch; 32]), (sequence == 0).then_some(Hash::ZERO));
        let header = Header { slot, sequence, parent: parent.hash(), entries_root, closing: false, opening, ..*parent };
        let leader = self.schedule.duty(slot).unwrap().leader;
        SignedHeader::sign(self.schedule.chain(), &self.keys[leader as usize], header)
    }

    fn saved(&self, header: SignedHeader) -> Arc<Certificate> {
        let mut signers = self.schedule.duty(header.slot).unwrap().witnesses[..RECEIPTS].to_vec();
        signers.sort_unstable();
        let sign = |id: GatewayId| {
            (
                id,
                Vote::sign(self.schedule.chain(), &self.keys[id as usize], id, VoteKind::Receipt, header.id())
                    .signature,
            )
        };
        Arc::new(Certificate { kind: VoteKind::Receipt, header, signatures: signers.into_iter().map(sign).collect() })
    }

    /// The seal of a gateway that armed slot 1 and knows nothing more.
    fn seal(&self, signer: GatewayId) -> Seal {
        Seal { armed: vec![1], ..Seal::blank(2, signer, self.genesis()) }
    }

    /// The model uses only seals that a node would accept.
    fn checked(&self, seal: Seal) -> Seal {
        let key = &self.keys[seal.signer as usize];
        let signed = seal.sign(self.schedule.chain(), key);
        assert_eq!(signed.verify(&self.schedule), Ok(()));
        signed.seal
    }
}

fn report(chain: &[SignedHeader]) -> Option<Report> {
    let (tip, ancestors) = chain.split_last()?;
    Some(Report { ancestors: ancestors.iter().map(|signed| signed.header).collect(), tip: *tip })
}
