//! A gateway wishes for slot 1, loses its disk, and learns nothing of that wish. Can others still count it into a quorum?
//!
//! All eight are real gateways, and the test carries their messages. Three liars wish for the slot to the victim alone.

use super::*;

const VICTIM: GatewayId = 0;
const FORGETFUL: GatewayId = 1;
const LATE: GatewayId = 2;
const UNAWARE: [GatewayId; 2] = [3, 4];
const LIARS: [GatewayId; 3] = [5, 6, 7];
const NOBODY: GatewayId = 8;

struct Eight(Vec<Rig>);

impl Rig {
    /// Gateway `me` starts on an empty disk.
    fn emptied(me: GatewayId, version: u32) -> Rig {
        let mut rig = Rig::rejoining();
        let schedule = Schedule::new(Genesis { version, ..rig.base.ctx.schedule.genesis().clone() });
        rig.base.ctx = Context::new(key(me), schedule, 0, Now { at: rig.base.ctx.now, unix_ms: 1_000 });
        let config = Config { key: key(me), gateway: true, seed: 0, max_backlog_bytes: u64::MAX };
        Rig { gateway: Gateway::new(&mut rig.base.ctx, &rig.base.chain, &config, None, Vec::new()), me, ..rig }
    }

    /// Its disk catches up, and it hears itself. Gives what it has sent to others.
    fn flush(&mut self) -> Vec<(Vec<PublicKey>, Message)> {
        self.base.ctx.synced(u64::MAX);
        while let Some(message) = self.base.ctx.loopback.pop_front() {
            self.hear(self.me, message);
        }
        let mut sent = Vec::new();
        for output in std::mem::take(self.base.ctx.outputs()) {
            match output {
                Output::Send { to, message, .. } => sent.push((to, message)),
                Output::Errand(tidewater_rules::Errand::Keep(notes)) => {
                    self.gateway.handle(&mut self.base, Input::Kept(notes.generations));
                }
                _ => {}
            }
        }
        sent
    }

    fn tick(&mut self) {
        self.base.ctx.now += 20 * MS;
        self.gateway.stirred = true;
        self.gateway.poll(&mut self.base);
    }

    /// It hears that all are up, and so wishes for slot 1. Gives what it says to the victim meanwhile.
    fn comes_to_wish(&mut self) -> Vec<Message> {
        let (me, mut said) = (self.me, Vec::new());
        let idle = Presence { serial: 1, unix_ms: 1_000, chain_ms: 1_000, ..Presence::default() };
        (0..8).filter(|id| *id != me).for_each(|id| self.hear(id, Message::Presence(idle)));
        for _ in 0..20 {
            self.tick();
            said.extend(self.flush().into_iter().filter(|(to, _)| to.contains(&key(VICTIM).public())));
        }
        assert_eq!(self.gateway.pacemaker.said().wish, Slot(1));
        said.into_iter().map(|(_, message)| message).collect()
    }
}

impl Eight {
    fn new(version: u32) -> Eight {
        Eight((0..8).map(|id| Rig::emptied(id, version).into_voting()).collect())
    }

    fn get(&mut self, id: GatewayId) -> &mut Rig {
        &mut self.0[id as usize]
    }

    /// It loses its disk, and reaches all but one. Gives the first slot that it then votes in.
    fn empty(&mut self, id: GatewayId, unreached: GatewayId) -> Slot {
        let version = self.get(id).base.ctx.schedule.genesis().version;
        *self.get(id) = Rig::emptied(id, version);
        self.rejoin(id, unreached).expect("it has not rejoined")
    }

    fn rejoin(&mut self, id: GatewayId, unreached: GatewayId) -> Option<Slot> {
        for _ in 0..100 {
            let Rig { gateway, base, .. } = self.get(id);
            base.ctx.now += 20 * MS;
            gateway.rejoin(base);
            for from in (0..8).filter(|from| *from != unreached) {
                for (keys, message) in self.get(from).flush() {
                    let receivers = (0..8).filter(|to| *to != unreached && keys.contains(&key(*to).public()));
                    receivers.for_each(|to| self.get(to).hear(from, message.clone()));
                }
            }
        }
        self.get(id).gateway.voter().map(Voter::fit_from)
    }

    /// What `id` answers to the question of `asker`, if it is sure.
    fn answer(&mut self, id: GatewayId, asker: GatewayId) -> Option<Slot> {
        let question = self.get(asker).gateway.peer_answers.nonce;
        let rig = self.get(id);
        rig.flush();
        rig.hear(asker, Message::Restarted { nonce: question });
        let Some(Message::Horizon { nonce, wished, .. }) = rig.sent().next() else { panic!("it does not answer") };
        (nonce == question).then_some(wished)
    }

    /// The victim hears these words of the forgetful one, and the wishes of the late one and the liars. Gives the slot that it votes for.
    fn victims_vote(&mut self, forgetful_said: Vec<Message>) -> Slot {
        let late_said = self.get(LATE).comes_to_wish();
        let victim = self.get(VICTIM);
        victim.comes_to_wish();
        let lie = Message::Presence(victim.gateway.pacemaker.said());
        LIARS.into_iter().for_each(|liar| victim.hear(liar, lie.clone()));
        forgetful_said.into_iter().for_each(|message| victim.hear(FORGETFUL, message));
        late_said.into_iter().for_each(|message| victim.hear(LATE, message));
        victim.tick();
        victim.voter().0.bound()
    }
}

fn an_emptied_gateway_learns_of_its_seal(version: u32) {
    let mut eight = Eight::new(version);
    let forgotten_wish = eight.get(FORGETFUL).comes_to_wish();
    assert_eq!(eight.empty(FORGETFUL, VICTIM), Slot(1));
    let voted = eight.victims_vote(forgotten_wish);
    assert!(UNAWARE.into_iter().all(|id| eight.get(id).voter().0.votes().wished == Slot(0)));
    assert_eq!(voted, Slot(1));
    *eight.get(VICTIM) = Rig::emptied(VICTIM, version);
    assert_eq!(eight.rejoin(VICTIM, LATE), None, "its seal is hidden");
    assert_eq!(eight.rejoin(VICTIM, NOBODY), Some(voted + 1));
}

#[test]
fn a_forgotten_wish_hides_no_seal_under_version_five() {
    an_emptied_gateway_learns_of_its_seal(5);
}

#[test]
fn a_forgotten_wish_hides_no_seal() {
    an_emptied_gateway_learns_of_its_seal(tidewater_rules::LATEST_RULES);
}

#[test]
fn an_emptied_gateways_new_wish_completes_a_quorum() {
    let mut eight = Eight::new(tidewater_rules::LATEST_RULES);
    eight.empty(FORGETFUL, VICTIM);
    let new_wish = eight.get(FORGETFUL).comes_to_wish();
    assert_eq!(eight.victims_vote(new_wish), Slot(1));
}

/// The victim's answer is the only high one, as a liar's could be, so it raises no horizon.
#[test]
fn an_emptied_gateway_gives_a_peer_its_own_answer_back() {
    let mut eight = Eight::new(tidewater_rules::LATEST_RULES);
    let (voter, base) = eight.get(VICTIM).voter();
    let agreed = agreed(&base.ctx, Slot(1));
    voter.seal(&mut base.ctx, agreed);
    assert_eq!(eight.empty(FORGETFUL, NOBODY), Slot(1));
    assert_eq!([VICTIM, LATE].map(|asker| eight.answer(FORGETFUL, asker)), [Some(Slot(1)), Some(Slot(0))]);
}

#[test]
fn an_emptied_gateway_stays_unsure_across_a_restart_until_it_has_passed_the_slots_that_were_published() {
    let mut eight = Eight::new(tidewater_rules::LATEST_RULES);
    eight.empty(FORGETFUL, VICTIM);
    assert_eq!([VICTIM, LATE].map(|asker| eight.answer(FORGETFUL, asker)), [None, Some(Slot(0))]);
    let last = eight.get(FORGETFUL).base.ctx.schedule.end_slot() - 1;
    for (wished, answer) in [(last - 1, None), (last, Some(last))] {
        let Rig { gateway, base, .. } = eight.get(FORGETFUL);
        let config = Config { key: key(FORGETFUL), gateway: true, seed: 0, max_backlog_bytes: u64::MAX };
        let votes = Some(Votes { wished, ..Votes::default() });
        *gateway = Gateway::new(&mut base.ctx, &base.chain, &config, votes, Vec::new());
        assert_eq!(eight.answer(FORGETFUL, VICTIM), answer);
    }
}

#[test]
fn a_gateway_with_its_record_takes_an_unsure_answer_and_one_of_the_last_release_gets_none() {
    let (mut rig, _) = restarted(Some(Votes::default()));
    for peer in Vec::from_iter((0..8).filter(|id| *id != rig.me)) {
        let (nonce, floor) = (crate::gateway::forgotten::unsure(NONCE), rig.base.chain.best().clone());
        let [wished, seen, noted] = [Slot(0); 3];
        rig.hear(peer, Message::Horizon { nonce, wished, seen, noted, generation: None, floor });
    }
    rig.gateway.rejoin(&mut rig.base);
    assert!(rig.gateway.voter().is_some());

    let mut eight = Eight::new(5);
    eight.empty(FORGETFUL, VICTIM);
    eight.get(FORGETFUL).hear(VICTIM, Message::Restarted { nonce: NONCE });
    assert!(eight.get(FORGETFUL).sent().any(|sent| matches!(sent, Message::Horizon { nonce: NONCE, .. })));
}

#[test]
fn an_emptied_gateway_asks_a_peer_that_was_away_once_it_hears_it() {
    let mut eight = Eight::new(tidewater_rules::LATEST_RULES);
    eight.empty(FORGETFUL, VICTIM);
    eight.get(FORGETFUL).hear(VICTIM, Message::Presence(Presence::default()));
    eight.rejoin(FORGETFUL, NOBODY);
    assert_eq!(eight.answer(FORGETFUL, VICTIM), Some(Slot(0)));
    eight.get(FORGETFUL).hear(VICTIM, Message::Presence(Presence::default()));
    assert!(!eight.get(FORGETFUL).sent().any(|sent| matches!(sent, Message::Restarted { .. })));
}

#[test]
fn a_peers_answer_outlasts_a_restart_but_not_the_record() {
    let mut eight = Eight::new(tidewater_rules::LATEST_RULES);
    eight.empty(FORGETFUL, NOBODY);
    eight.get(FORGETFUL).hear(VICTIM, Message::Presence(Presence::default()));
    let Rig { gateway, base, .. } = eight.get(FORGETFUL);
    gateway.start_anew(&mut base.ctx);
    assert_eq!(eight.answer(FORGETFUL, VICTIM), Some(Slot(0)));

    let ctx = &mut eight.get(FORGETFUL).base.ctx;
    let next = Generation::sign(ctx.schedule.chain(), &key(FORGETFUL), ctx.own_generation() + 2);
    ctx.note_generation(next);
    assert_eq!(eight.answer(FORGETFUL, VICTIM), None);
}
