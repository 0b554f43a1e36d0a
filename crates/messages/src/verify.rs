//! The limits on messages, and the checks that need no state.

use std::sync::Arc;

use tidewater_fees::{APPEAL_BYTES, Pledge};
use tidewater_rules::{
    Batch, Entries, Fragment, Invalid, MAX_FRAGMENT_BYTES, MAX_GATEWAYS, PublicKey, Schedule, Segment, Verify,
};

use crate::{CompactFragment, Message, PooledBatch};

/// The most transaction bytes in a [`Message::Forward`]. A leader takes any such batch whole.
pub const MAX_BATCH_BYTES: usize = MAX_FRAGMENT_BYTES / 2;
/// The most headers in one [`Message::Headers`] or [`Message::Placed`].
pub const MAX_HEADERS: usize = 64;
/// The most receipts in one [`Message::Receipts`].
pub const MAX_POOLED_RECEIPTS: usize = 128;
/// More transactions than a fragment can have.
const MAX_SKIPPED: usize = MAX_FRAGMENT_BYTES / 100;
/// More transactions than an appeal can have.
const MAX_APPEALED: usize = APPEAL_BYTES / 100;

impl Message {
    /// The users' transactions that it carries outside a fragment.
    fn entries(&self) -> impl Iterator<Item = &Entries> {
        let (own, pooled) = match self {
            Message::Forward { entries, .. }
            | Message::Appeal { entries, .. }
            | Message::SignedAppeal { entries, .. }
            | Message::Supply { entries, .. } => (Some(entries), &[][..]),
            Message::Adopted { batch, .. } => (Some(&batch.entries), &[][..]),
            Message::Compact(compact) => (Some(&compact.rest), &[][..]),
            Message::Pool { batches, .. } if fits_a_pool(batches) => (None, &batches[..]),
            _ => (None, &[][..]),
        };
        own.into_iter().chain(pooled.iter().map(|batch| &batch.entries))
    }

    /// Its fragments that no certificate in it vouches for. A witness has to check those itself.
    fn uncertified(&self) -> impl Iterator<Item = &Arc<Fragment>> {
        let (fragments, certified) = match self {
            Message::Propose { fragment, .. } => (std::slice::from_ref(fragment), None),
            Message::Log(Segment { fragments, certificates }) => {
                (&fragments[..], certificates.iter().map(|certificate| certificate.position()).max())
            }
            _ => (&[][..], None),
        };
        fragments.iter().filter(move |fragment| Some(fragment.id().position) > certified)
    }
}

fn fits_a_pool(batches: &[PooledBatch]) -> bool {
    batches.iter().map(PooledBatch::size).sum::<usize>() <= MAX_BATCH_BYTES
}

fn fits_an_appeal(entries: &Entries) -> bool {
    entries.len() == 1 || entries.bytes().len() <= APPEAL_BYTES
}

fn bounded(fits: bool) -> Result<(), Invalid> {
    if fits { Ok(()) } else { Err(Invalid::Malformed("the message is too large")) }
}

impl Verify for Message {
    fn collect(&self, schedule: &Schedule, batch: &mut Batch) -> Result<(), Invalid> {
        match self {
            Message::Forward { entries, .. } => {
                bounded(entries.bytes().len() <= MAX_BATCH_BYTES)?;
                entries.collect(schedule.chain(), batch)
            }
            Message::Pool { batches, .. } => {
                bounded(fits_a_pool(batches))?;
                batches.iter().try_for_each(|pooled| pooled.entries.collect(schedule.chain(), batch))
            }
            Message::Appeal { entries, .. } => {
                bounded(fits_an_appeal(entries))?;
                entries.collect(schedule.chain(), batch)
            }
            Message::SignedAppeal { signed, entries } => {
                bounded(fits_an_appeal(entries))?;
                Pledge::new(*signed, entries).collect(schedule, batch)?;
                entries.collect(schedule.chain(), batch)
            }
            Message::Adopted { batch: PooledBatch { entries, .. }, pledges, .. } => {
                bounded(entries.bytes().len() <= MAX_BATCH_BYTES && pledges.len() <= entries.len())?;
                bounded(pledges.iter().all(|pledge| pledge.entries.len() <= MAX_APPEALED))?;
                pledges.iter().try_for_each(|pledge| pledge.collect(schedule, batch))?;
                entries.collect(schedule.chain(), batch)
            }
            Message::Placed { header, later, .. } => {
                bounded(later.len() <= MAX_HEADERS)?;
                self.placed_backing().collect(header, schedule, batch)
            }
            Message::Receipts(receipts) => bounded(receipts.len() <= MAX_POOLED_RECEIPTS),
            Message::Missed(gateways) => bounded(gateways.len() <= MAX_GATEWAYS),
            Message::Lacking { shares, .. } => bounded(shares.len() <= MAX_GATEWAYS),
            Message::Supply { shares, entries: supplied, .. } => {
                bounded(shares.len() <= MAX_GATEWAYS && supplied.bytes().len() <= MAX_FRAGMENT_BYTES)?;
                supplied.collect(schedule.chain(), batch)
            }
            Message::Propose { fragment, origins } => {
                bounded(origins.len() <= MAX_GATEWAYS)?;
                fragment.header().collect(schedule, batch)
            }
            Message::Compact(compact) => {
                let CompactFragment { header, shares, rest } = &**compact;
                let skipped: usize = shares.iter().map(|share| share.skipped.len()).sum();
                bounded(
                    shares.len() <= MAX_GATEWAYS && skipped <= MAX_SKIPPED && rest.bytes().len() <= MAX_FRAGMENT_BYTES,
                )?;
                rest.collect(schedule.chain(), batch)?;
                header.collect(schedule, batch)
            }
            Message::Vote(vote) => vote.collect(schedule, batch),
            Message::Certified { certificate, .. } => certificate.collect(schedule, batch),
            Message::Horizon { floor, generation, .. } => {
                generation.iter().try_for_each(|generation| generation.collect(schedule, batch))?;
                floor.collect(schedule, batch)
            }
            Message::Generation(generation) => generation.collect(schedule, batch),
            Message::Total(total) => total.collect(schedule, batch),
            Message::Arm(vote) => vote.collect(schedule, batch),
            Message::Seal(seal) => seal.collect(schedule, batch),
            Message::Log(segment) => segment.collect(schedule, batch),
            Message::Headers(headers) => {
                bounded(headers.len() <= MAX_HEADERS)?;
                headers.iter().try_for_each(|header| header.collect(schedule, batch))
            }
            Message::Offence(offence) => offence.collect(schedule, batch),
            Message::Epoch(epoch) => epoch.collect(schedule, batch),
            // A hub only passes a batch on.
            Message::ToHub { .. }
            | Message::Gap { .. }
            | Message::Starting(_)
            | Message::Noted { .. }
            | Message::Query { .. }
            | Message::Taken { .. }
            | Message::Presence(_)
            | Message::Armed { .. }
            | Message::Working { .. }
            | Message::Behind { .. }
            | Message::Shard { .. }
            | Message::PeerShard { .. }
            | Message::Tail { .. }
            | Message::VoidSlotReport(_)
            | Message::WantEpoch { .. }
            | Message::WantEnd { .. }
            | Message::End { .. }
            | Message::Ping { .. }
            | Message::Echo { .. }
            | Message::Fetch { .. }
            | Message::Restarted { .. } => Ok(()),
        }
    }
}

/// A message whose signatures are good, and the authenticated node that it came from.
#[derive(Clone, Debug)]
pub struct Checked {
    from: PublicKey,
    message: Message,
}

impl Checked {
    pub fn sender(&self) -> PublicKey {
        self.from
    }

    pub fn into_message(self) -> Message {
        self.message
    }

    pub fn message(&self) -> &Message {
        &self.message
    }
}

/// Checks messages for the node `me`, with their signatures in one batch. This is the costly part of handling them, and
/// any thread can do it. The node bears any reordering that results.
///
/// What reaches a node other than from a peer (the relay, the ledger, a client's headers or proofs) comes from `me`.
pub fn check(
    schedule: &Schedule,
    me: &PublicKey,
    mut messages: Vec<(PublicKey, Message)>,
) -> Vec<Result<Checked, Invalid>> {
    // Those that pass remember it, here and in the safety core. The others fail again below, with their messages.
    let is_bounded = |entries: &&Entries| entries.bytes().len() <= MAX_FRAGMENT_BYTES;
    let lists = Vec::from_iter(messages.iter().flat_map(|(_, message)| message.entries()).filter(is_bounded));
    if Entries::check_together(schedule.chain(), &lists).is_err() {
        let passes = |entries: &Entries| Entries::check_together(schedule.chain(), &[entries]).is_ok();
        for (_, message) in &mut messages {
            match message {
                // A hub checks nothing, so one gateway's bad batch must not spoil the others'.
                Message::Pool { batches, .. } if fits_a_pool(batches) => batches.retain(|batch| passes(&batch.entries)),
                _ => message.entries().filter(is_bounded).for_each(|entries| _ = passes(entries)),
            }
        }
    }
    let mut batch = Batch::default();
    let mut collect = |(from, mut message): (PublicKey, Message)| {
        // The forwarder may know of a newcomer that this node does not, and its stream must not stop for that.
        if let Message::Adopted { pledges, .. } = &mut message {
            pledges.retain(|pledge| pledge.signed.total.signer(schedule).is_ok());
        }
        let start = batch.0.len();
        let outcome = message.collect(schedule, &mut batch).map(|()| Checked { from, message });
        if outcome.is_err() {
            batch.0.truncate(start);
        }
        (outcome, start..batch.0.len())
    };
    let collected: Vec<_> = messages.into_iter().map(&mut collect).collect();
    let all_good = batch.verify(schedule.chain()).is_ok();
    let finish = |(outcome, range): (Result<Checked, Invalid>, std::ops::Range<usize>)| {
        let checked = outcome?;
        if !all_good {
            Batch(batch.0[range].to_vec()).verify(schedule.chain())?;
        }
        for fragment in checked.message.uncertified() {
            if schedule.duty(fragment.header().slot)?.witnesses.iter().any(|id| schedule.key(*id) == Ok(*me)) {
                // The fragment remembers the verdict, and the witness acts on it.
                let _ = fragment.check_contents(schedule);
            }
        }
        Ok(checked)
    };
    collected.into_iter().map(finish).collect()
}
