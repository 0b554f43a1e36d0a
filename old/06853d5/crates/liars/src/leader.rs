//! A leader that shows different things to different peers.

use std::{collections::BTreeSet, sync::Arc};

use tidewater_protocol::{Message, Output};
use tidewater_rules::{Entries, Fragment, GatewayId, PublicKey, RECEIPTS, Segment, SignedHeader, Slot, VoteKind};

use crate::{
    Lie, Signed,
    branch::Branch,
    fork::Case,
    stage::{MS, Stage},
};

/// How long it waits for a fragment with enough transactions to lie about.
const WAIT_FOR_USERS: u64 = 60 * MS;
/// How long it waits for the receipts of the five witnesses that it chose, before it tries the others.
const WAIT_FOR_RECEIPTS: u64 = 70 * MS;
/// How long it waits for seals that suit it better.
const WAIT_FOR_SEALS: u64 = 20 * MS;
const WITHHELD_FRAGMENTS: u32 = 3;
const MAX_HELD: usize = 8_192;
/// Nobody compares headers of slots this old.
const HUSHED_SLOTS: usize = 16;

enum Scheme {
    /// `others` get the second branch, and the rest the first.
    Halves {
        branch: Branch,
        others: BTreeSet<PublicKey>,
    },
    /// The first fragment is with five witnesses. `others` get a longer branch once it is saved.
    Bait {
        others: Vec<PublicKey>,
        receipts: BTreeSet<GatewayId>,
        retry_at: u64,
    },
    /// The opening has not left yet.
    Collecting {
        until: u64,
    },
    /// Only the second branch is shown: to `only` if given, or else to whoever the first was meant for.
    Replaced {
        branch: Branch,
        only: Option<Vec<PublicKey>>,
    },
    Withholding {
        kept_from: Vec<PublicKey>,
    },
}

/// A lie about one slot, from its fragment `first` on.
struct Plot {
    first: Arc<Fragment>,
    scheme: Scheme,
    /// Proposals and promises whose counterparts are sent later.
    held: Vec<(Vec<PublicKey>, Message)>,
}

#[derive(Default)]
pub struct Leader {
    plot: Option<Plot>,
    case: Case,
    /// The newest fragment that the honest node has proposed.
    newest: (Slot, u32),
    waiting_since: Option<u64>,
    /// The slots in which it has signed two branches.
    hushed: BTreeSet<Slot>,
}

fn header_of(message: &Message) -> Option<&SignedHeader> {
    match message {
        Message::Propose { fragment, .. } => Some(fragment.header()),
        Message::Placed { header, .. } => Some(header),
        _ => None,
    }
}

fn signed(fragments: &[&Fragment]) -> Vec<Signed> {
    fragments.iter().map(|fragment| Signed::Header(Box::new(*fragment.header()))).collect()
}

impl Leader {
    pub fn hear(&mut self, stage: &Stage, message: &Message) {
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

    /// Sends what it wants the world to see in place of an honest output.
    pub fn rewrite(&mut self, stage: &mut Stage, mut output: Output) {
        match &mut output {
            Output::Send { message: Message::Propose { fragment, .. }, .. } => self.consider(stage, fragment),
            Output::Send { message: Message::Headers(headers), .. } => {
                headers.retain(|header| !self.hushed.contains(&header.slot));
            }
            _ => {}
        }
        let Some(plot) = &mut self.plot else { return stage.outputs.push(output) };
        match output {
            Output::Send { to, message, .. } if header_of(&message).is_some_and(|header| plot.includes(header)) => {
                plot.show(stage, to, message);
            }
            output if plot.hides(&output) => {}
            output => stage.outputs.push(output),
        }
    }

    /// Begins a plot with `fragment`, if a lie is on and the fragment suits it.
    fn consider(&mut self, stage: &mut Stage, fragment: &Arc<Fragment>) {
        let (header, now) = (fragment.header(), stage.now.micros);
        if (header.slot, header.sequence) <= self.newest {
            return;
        }
        self.newest = (header.slot, header.sequence);
        let applies = |lie: &Lie| stage.is_on(*lie) && (*lie != Lie::Fork || header.sequence == 0);
        let lie = [Lie::Fork, Lie::EquivocateSaved, Lie::Equivocate, Lie::Withhold].into_iter().find(applies);
        let Some(lie) = lie.filter(|_| self.plot.as_ref().is_none_or(|plot| plot.slot() < header.slot)) else {
            self.waiting_since = None;
            return;
        };
        let waited = now - *self.waiting_since.get_or_insert(now) >= WAIT_FOR_USERS;
        if !(lie == Lie::Fork || header.count >= 2 || header.closing || waited) {
            return;
        }
        let scheme = match lie {
            Lie::Fork => Scheme::Collecting { until: now + WAIT_FOR_SEALS },
            Lie::Equivocate => halves(stage, fragment),
            Lie::EquivocateSaved => {
                let (others, retry_at) = (kept_in_the_dark(stage, header.slot), now + WAIT_FOR_RECEIPTS);
                Scheme::Bait { others, receipts: BTreeSet::new(), retry_at }
            }
            _ => {
                stage.report(Lie::Withhold, header.slot, Vec::new());
                Scheme::Withholding { kept_from: kept_in_the_dark(stage, header.slot) }
            }
        };
        if lie != Lie::Withhold && self.hushed.insert(header.slot) && self.hushed.len() > HUSHED_SLOTS {
            self.hushed.pop_first();
        }
        (self.plot, self.waiting_since) = (Some(Plot { first: fragment.clone(), scheme, held: Vec::new() }), None);
    }

    pub fn poll(&mut self, stage: &mut Stage) {
        self.plot.take_if(|plot| match plot.scheme {
            Scheme::Withholding { .. } => !stage.is_on(Lie::Withhold),
            _ => stage.running > plot.slot(),
        });
        let Some(plot) = &mut self.plot else { return };
        let (first, now) = (plot.first.clone(), stage.now.micros);
        match &mut plot.scheme {
            Scheme::Bait { others, receipts, .. } if receipts.len() >= RECEIPTS => {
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
            Scheme::Bait { retry_at, .. } if now >= *retry_at => {
                *retry_at = now + WAIT_FOR_RECEIPTS;
                let witnesses = stage.keys(stage.duty(plot.slot()).into_iter().flat_map(|duty| duty.witnesses));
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
fn halves(stage: &mut Stage, honest: &Arc<Fragment>) -> Scheme {
    let (slot, branch) = (honest.header().slot, Branch::against(stage, honest));
    let mut witnesses = stage.keys(stage.duty(slot).into_iter().flat_map(|duty| duty.witnesses));
    let mut rest: Vec<_> = stage.peers().into_iter().filter(|peer| !witnesses.contains(peer)).collect();
    stage.rng.shuffle(&mut witnesses);
    stage.rng.shuffle(&mut rest);
    witnesses.truncate(stage.rng.usize(3..=4));
    let (one_half, other_half) = rest.split_at(rest.len() / 2);
    for (half, fragment) in [(one_half, honest), (other_half, &branch.tip)] {
        let segment = Segment { fragments: vec![fragment.clone()], certificates: Vec::new() };
        stage.send(half.to_vec(), Message::Log(segment));
    }
    stage.report(Lie::Equivocate, slot, signed(&[honest, &branch.tip]));
    Scheme::Halves { branch, others: witnesses.into_iter().chain(other_half.iter().copied()).collect() }
}

/// The next leader, and the two witnesses that the slot can best do without.
fn kept_in_the_dark(stage: &mut Stage, slot: Slot) -> Vec<PublicKey> {
    let Some(mut witnesses) = stage.duty(slot).map(|duty| duty.witnesses) else { return Vec::new() };
    let mut leaders = (slot + 1..slot + 8).filter_map(|next| stage.duty(next)).map(|duty| duty.leader);
    let successor = leaders.find(|leader| stage.alive.contains(leader));
    stage.rng.shuffle(&mut witnesses);
    witnesses.sort_by_key(|id| (!stage.alive.contains(id), Some(*id) == successor));
    let successor = successor.filter(|id| !witnesses[..RECEIPTS].contains(id));
    stage.keys(witnesses[RECEIPTS..].iter().copied().chain(successor))
}

impl Plot {
    fn slot(&self) -> Slot {
        self.first.header().slot
    }

    fn includes(&self, header: &SignedHeader) -> bool {
        header.slot == self.slot() && header.sequence >= self.first.header().sequence
    }

    /// Whether an output other than a proposal or a promise would give away what it is hiding.
    fn hides(&self, output: &Output) -> bool {
        let tells_of_the_log = match output {
            Output::Publish { .. } | Output::Serve { .. } => true,
            Output::Send { message, .. } => {
                matches!(
                    message,
                    Message::Certified { .. } | Message::Log(_) | Message::Seal(_) | Message::Horizon { .. }
                )
            }
            _ => return false,
        };
        match self.scheme {
            Scheme::Withholding { .. } => true,
            Scheme::Bait { .. } | Scheme::Replaced { only: Some(_), .. } => tells_of_the_log,
            _ => false,
        }
    }

    fn replace(&mut self, stage: &mut Stage, branch: Branch, only: Option<Vec<PublicKey>>) {
        self.scheme = Scheme::Replaced { branch, only };
        for (to, message) in std::mem::take(&mut self.held) {
            self.show(stage, to, message);
        }
    }

    /// Deals with an honest proposal or promise that the plot includes.
    fn show(&mut self, stage: &mut Stage, to: Vec<PublicKey>, message: Message) {
        let depth = header_of(&message).map_or(0, |header| header.sequence - self.first.header().sequence);
        let is_promise = matches!(message, Message::Placed { .. });
        let without = |hidden: &[PublicKey]| to.iter().copied().filter(|key| !hidden.contains(key)).collect();
        match &mut self.scheme {
            Scheme::Halves { branch, others } => {
                let side = |other| to.iter().copied().filter(|k| is_promise || others.contains(k) == other).collect();
                let shadow = branch.shadow(stage, &message);
                stage.send(side(false), message);
                shadow.into_iter().for_each(|shadow| stage.send(side(true), shadow));
            }
            Scheme::Replaced { branch, only } => {
                let to = only.clone().filter(|_| !is_promise).unwrap_or(to);
                branch.shadow(stage, &message).into_iter().for_each(|shadow| stage.send(to.clone(), shadow));
            }
            Scheme::Withholding { kept_from } if depth < WITHHELD_FRAGMENTS => stage.send(without(kept_from), message),
            Scheme::Withholding { .. } => {}
            scheme @ (Scheme::Bait { .. } | Scheme::Collecting { .. }) => {
                if let (Scheme::Bait { others, .. }, 0) = (scheme, depth) {
                    stage.send(without(others), message.clone());
                }
                if self.held.len() < MAX_HELD {
                    self.held.push((to, message));
                }
            }
        }
    }
}
