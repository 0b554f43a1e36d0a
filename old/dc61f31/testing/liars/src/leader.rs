//! A leader that shows different things to different peers.

use std::{collections::BTreeSet, sync::Arc};

use tidewater_protocol::{Message, Moment, Output, Span};
use tidewater_rules::{Duty, Entries, Fragment, GatewayId, Header, PublicKey, Segment, SignedHeader, Slot, VoteKind};

use crate::{
    Lie, Signed,
    branch::{Branch, Proposal},
    fork::Case,
    stage::Stage,
};

/// How long it waits for a fragment with enough transactions to lie about.
const WAIT_FOR_USERS: Span = Span::from_ms(60);
/// How often it repeats a fragment to the witnesses that it chose, and how many times before it tries the others too.
const WAIT_FOR_RECEIPTS: Span = Span::from_ms(15);
const REPEATS: u32 = 4;
/// How long it waits for seals that suit it better.
const WAIT_FOR_SEALS: Span = Span::from_ms(20);
const WITHHELD_FRAGMENTS: u32 = 3;
const MAX_HELD: usize = 8_192;
/// Nobody compares headers of slots this old.
const HUSHED_SLOTS: usize = 16;

enum Scheme {
    /// `others` get the second branch, and the rest the first. The second is at most `length` fragments long.
    Halves { branch: Branch, others: BTreeSet<PublicKey>, length: u32 },
    /// The first fragment is with just enough witnesses. `others` get a longer branch once it is saved.
    Bait { others: Vec<PublicKey>, receipts: BTreeSet<GatewayId>, retry_at: Moment, repeats: u32 },
    /// The opening has not left yet.
    Collecting { until: Moment },
    /// Only the second branch is shown: to `only` if given, or else to whoever the first was meant for.
    Replaced { branch: Branch, only: Option<Vec<PublicKey>> },
    /// `closes_for` is the slot that is to be shown a false closing.
    Withholding { kept_from: Vec<PublicKey>, closes_for: Option<Slot> },
}

/// A lie about one slot, from its fragment `first` on.
struct Plot {
    first: Arc<Fragment>,
    scheme: Scheme,
    /// Proposals whose counterparts are sent later.
    held: Vec<(Vec<PublicKey>, Proposal)>,
}

#[derive(Default)]
pub struct Leader {
    plot: Option<Plot>,
    case: Case,
    /// The newest fragment that the honest node has proposed.
    newest: (Slot, u32),
    waiting_since: Option<Moment>,
    /// The last slot whose leader has said that it is armed.
    armed: Slot,
    /// The slots in which it has signed two branches.
    hushed: BTreeSet<Slot>,
}

fn signed(fragments: &[&Fragment]) -> Vec<Signed> {
    fragments.iter().map(|fragment| Signed::Header(Box::new(*fragment.header()))).collect()
}

impl Leader {
    pub fn hear(&mut self, stage: &Stage, message: &Message) {
        if let Message::Armed { slot } = message {
            self.armed = *slot;
        }
        if stage.is_on(Lie::Fork) {
            self.case.hear(stage, message);
        }
        if let (Message::Vote(vote), Some(Plot { first, scheme: Scheme::Bait { receipts, .. }, .. })) =
            (message, &mut self.plot)
            && (vote.kind, vote.fragment) == (VoteKind::Receipt, first.id())
        {
            receipts.insert(vote.signer);
        }
    }

    pub fn hides_seals(&self) -> bool {
        self.plot.as_ref().is_some_and(Plot::is_secret)
    }

    pub fn drop_plot(&mut self) {
        self.plot = None;
    }

    /// Sends what it wants the world to see in place of an honest output.
    pub fn rewrite(&mut self, stage: &mut Stage, mut output: Output) {
        match &mut output {
            // A witness passes on other leaders' fragments too.
            Output::Send { message: Message::Propose { fragment, origins }, .. }
                if stage.leads(fragment.header().slot) =>
            {
                // Its own users are told only of the honest branch, so they make no victims.
                let others = origins.iter().filter(|origin| Some(origin.gateway) != stage.me());
                let users = others.map(|origin| origin.count).sum();
                self.consider(stage, fragment, users);
            }
            Output::Send { message: Message::Headers(headers), .. } => {
                headers.retain(|header| !self.hushed.contains(&header.slot));
            }
            _ => {}
        }
        let Some(plot) = &mut self.plot else { return stage.outputs.push(output) };
        match output {
            Output::Send { to, message: Message::Propose { fragment, origins }, .. }
                if plot.includes(fragment.header()) =>
            {
                plot.show(stage, to, Proposal { fragment, origins });
            }
            output if plot.hides(&output) => {}
            output => stage.outputs.push(output),
        }
    }

    /// Begins a plot with `fragment`, if a lie is on and the fragment suits it.
    fn consider(&mut self, stage: &mut Stage, fragment: &Arc<Fragment>, users: u32) {
        let (header, now) = (fragment.header(), stage.now.at);
        if (header.slot, header.sequence) <= self.newest {
            return;
        }
        self.newest = (header.slot, header.sequence);
        let applies = |lie: &Lie| match lie {
            _ if !stage.is_on(*lie) => false,
            Lie::Fork => header.sequence == 0,
            Lie::CloseEarly => self.armed > header.slot && !header.closing,
            _ => true,
        };
        let lie =
            [Lie::Fork, Lie::EquivocateSaved, Lie::Equivocate, Lie::EquivocateOnce, Lie::CloseEarly, Lie::Withhold]
                .into_iter()
                .find(applies);
        let Some(lie) = lie.filter(|_| self.plot.as_ref().is_none_or(|plot| plot.slot() < header.slot)) else {
            self.waiting_since = None;
            return;
        };
        let waited = now - *self.waiting_since.get_or_insert(now) >= WAIT_FOR_USERS;
        if !(lie == Lie::Fork || users >= 2 || header.closing || waited) {
            return;
        }
        let scheme = match lie {
            Lie::Fork => Scheme::Collecting { until: now + WAIT_FOR_SEALS },
            Lie::Equivocate | Lie::EquivocateOnce => halves(stage, lie, fragment),
            Lie::EquivocateSaved => {
                let (others, retry_at) = (kept_in_the_dark(stage, header.slot), now + WAIT_FOR_RECEIPTS);
                Scheme::Bait { others, receipts: BTreeSet::new(), retry_at, repeats: 0 }
            }
            _ => {
                let closes_for = (lie == Lie::CloseEarly).then_some(self.armed);
                if closes_for.is_none() {
                    stage.report(lie, header.slot, Vec::new());
                }
                Scheme::Withholding { kept_from: kept_in_the_dark(stage, header.slot), closes_for }
            }
        };
        if lie != Lie::Withhold && self.hushed.insert(header.slot) && self.hushed.len() > HUSHED_SLOTS {
            self.hushed.pop_first();
        }
        (self.plot, self.waiting_since) = (Some(Plot { first: fragment.clone(), scheme, held: Vec::new() }), None);
    }

    pub fn poll(&mut self, stage: &mut Stage) {
        self.plot.take_if(|plot| match plot.scheme {
            Scheme::Withholding { .. } => !stage.is_on(Lie::Withhold) && !stage.is_on(Lie::CloseEarly),
            _ => stage.running > plot.slot(),
        });
        let Some(plot) = &mut self.plot else { return };
        let (first, now) = (plot.first.clone(), stage.now.at);
        match &mut plot.scheme {
            Scheme::Bait { others, receipts, .. }
                if stage.duty(first.header().slot).is_some_and(|duty| receipts.len() >= duty.rule.receipts) =>
            {
                let (branch, others) = (Branch::against(stage, &first), std::mem::take(others));
                stage.report(Lie::EquivocateSaved, plot.slot(), signed(&[&first, &branch.tip]));
                plot.replace(stage, branch, Some(others.clone()));
                if let Scheme::Replaced { branch, .. } = &mut plot.scheme {
                    for _ in 0..2 {
                        let fragment = branch.extend(stage, Entries::default());
                        stage.send(others.clone(), Message::Propose { fragment, origins: Vec::new() });
                    }
                }
            }
            Scheme::Bait { others, retry_at, repeats, .. } if now >= *retry_at => {
                (*retry_at, *repeats) = (now + WAIT_FOR_RECEIPTS, *repeats + 1);
                let mut witnesses =
                    stage.keys(stage.duty(first.header().slot).into_iter().flat_map(|duty| duty.witnesses));
                witnesses.retain(|witness| *repeats > REPEATS || !others.contains(witness));
                stage.send(witnesses, Message::Propose { fragment: first, origins: Vec::new() });
            }
            Scheme::Collecting { until } if now >= *until => {
                let Some((parent, opening)) = self.case.doctor(stage, &first) else { return };
                let branch = Branch::on(stage, &first, &parent, opening);
                stage.report(Lie::Fork, plot.slot(), signed(&[&branch.tip]));
                plot.replace(stage, branch, None);
            }
            _ => {}
        }
    }
}

/// Splits the witnesses, and then everyone else, and shows the two halves the two sides of the fork.
fn halves(stage: &mut Stage, lie: Lie, honest: &Arc<Fragment>) -> Scheme {
    let (slot, branch) = (honest.header().slot, Branch::against(stage, honest));
    let mut witnesses = stage.keys(stage.duty(slot).into_iter().flat_map(|duty| duty.witnesses));
    let mut rest: Vec<_> = stage.peers().into_iter().filter(|peer| !witnesses.contains(peer)).collect();
    stage.rng.shuffle(&mut witnesses);
    stage.rng.shuffle(&mut rest);
    witnesses.truncate((witnesses.len() + stage.rng.usize(0..=1)) / 2);
    let (one_half, other_half) = rest.split_at(rest.len() / 2);
    for (half, fragment) in [(one_half, honest), (other_half, &branch.tip)] {
        let segment = Segment { fragments: vec![fragment.clone()], certificates: Vec::new() };
        stage.send(half.to_vec(), Message::Log(segment));
    }
    stage.report(lie, slot, signed(&[honest, &branch.tip]));
    let length = if lie == Lie::EquivocateOnce { 1 } else { u32::MAX };
    Scheme::Halves { branch, length, others: witnesses.into_iter().chain(other_half.iter().copied()).collect() }
}

/// Shows those who serve in the next slot a closing in place of `honest`.
fn close_early(stage: &mut Stage, honest: &Fragment, next: Duty) {
    let header = SignedHeader::sign(stage.chain(), &stage.key, Header { closing: true, ..honest.header().header });
    let closing = Fragment::assemble(header, honest.opening().cloned(), honest.entries().clone());
    let fragment = Arc::new(closing.expect("only the flag differs"));
    stage.report(Lie::CloseEarly, header.slot, signed(&[honest, &fragment]));
    let to = stage.keys(next.witnesses.into_iter().chain([next.leader]));
    stage.send(to, Message::Propose { fragment, origins: Vec::new() });
}

/// The next leader, and the witnesses that the slot can best do without.
fn kept_in_the_dark(stage: &mut Stage, slot: Slot) -> Vec<PublicKey> {
    let Some(duty) = stage.duty(slot) else { return Vec::new() };
    let mut witnesses = duty.witnesses.to_vec();
    let mut leaders = (slot + 1).until(slot + 8).filter_map(|next| stage.duty(next)).map(|duty| duty.leader);
    let successor = leaders.find(|leader| stage.alive.contains(leader));
    stage.rng.shuffle(&mut witnesses);
    witnesses.sort_by_key(|id| (!stage.alive.contains(id), Some(*id) == successor));
    let successor = successor.filter(|id| !witnesses[..duty.rule.receipts].contains(id));
    stage.keys(witnesses[duty.rule.receipts..].iter().copied().chain(successor))
}

impl Plot {
    fn slot(&self) -> Slot {
        self.first.header().slot
    }

    fn includes(&self, header: &SignedHeader) -> bool {
        header.slot == self.slot() && header.sequence >= self.first.header().sequence
    }

    /// Whether an output other than a proposal would give away what it is hiding.
    fn hides(&self, output: &Output) -> bool {
        let tells_of_the_log = match output {
            // It makes its own promises. Users still get their receipts, which is what puts them at risk.
            Output::Send { message: Message::Placed { header, receipts, .. }, to, .. } if self.includes(header) => {
                let told = |kept_from: &[PublicKey]| to.iter().any(|key| kept_from.contains(key));
                return receipts.is_empty()
                    || matches!(&self.scheme, Scheme::Withholding { kept_from, .. } if told(kept_from));
            }
            // A witness that has missed an earlier fragment needs it before it can give a receipt.
            Output::Send { message: Message::Log(segment), .. } => {
                segment.fragments.iter().any(|fragment| self.includes(fragment.header()))
            }
            Output::Publish { .. } | Output::Serve { .. } => true,
            Output::Send { message, .. } => {
                matches!(message, Message::Certified { .. } | Message::Seal(_) | Message::Horizon { .. })
            }
            _ => return false,
        };
        self.is_secret() && (tells_of_the_log || matches!(self.scheme, Scheme::Withholding { .. }))
    }

    fn is_secret(&self) -> bool {
        matches!(self.scheme, Scheme::Withholding { .. } | Scheme::Bait { .. } | Scheme::Replaced { only: Some(_), .. })
    }

    fn replace(&mut self, stage: &mut Stage, branch: Branch, only: Option<Vec<PublicKey>>) {
        self.scheme = Scheme::Replaced { branch, only };
        for (to, proposal) in std::mem::take(&mut self.held) {
            self.show(stage, to, proposal);
        }
    }

    /// Deals with an honest proposal that the plot includes.
    fn show(&mut self, stage: &mut Stage, to: Vec<PublicKey>, honest: Proposal) {
        let depth = honest.fragment.header().sequence - self.first.header().sequence;
        let witnesses = stage.duty(self.slot()).map(|duty| duty.witnesses).unwrap_or_default();
        match &mut self.scheme {
            Scheme::Halves { branch, others, length } => {
                let (second, first) = to.into_iter().partition(|key| others.contains(key));
                let shadow = if depth < *length { branch.shadow(stage, &honest) } else { None };
                for (proposal, to) in [(honest, first)].into_iter().chain(shadow.map(|shadow| (shadow, second))) {
                    proposal.shared_among(&witnesses).send(stage, to, &[]);
                }
            }
            Scheme::Replaced { branch, only } => {
                if let Some(shadow) = branch.shadow(stage, &honest) {
                    shadow.send(stage, only.clone().unwrap_or(to), &[]);
                }
            }
            Scheme::Withholding { kept_from, closes_for } if depth < WITHHELD_FRAGMENTS => {
                honest.send(stage, to, kept_from);
                if let Some(next) = closes_for.take_if(|_| depth > 0).and_then(|slot| stage.duty(slot)) {
                    close_early(stage, &self.first, next);
                }
            }
            Scheme::Withholding { .. } => {}
            scheme @ (Scheme::Bait { .. } | Scheme::Collecting { .. }) => {
                if let (Scheme::Bait { others, .. }, 0) = (scheme, depth) {
                    honest.clone().send(stage, to.clone(), others);
                }
                if self.held.len() < MAX_HELD {
                    self.held.push((to, honest));
                }
            }
        }
    }
}
