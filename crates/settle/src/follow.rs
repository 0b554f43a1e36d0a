//! Following the ledger's blocks, and what they bring: epochs, settlement and slashings.

mod adoption;
mod openings;
mod skip;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures_util::future::join_all;
use tidewater_inbox::{Action, OrderId, Query, Request, Standing};
use tidewater_ledger_client::{Cursor, Error, Head};
use tidewater_rules::{Block, FragmentId, GatewayId, Position, SignedBlock, SignedEpoch, Slot};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{Tasks, Update, epochs::kept_slots, scatter};

/// After this much more than a block's time without one, a node looks at what the ledger has instead.
pub const OVERDUE: Duration = Duration::from_secs(5);
/// Blocks that come faster are not all written to disk.
const RECORD_EVERY: Duration = Duration::from_millis(900);
/// The most blocks that are read back from the latest, towards one that the ledger has lost.
const MAX_AFTER_GAP: usize = 1_024;
/// After a long absence a node lacks hundreds of epochs.
const EPOCHS_AT_ONCE: usize = 8;

#[derive(Default)]
struct Progress {
    /// Every block up to this one has been dealt with.
    height: u64,
    /// The tip of the last block that the store was given.
    settled: Position,
    /// The slashed gateways whose proofs the node has been given.
    proved: BTreeSet<GatewayId>,
    /// When the last block was written to disk. Blocks' own times all but stand still after clocks that were ahead.
    recorded_at: Option<Instant>,
    told: adoption::Told,
}

impl Tasks<'_> {
    pub async fn follow(&self) {
        let (mut progress, mut warned) = (Progress::default(), false);
        loop {
            let result = self.next_block(&mut progress).await;
            if let Some(why) = self.shared.client.take_contradiction() {
                self.refuse(why);
            }
            {
                let mut status = self.shared.status.lock();
                (status.connected, status.is_cut_off) = (result.is_ok(), result.is_err());
                status.contradiction.take_if(|_| result.is_ok());
            }
            if std::mem::replace(&mut warned, result.is_err()) != result.is_err() {
                match &result {
                    Ok(()) => tracing::info!("following the ledger again"),
                    Err(error) => tracing::warn!(%error, "cannot follow the ledger"),
                }
            }
            if result.is_err() {
                scatter(100..500).await;
            }
        }
    }

    fn refuse(&self, why: String) -> Error {
        if self.shared.status.lock().contradiction.replace(why.clone()).is_none() {
            tracing::error!(
                why,
                "refusing another ledger than the one followed so far: check the replicas' data folders"
            );
        }
        Error::Unavailable(why)
    }

    async fn next_block(&self, progress: &mut Progress) -> Result<(), Error> {
        let held = *self.shared.block.lock();
        let (head, bulletin) = match held.filter(|_| !self.shared.config.gateway) {
            Some(held) => self.next_head_of_follower(held, progress.height).await?,
            None => (self.next_head(progress.height).await?, None),
        };
        let block = head.block.value;
        let peers_are_heard = self.peers_were_faster(block.tip.position, progress);
        self.accept(block).await?;
        self.shared.last.note(&head.block, (self.shared.config.clock)());
        if progress.recorded_at.is_none_or(|at| at.elapsed() >= RECORD_EVERY) {
            self.shared.record(block);
            progress.recorded_at = Some(Instant::now());
        }
        if self.shared.config.gateway {
            self.send(Update::Block(head.block.clone())).await;
        } else if bulletin.is_none() || self.doubts_time(&block) {
            self.read_time().await;
        }
        let start = self.start(block.tip.position.slot).await?;
        if let Some(bulletin) = &bulletin {
            self.take_epochs(bulletin.epochs.clone()).await?;
        }
        self.learn_epochs(start.as_ref().map(|start| start.position().slot), head.epoch).await?;
        self.follow_adoption(&mut progress.told).await;
        // Only the leader answers this, and the log is followed without it.
        let slashings = self.learn_slashings(&head, bulletin.is_some()).await;
        if let Some(start) = start {
            progress.proved.clear();
            self.skip_to(start).await?;
        }
        self.shared.tip.send_replace(block.tip.position);
        self.settle(&head, held.filter(|held| held.height + 1 == block.height), progress).await?;
        {
            let mut status = self.shared.status.lock();
            (status.height, status.settled) = (block.height, block.settled);
            status.settled_slot = block.tip.position.slot;
        }
        self.learn_proofs(&head, &mut progress.proved).await?;
        slashings?;
        progress.height = block.height;
        if peers_are_heard && !self.log.is_stalled() { self.rejoin().await } else { Ok(()) }
    }

    /// Whether the final log is about level with a block that has just come, and beyond all that the ledger has told of
    /// before. It is seldom beyond the new `tip` too, since a ledger that keeps up has the newest checkpoint.
    fn peers_were_faster(&self, tip: Position, progress: &Progress) -> bool {
        let own = self.log.checkpoint().position();
        let told = if progress.height == 0 { tip } else { *self.shared.tip.borrow() };
        own > told && own.slot + 1 >= tip.slot
    }

    /// The latest block, once that is above `height` and not below the highest that the node has accepted.
    pub async fn next_head(&self, height: u64) -> Result<Head, Error> {
        let (client, held) = (&self.shared.client, self.shared.block.lock().map_or(0, |block| block.height));
        // A second ledger may be too short to give any block.
        let watch = async {
            loop {
                sleep(Duration::from_millis(client.genesis().block_ms) + OVERDUE).await;
                client.wait_above(0).await.ok();
                if let Some(why) = client.take_contradiction() {
                    return self.refuse(why);
                }
            }
        };
        tokio::select! {
            head = client.wait_above(height.max(held.saturating_sub(1))) => head,
            error = watch => Err(error),
        }
    }

    /// The client has compared `block` with the last one accepted. If they are far apart, that shows little.
    async fn accept(&self, block: Block) -> Result<(), Error> {
        let (client, held) = (&self.shared.client, *self.shared.block.lock());
        if let Some(held) = held.filter(|held| block.height > held.height + 1) {
            let next = client.block(held.height + 1).await;
            // Another replica may have answered in place of the one that gave the block.
            client.take_contradiction().map_or(Ok(()), |why| Err(self.refuse(why)))?;
            let unlinked = match next {
                Err(error @ Error::Lost(_)) => Some(error),
                // The archives may be down. A ledger that has settled more of this node's log is the one that the gateways use.
                Err(error) if block.tip.position > held.tip.position && self.has_final(block.tip).await => Some(error),
                next => next?.map(|_| None).ok_or_else(denied)?,
            };
            if let Some(error) = unlinked {
                let (held, height) = (held.height, block.height);
                tracing::warn!(%error, held, height, "accepting a block without the one that follows this node's last");
                self.shared.status.lock().unlinked_blocks += 1;
            }
        }
        client.hold(block);
        *self.shared.block.lock() = Some(block);
        self.shared.heads.send_replace(Some(block));
        Ok(())
    }

    async fn has_final(&self, fragment: FragmentId) -> bool {
        let log = self.log.clone();
        matches!(spawn_blocking(move || log.has_final(fragment)).await, Ok(Ok(true)))
    }

    /// Fetches the epochs that the node lacks, from a little before its settled log's end (or `start`) to `newest`.
    pub async fn learn_epochs(&self, start: Option<Slot>, newest: u64) -> Result<(), Error> {
        let (shared, kept) = (self.shared, kept_slots(&self.shared.schedule()));
        let first_end = shared.client.genesis().first_epoch().end_slot;
        let mut slot = start.unwrap_or(self.own_settled_slot()).saturating_sub(kept);
        loop {
            let known = shared.epochs.lock().schedule.epoch(slot).map(|epoch| (epoch.number, epoch.end_slot));
            let (number, end_slot) = match known {
                Ok(known) => known,
                // A longer lookahead can reach back to the genesis's epoch, which the ledger has never published.
                Err(_) if slot < first_end => (0, first_end),
                Err(_) => {
                    let run = self.fetch_epochs(slot, newest).await?;
                    let Some(last) = run.last().map(|last| (last.value.number, last.value.end_slot)) else { break };
                    self.take_epochs(run).await?;
                    last
                }
            };
            if number >= newest {
                break;
            }
            slot = end_slot;
        }
        Ok(())
    }

    /// The epoch of `slot`, and some of those that follow it up to `newest`. One that fails ends the run.
    async fn fetch_epochs(&self, slot: Slot, newest: u64) -> Result<Vec<Arc<SignedEpoch>>, Error> {
        let client = &self.shared.client;
        let Some(first) = client.epoch_at(slot).await? else { return Ok(Vec::new()) };
        let later = (first.value.number + 1..=newest).take(EPOCHS_AT_ONCE).map(|number| client.epoch(number));
        let later = join_all(later).await.into_iter().map_while(|epoch| epoch.ok()?);
        Ok([first].into_iter().chain(later).collect())
    }

    /// What its peers have given it and the ledger has settled needs no epochs any more, and the archives may have lost them.
    fn own_settled_slot(&self) -> Slot {
        let tip = self.shared.block.lock().map_or(Position::default(), |block| block.tip.position);
        self.log.settled_position().max(tip.min(self.log.checkpoint().position())).slot
    }

    /// Adds verified epochs, and forgets old ones.
    async fn take_epochs(&self, epochs: Vec<Arc<SignedEpoch>>) -> Result<(), Error> {
        let oldest = self.own_settled_slot().saturating_sub(kept_slots(&self.shared.schedule()));
        let added = self.shared.add_epochs(epochs, oldest);
        if added != Ok(false) {
            self.send_schedule().await;
        }
        added.map(drop).map_err(|why| self.refuse(why))
    }

    /// Gives the store each block up to `head` that settles something new. The node may know its `parent`.
    async fn settle(&self, head: &Head, parent: Option<Block>, progress: &mut Progress) -> Result<(), Error> {
        let latest = &head.block.value;
        progress.settled = progress.settled.max(self.log.settled_position());
        while progress.settled < latest.tip.position {
            let is_next = parent.is_some_and(|parent| parent.tip.position <= progress.settled);
            let blocks = if is_next || latest.height == progress.height + 1 {
                vec![head.block.clone()]
            } else {
                match self.shared.client.block_for(Cursor::after(progress.settled)).await {
                    Ok(block) => vec![block.ok_or_else(denied)?],
                    Err(error) => self.blocks_after_gap(latest.height, progress.settled, error).await?,
                }
            };
            for block in blocks {
                let tip = block.value.tip.position;
                self.record_settled(block).await?;
                progress.settled = tip;
            }
        }
        Ok(())
    }

    /// The blocks up to `height` that follow the last which the ledger does not give, and end beyond `settled`. Any of them shows
    /// that all before its tip has settled. The evidence for the entries of those left out has to come from the ledger.
    async fn blocks_after_gap(
        &self,
        height: u64,
        settled: Position,
        error: Error,
    ) -> Result<Vec<Arc<SignedBlock>>, Error> {
        let mut blocks = Vec::new();
        for height in (1..=height).rev().take(MAX_AFTER_GAP) {
            match self.shared.client.block(height).await {
                Ok(Some(block)) if block.value.tip.position > settled => blocks.push(block),
                _ => break,
            }
        }
        // A ledger that gives no block at all is down, and has lost nothing.
        let Some(lowest) = blocks.last() else { return Err(error) };
        tracing::warn!(%error, height = lowest.value.height, "the ledger does not give an earlier block, so going on from this one");
        blocks.reverse();
        Ok(blocks)
    }

    async fn record_settled(&self, block: Arc<SignedBlock>) -> Result<(), Error> {
        let log = self.log.clone();
        let outcome = spawn_blocking(move || log.settle(Arc::unwrap_or_clone(block))).await;
        if let Ok(Err(tidewater_store::Error::Diverged(position))) = outcome {
            self.send(Update::Diverged(position)).await;
        }
        let unrecorded = |error: String| Error::Unavailable(format!("a block could not be recorded: {error}"));
        outcome.map_err(|error| unrecorded(error.to_string()))?.map_err(|error| unrecorded(error.to_string()))
    }

    /// A gateway that was dropped as absent asks to be scheduled again. One that hears no peers, or whose disk takes
    /// no vote, must not, since it would just raise the quorum.
    async fn rejoin(&self) -> Result<(), Error> {
        let (client, key) = (&self.shared.client, &self.shared.config.key);
        let schedule = self.shared.schedule();
        let newest = schedule.epochs().next_back();
        let scheduled = newest.is_some_and(|epoch| epoch.members.iter().any(|member| member.key == key.public()));
        if !self.shared.config.gateway || scheduled {
            return Ok(());
        }
        // With a nonce that is no newer than the standing, the order fails if the operator has sent any since, such as to leave.
        let accounts = client.query(Query::account(key.public())).await?.map(|(_, page)| page.accounts);
        let Some(nonce) = accounts.unwrap_or_default().first().map(|account| account.nonce) else { return Ok(()) };
        let gateways = client.query(Query::GATEWAYS).await?.map(|(_, page)| page.gateways).unwrap_or_default();
        if gateways.iter().any(|gateway| gateway.member.key == key.public() && gateway.standing == Standing::Absent) {
            tracing::info!("this gateway was dropped as absent, and asks to be scheduled again");
            let id = OrderId { since: nonce, random: rand::random() };
            match client.submit(&Request::named_order(schedule.chain(), key, id, nonce, Action::Rejoin)).await {
                Ok(_) | Err(Error::Rejected(_)) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

fn denied() -> Error {
    Error::Unavailable("it denies a block that it has signed".into())
}
