//! The ledger's news on its way down the trees, which spares followers their calls to the ledger.
//!
//! Each node passes the latest on to its children, so a follower gets five copies. Keys are free, and all five parents may
//! hold it back. So a follower also asks others now and then, and often once a block is overdue.

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::seq::IteratorRandom;
use tidewater_inbox::{Answer, Query};
use tidewater_protocol::Delivery;
use tidewater_rules::{Block, GatewayId, LedgerStatement, PublicKey, Schedule, SignedBlock, SignedEpoch, Verify};
use tidewater_time::{Moment, RateLimiter, Span};

use crate::{MS, Output, Relay, bundle::STRIPES, relay::Junk, wire::Message};

/// A block is overdue after this much more than its time, and is then asked for this often.
const PATIENCE: u64 = 1_000 * MS;
/// A node answers 50 requests a second, and as many at once.
const ANSWER_COST: Span = Span::from_ms(20);
const ANSWER_BURST: Span = Span::from_ms(1_000);

/// The ledger's latest blocks, with all that a follower has to know of them. It can be verified from the genesis, and nothing
/// can be left out unnoticed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bulletin {
    /// Oldest first, and each the parent of the next. The earlier ones are for a follower that has missed a bulletin.
    pub blocks: Vec<Arc<SignedBlock>>,
    /// Oldest first. The last reaches as far as the last block has made the schedule reach.
    pub epochs: Vec<Arc<SignedEpoch>>,
    /// The answer to [`Query::SLASHINGS`] as of the last block.
    pub slashings: Answer,
}

impl Bulletin {
    pub const MAX_BLOCKS: usize = 8;
    pub const MAX_EPOCHS: usize = 4;

    /// That of the last block.
    pub fn height(&self) -> u64 {
        self.slashings.height
    }

    /// The block that follows `held`, if it is here.
    pub fn block_after(&self, held: &Block) -> Option<&Arc<SignedBlock>> {
        self.blocks.iter().find(|block| block.value.height == held.height + 1 && block.value.parent == held.hash())
    }

    /// `None` unless the last block proves that these are all.
    pub fn slashed(&self) -> Option<BTreeSet<GatewayId>> {
        let page = self.slashings.clone().verify(&Query::SLASHINGS, &self.blocks.last()?.value).ok()?;
        page.next.is_none().then(|| page.slashings.iter().map(|slashing| slashing.gateway).collect())
    }

    fn is_true(&self, schedule: &Schedule) -> bool {
        self.blocks.len() <= Bulletin::MAX_BLOCKS
            && self.epochs.len() <= Bulletin::MAX_EPOCHS
            && self.slashed().is_some()
            && self.blocks.is_sorted_by(|earlier, later| later.value.parent == earlier.value.hash())
            && self.blocks.iter().all(|block| block.verify(schedule).is_ok())
            && self.epochs.iter().all(|epoch| epoch.verify(schedule).is_ok())
    }

    /// No block names its newest epoch. But each has the schedule reach beyond the lookahead, so a hidden epoch shows.
    fn has_newest_epoch(&self, schedule: &Schedule) -> bool {
        let (genesis, first) = (schedule.genesis(), schedule.genesis().first_epoch());
        let newest = self.epochs.last().map_or(&first, |epoch| &epoch.value);
        // A longer lookahead than the genesis has is reached only by steps.
        let lookahead = newest.terms(genesis).lookahead_slots.min(genesis.lookahead_slots);
        self.blocks.last().is_some_and(|last| newest.end_slot > genesis.slot_at(last.value.time_ms) + lookahead)
    }
}

#[derive(Default)]
pub(crate) struct Bulletins {
    latest: Option<Arc<Bulletin>>,
    overdue_at: u64,
    /// Who was last asked, and when.
    asked: Option<(PublicKey, u64)>,
    asks: usize,
    answers: RateLimiter,
}

impl Bulletins {
    fn height(&self) -> u64 {
        self.latest.as_ref().map_or(0, |latest| latest.height())
    }
}

impl Relay {
    /// Sends the children a verified bulletin, if it is news. A gateway makes its own from what the ledger tells it.
    pub fn announce(&mut self, bulletin: Arc<Bulletin>) {
        if bulletin.height() > self.bulletins.height() && bulletin.has_newest_epoch(&self.schedule) {
            let children = BTreeSet::from_iter((0..STRIPES).flat_map(|stripe| self.children.of(stripe)));
            self.io.send(Vec::from_iter(children), Delivery::Bulk, Message::Bulletin(bulletin.clone()).encode(&[]));
            self.io.outputs.push_back(Output::Bulletin(bulletin.clone()));
            self.bulletins.latest = Some(bulletin);
            self.bulletins.overdue_at = self.io.now + self.schedule.genesis().block_ms * MS + PATIENCE;
        }
    }

    pub(crate) fn on_bulletin(&mut self, from: PublicKey, bulletin: Arc<Bulletin>) -> Result<(), Junk> {
        let is_expected = self.parents.expects(&from) || self.bulletins.asked.is_some_and(|(asked, _)| asked == from);
        if !is_expected || bulletin.height() <= self.bulletins.height() {
            return Ok(());
        }
        if !(bulletin.has_newest_epoch(&self.schedule) && bulletin.is_true(&self.schedule)) {
            return Err(Junk);
        }
        self.announce(bulletin);
        Ok(())
    }

    pub(crate) fn on_want_bulletin(&mut self, from: PublicKey, above: u64) {
        let (Bulletins { latest, answers, .. }, now) = (&mut self.bulletins, Moment::from_micros(self.io.now));
        if let Some(latest) =
            latest.clone().filter(|latest| latest.height() > above && answers.debt(now) < ANSWER_BURST)
        {
            answers.charge_time(now, ANSWER_COST);
            self.io.tell(from, Message::Bulletin(latest));
        }
    }

    /// Asks a parent, a follower of the sample and a gateway in turn. It does so once a block even when none is overdue, since
    /// parents could pass each one on a little later than the last.
    pub(crate) fn ask_for_bulletin(&mut self) {
        let (bulletins, io) = (&mut self.bulletins, &mut self.io);
        let block = if io.read_until() < bulletins.overdue_at { self.schedule.genesis().block_ms * MS } else { 0 };
        if bulletins.asked.is_some_and(|(_, at)| io.read_until() < at + block + PATIENCE) {
            return;
        }
        bulletins.asks += 1;
        let peer = match bulletins.asks % 3 {
            1 => self.parents.keys().choose(&mut io.rng),
            2 => self.sample.followers().map(|contact| contact.key).choose(&mut io.rng),
            // Another gateway would cost a handshake.
            _ => self.sample.gateways().choose(&mut io.rng),
        };
        if let Some(peer) = peer {
            bulletins.asked = Some((peer, io.now));
            io.tell(peer, Message::WantBulletin { above: bulletins.height() });
        }
    }
}
