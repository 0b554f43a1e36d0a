//! The holders of a lost fragment claim for it at a real inbox, with its users' gateways gone for good.

#[path = "../../inbox/tests/ledger/world.rs"]
#[expect(dead_code, reason = "the inbox's tests use the rest")]
mod world;

use std::{collections::BTreeMap, sync::Arc};

use tidewater_claimant::{Book, Claimant, Given, Ledger, Unavailable};
use tidewater_inbox::{Outcome, Page, Query, Rejection, Request};
use tidewater_rules::*;
use world::{REPORTER, STAKE, World, key, public};

const GENESIS_VERSION: u32 = LATEST_RULES;
const VICTIMS: [u32; 3] = [10_000, 10_001, 10_002];

/// What has gone to the ledger.
#[derive(Default)]
struct Sent {
    claims: usize,
    requests: usize,
}

/// The fragment `lost` had all its receipts, and another was settled.
struct Scene {
    world: World,
    lost: Arc<Fragment>,
    signers: Vec<GatewayId>,
    holders: BTreeMap<GatewayId, (Book, Claimant)>,
    sent: Sent,
    /// The ledger is out of reach for so many of the next reports.
    lost_reports: usize,
}

impl Scene {
    /// Slot 4 opens with the fragment. Its leader has signed a `rival`, or else the next slot's votes deny that it was armed.
    fn new(version: u32, rival: bool) -> Scene {
        let mut world = World::of_version(version, 24);
        world.run(3);
        world.idle(1);
        let lost = world.fragment(world.now, &world.head(), &VICTIMS.map(|victim| world.transaction(victim, 0)));
        rival.then(|| world.extend(&[]));
        world.run(3);
        let signers = world.certificate(VoteKind::Receipt, &lost).votes().map(|vote| vote.signer).collect();
        Scene { world, lost, signers, holders: BTreeMap::new(), sent: Sent::default(), lost_reports: 0 }
    }

    /// The holder has restarted since it dropped the fragment.
    fn add_holder(&mut self, id: GatewayId, knows_saved: bool) {
        let (world, lost, slot) = (&self.world, &self.lost, self.lost.header().slot);
        let given = match knows_saved {
            true => Given::held(lost, world.backing(VoteKind::Receipt, lost), None),
            false => Given::held(lost, Backing::None, Some(world.vote(id, VoteKind::Receipt, lost))),
        };
        let (mut before, mut book) = (Book::new(usize::MAX), Book::new(usize::MAX));
        before.hold_arms(lost.opening().unwrap().votes.clone());
        before.hold(Arc::new(given.unwrap()));
        book.restore(slot, &before.stored(slot));
        book.note_settled(slot + 1);
        self.holders.insert(id, (book, Claimant::new(world.schedule().clone(), key(id))));
    }

    /// All holders act on the same block, before the next.
    fn blocks(&mut self, count: usize) {
        for _ in 0..count {
            let mut shared = Vec::new();
            for (book, claimant) in self.holders.values_mut() {
                let (suspects, mut released) = (book.suspects(), Vec::new());
                let (may_fail, lost_reports) = (self.lost_reports > 0, &mut self.lost_reports);
                let mut line =
                    Line { world: &mut self.world, book, shared: &mut shared, sent: &mut self.sent, lost_reports };
                assert!(claimant.round(&mut line, &suspects, |given| released.push(given.clone())).is_ok() || may_fail);
                released.iter().for_each(|given| book.release(given));
            }
            for (to, receipts) in shared {
                let receivers = self.holders.iter_mut().filter(|(id, _)| to.contains(&public(**id)));
                receivers.for_each(|(_, (book, _))| book.hold_receipts(&receipts));
            }
            self.world.run(2);
        }
    }

    /// A user has the signers charged for a hidden slot, and claims. Gives the opening that went round it.
    fn charge_signers(&mut self) -> Arc<Fragment> {
        let world = &mut self.world;
        let first = world.log.iter().find(|next| next.id().position > self.lost.id().position).unwrap().clone();
        let claims = world.claims(&self.lost, &world.backing(VoteKind::Receipt, &self.lost), &first);
        let next = FinalOpening {
            header: *first.header(),
            backing: world.settled(&first),
            opening: first.opening().unwrap().clone(),
        };
        let unkept = Unkept::Vacant(world.signed(*world.state.block().unwrap()));
        let proof = Offence::HiddenSlot(Box::new(HiddenSlot {
            saved: claims[0].promise.clone(),
            unkept,
            next,
            benched: Vec::new(),
        }));
        world.report(&proof, REPORTER).unwrap();
        assert!(world.claim(&claims).iter().all(Result::is_ok));
        first
    }

    fn paid(&self) -> [u64; 3] {
        VICTIMS.map(|victim| self.world.state.balance(&public(victim)))
    }
}

struct Line<'a> {
    world: &'a mut World,
    book: &'a Book,
    shared: &'a mut Vec<(Vec<PublicKey>, Vec<Vote>)>,
    sent: &'a mut Sent,
    lost_reports: &'a mut usize,
}

impl Ledger for Line<'_> {
    fn query(&mut self, query: Query) -> Result<(Arc<SignedBlock>, Page), Unavailable> {
        let block = self.world.signed(*self.world.state.block().unwrap());
        let page = self.world.state.answer(&query).unwrap().verify(&query, &block.value).unwrap();
        Ok((block, page))
    }

    fn epoch(&mut self, slot: Slot) -> Result<Epoch, Unavailable> {
        Ok(self.world.schedule().epoch(slot).unwrap().clone())
    }

    fn settled_promise(&mut self, index: u64) -> Result<Promise, Unavailable> {
        panic!("entry {index} has not settled")
    }

    fn settled_from(&mut self, position: Position) -> Result<(Arc<Fragment>, Backing), Unavailable> {
        let fragment = self.world.log.iter().find(|fragment| fragment.id().position >= position).unwrap();
        Ok((fragment.clone(), self.world.settled(fragment)))
    }

    fn dropped_arms(&mut self, slot: Slot) -> Vec<ArmVote> {
        self.book.arms(slot).unwrap().to_vec()
    }

    fn submit(&mut self, request: Request) -> Result<Result<Outcome, Rejection>, Unavailable> {
        if matches!(request, Request::Report { .. }) && *self.lost_reports > 0 {
            *self.lost_reports -= 1;
            return Err(Unavailable("it is out of reach".into()));
        }
        self.sent.requests += 1;
        if let Request::Claims(claims) = &request {
            self.sent.claims += claims.len();
        }
        Ok(self.world.request(request))
    }

    fn hidden_slot(&mut self, slot: Slot) -> Result<Option<Arc<Offence>>, Unavailable> {
        Ok(self.world.state.hidden_slot(slot).cloned())
    }

    fn share_receipts(&mut self, witnesses: Vec<PublicKey>, receipts: Vec<Vote>) {
        self.shared.push((witnesses, receipts));
    }

    fn receipts(&mut self, fragment: &FragmentId) -> Vec<Vote> {
        self.book.receipts(fragment)
    }
}

#[test]
fn any_one_holder_gets_every_entry_paid_and_many_holders_send_each_claim_once() {
    for version in [2, LATEST_RULES] {
        for holders in [0..1, 23..24, 0..24] {
            let mut scene = Scene::new(version, true);
            holders.for_each(|id| scene.add_holder(id, true));
            scene.blocks(9);
            assert_eq!(scene.paid(), [STAKE / 100; 3]);
            assert!(scene.holders.values().all(|(book, _)| book.suspects().is_empty()));
            assert_eq!(scene.sent.claims, VICTIMS.len());
        }
    }
}

#[test]
fn witnesses_that_never_saw_a_certificate_pool_their_receipts_and_one_too_few_claim_nothing() {
    let mut scene = Scene::new(LATEST_RULES, true);
    let (signers, fragment) = (scene.signers.clone(), scene.lost.id());
    signers[1..].iter().for_each(|id| scene.add_holder(*id, false));
    let forged = Vote { kind: VoteKind::Receipt, fragment, signer: signers[0], signature: Signature([0; 64]) };
    scene.holders.values_mut().for_each(|(book, _)| book.hold_receipts(&[forged]));
    scene.blocks(9);
    assert_eq!((scene.sent.claims, scene.paid()), (0, [0; 3]));
    scene.add_holder(signers[0], false);
    scene.blocks(9);
    assert_eq!(scene.paid(), [STAKE / 100; 3]);
}

/// The holder of the promise brings its certificate to the ledger and to nobody else.
#[test]
fn one_witness_that_has_kept_the_opening_moves_a_late_charge_to_those_who_hid_its_slot() {
    for lost_reports in [0, 1] {
        let mut scene = Scene::new(LATEST_RULES, false);
        scene.add_holder(scene.signers[0], false);
        scene.blocks(20);
        let first = scene.charge_signers();
        scene.lost_reports = lost_reports;
        scene.world.restart();
        scene.blocks(6);
        assert_eq!(scene.paid(), [STAKE / 100; 3]);
        let state = &scene.world.state;
        assert_eq!(state.slashings().count(), first.opening().unwrap().votes.len());
        assert_eq!(state.charges().map(|charge| charge.paid).sum::<u64>(), 0);
    }
}

#[test]
fn those_who_hid_a_slot_refund_its_signers_though_they_were_slashed_for_another() {
    let mut scene = Scene::new(LATEST_RULES, false);
    let (slot, holder, chain) = (scene.lost.header().slot, scene.signers[0], *scene.world.schedule().chain());
    let is_liable = |id| scene.signers.contains(&id) || id == scene.world.leader(slot);
    let hiders =
        Vec::from_iter(scene.lost.opening().unwrap().votes.iter().copied().filter(|vote| !is_liable(vote.signer)));
    for ArmVote { signer, .. } in hiders.iter().copied() {
        let [armed, denial] = [1, 2].map(|slot| ArmVote::sign(&chain, &key(signer), signer, Slot(slot), Slot(0)));
        scene.world.report(&Offence::ConflictingArms { armed, denial }, REPORTER).unwrap();
    }
    scene.add_holder(holder, false);
    let (book, _) = scene.holders.get_mut(&holder).unwrap();
    let records = std::mem::replace(book, Book::new(usize::MAX)).held_in(slot);
    book.hold_arms(hiders.clone());
    records.into_iter().for_each(|given| _ = book.hold(given));
    book.note_settled(slot + 1);
    scene.charge_signers();
    scene.blocks(2);
    scene.world.restart();
    scene.blocks(12);
    assert_eq!(scene.paid(), [STAKE / 100; 3]);
    let state = &scene.world.state;
    assert_eq!(state.slashings().count(), hiders.len());
    assert_eq!(state.charges().map(|charge| charge.paid).sum::<u64>(), 0);
    assert_eq!(state.slashings().map(|slashing| slashing.paid).sum::<u64>(), 3 * STAKE / 100);
}

/// Each request waits for a commit, which can take a second. The second run has more claims than fit in one.
#[test]
fn the_claims_for_hundreds_of_lost_fragments_take_a_few_requests() {
    for (entries, most_requests) in [(1, 3), (8, 6)] {
        let mut scene = Scene::new(LATEST_RULES, true);
        let (world, mut book, mut tip) = (&scene.world, Book::new(usize::MAX), scene.lost.clone());
        let slot = tip.header().slot;
        for victim in 20_000..20_300 {
            let transactions = Vec::from_iter((0..entries).map(|nonce| world.transaction(victim, nonce)));
            tip = world.fragment(slot, tip.header(), &transactions);
            let (backing, promised) = (world.backing(VoteKind::Receipt, &tip), Vec::from_iter((0..).zip(transactions)));
            book.hold(Arc::new(Given::new(*tip.header(), backing, tip.tree(), &promised).unwrap()));
        }
        book.hold_arms(scene.lost.opening().unwrap().votes.clone());
        book.note_settled(slot + 1);
        scene.holders.insert(0, (book, Claimant::new(world.schedule().clone(), key(0))));
        scene.blocks(9);
        assert!((20_000..20_300).all(|victim| scene.world.state.balance(&public(victim)) > 0));
        assert!(scene.holders[&0].0.suspects().is_empty());
        assert!(scene.sent.requests <= most_requests, "it took {} requests", scene.sent.requests);
    }
}
