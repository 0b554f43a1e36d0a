//! The base ledger: the shipped inbox, without replication.

use std::sync::Arc;

use tidewater_inbox::{Command, Outcome, Posting, Rejection, Request, State, check_batch};
use tidewater_rules::{Fragment, Genesis, Hash, Schedule, SecretKey, Segment};

use crate::scheme::Checksum;

pub struct Ledger {
    pub state: State,
    /// Every epoch so far.
    pub schedule: Schedule,
    /// The fragments that the inbox has taken. The first `settled` are in blocks.
    pub log: Vec<Arc<Fragment>>,
    pub settled: usize,
    pub outages: u32,
}

impl Ledger {
    pub fn new(genesis: Genesis) -> Ledger {
        let schedule = Schedule::new(genesis.clone()).with_scheme(&Checksum);
        Ledger { state: State::new(genesis).with_scheme(&Checksum), schedule, log: Vec::new(), settled: 0, outages: 0 }
    }

    pub fn post(&mut self, key: &SecretKey, batch: Segment, unix_ms: u64) -> Result<(), Rejection> {
        let Some(checkpoint) = batch.certificates.last().cloned() else { return Ok(()) };
        let posting = Posting::sign(self.schedule.chain(), key, self.schedule.genesis().slot_at(unix_ms), checkpoint);
        let summary = check_batch(&self.schedule, &posting, &batch)?;
        if let Outcome::Batch { skipped, .. } = self.state.apply(Command::Batch(summary), unix_ms)? {
            self.log.extend(batch.fragments.into_iter().skip(skipped as usize));
        }
        Ok(())
    }

    pub fn request(&mut self, request: Request, unix_ms: u64) -> Result<Outcome, Rejection> {
        self.state.apply(request.check(&self.schedule)?, unix_ms)
    }

    /// Ends the block if it is due, and says whether that changed the gateway set.
    pub fn seal(&mut self, entropy: Hash, unix_ms: u64) -> bool {
        let mut changed = false;
        if self.state.block_due(unix_ms)
            && let Ok(Outcome::Sealed(sealed)) = self.state.apply(Command::Seal { entropy }, unix_ms)
        {
            self.settled += sealed.fragments.len();
            for epoch in sealed.epochs {
                changed |= self.schedule.epochs().next_back().is_some_and(|last| last.members != epoch.members);
                self.schedule.insert(epoch);
            }
        }
        changed
    }
}
