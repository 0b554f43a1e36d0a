//! A leader that ignores the list gets no receipt. Of 22 gateways, a quorum is 13 and a wide one 15.

use std::sync::Arc;

use tidewater_rules::{
    ArmVote, ArmedSlots, Basis, Certificate, Entries, Fragment, GatewayId, Genesis, Header, Member, Opening, Replica,
    Report, Schedule, Seal, SecretKey, Slot, Votes,
};
use tidewater_time::Moment;

use crate::*;

const GATEWAYS: GatewayId = 22;

fn key(id: GatewayId) -> SecretKey {
    SecretKey::from_seed([id as u8; 32])
}

struct Scene(Schedule);

impl Scene {
    fn new() -> Scene {
        let text = String::new;
        let member =
            |id| Member { id, name: text(), key: key(id).public(), zone: text(), address: text(), api: text() };
        let ledger = vec![Replica { name: text(), key: key(99).public(), address: text() }];
        Scene(Schedule::new(Genesis::new("listed", 0, ledger, (0..GATEWAYS).map(member).collect())))
    }

    fn genesis(&self) -> Arc<Certificate> {
        Arc::new(Certificate::genesis(self.0.chain()))
    }

    /// The first `deniers` say that they have armed nothing before.
    fn votes(&self, slot: u64, voters: GatewayId, deniers: GatewayId) -> Vec<ArmVote> {
        let previous = |id| Slot(if id < deniers { 0 } else { slot - 1 });
        (0..voters).map(|id| ArmVote::sign(self.0.chain(), &key(id), id, Slot(slot), previous(id))).collect()
    }

    fn first(&self, parent: &Header, votes: Vec<ArmVote>, basis: Basis) -> Arc<Fragment> {
        let slot = votes[0].slot;
        let (leader, time_ms) = (key(self.0.duty(slot).unwrap().leader), self.0.fragment_time_ms(slot, parent, 1));
        let opening = Some((slot, Opening::new(votes, basis)));
        Arc::new(Fragment::sign_at(self.0.chain(), &leader, parent, opening, Entries::default(), false, time_ms))
    }

    fn after_genesis(&self, votes: Vec<ArmVote>) -> Arc<Fragment> {
        let parent = self.genesis().header.header;
        self.first(&parent, votes, Basis::Closing(parent))
    }

    /// Whether a witness signs for the last fragment, if the ledger has `listed` these slots.
    fn gets_receipt(&self, fragments: &[Arc<Fragment>], listed: &[u64]) -> bool {
        let tip = fragments.last().unwrap().id();
        let me = self.0.duty(tip.position.slot).unwrap().witnesses[0];
        let (mut core, mut list) = (Core::new(key(me), self.0.clone(), Moment::START), ArmedSlots::default());
        core.me = Some(me);
        assert!(listed.iter().all(|slot| list.add(&self.votes(*slot, 13, 0), &self.0)));
        core.read_armed_slots(&list);
        let voter = Voter::new(&mut core, me, Some(Votes::default()), Slot(0), Slot(0));
        let mut chain = Chain::new(self.genesis(), Moment::START);
        fragments.iter().for_each(|fragment| chain.insert(&mut core, fragment.clone(), false));
        match Witness::default().witness(&mut core, &mut chain, &mut Seen::default(), &voter, tip) {
            Verdict::Receipt { .. } => true,
            Verdict::Narrow(_) => false,
            Verdict::NotYet => panic!("all of it is there"),
            Verdict::Refused(reason) => panic!("{reason}"),
        }
    }
}

#[test]
fn a_witness_that_a_mere_quorum_admits_signs_only_once_it_is_listed() {
    let scene = Scene::new();
    let signs = |voters, listed| scene.gets_receipt(&[scene.after_genesis(scene.votes(1, voters, 0))], listed);
    assert_eq!([signs(15, &[]), signs(14, &[1]), signs(14, &[]), signs(14, &[2])], [true, true, false, false]);
}

#[test]
fn a_witness_signs_neither_for_an_opening_that_may_hide_a_slot_nor_on_top_of_it() {
    let scene = Scene::new();
    let hiding = scene.after_genesis(scene.votes(2, GATEWAYS, 14));
    let seal = |id| {
        let reports = vec![Report { ancestors: Vec::new(), tip: *hiding.header() }];
        let seal = Seal { armed: vec![Slot(2)], reports, ..Seal::blank(Slot(3), id, scene.genesis()) };
        Arc::new(seal.sign(scene.0.chain(), &key(id)))
    };
    let takeover = Basis::Takeover { floor: scene.genesis(), seals: (0..GATEWAYS).map(seal).collect() };
    let both = [hiding.clone(), scene.first(hiding.header(), scene.votes(3, GATEWAYS, 0), takeover)];
    for fragments in [&both[..1], &both] {
        let verdicts = [&[2, 3][..], &[], &[1], &[1, 2, 3]].map(|listed| scene.gets_receipt(fragments, listed));
        assert_eq!(verdicts, [true, false, false, false]);
    }
}
