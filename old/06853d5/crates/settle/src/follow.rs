//! Following the ledger's blocks, and what they bring: epochs, settlement and slashings.

use std::{collections::BTreeSet, sync::Arc};

use tidewater_inbox::{Action, Query, Standing};
use tidewater_ledger_client::{Cursor, Error, Head};
use tidewater_rules::{Certificate, GatewayId, Position, Slot, VALIDITY_SLOTS, Verify};
use tokio::task::spawn_blocking;

use crate::{Tasks, Update, epochs, scatter};

/// A node that skips ahead starts at least this far below the settled tip.
const START_SLOTS: Slot = VALIDITY_SLOTS + 2;

#[derive(Default)]
struct Progress {
    /// Every block up to this one has been dealt with.
    height: u64,
    /// The tip of the last block that the store was given.
    settled: Position,
    /// The slashed gateways whose proofs the node has been given.
    slashed: BTreeSet<GatewayId>,
}

impl Tasks<'_> {
    pub async fn follow(&self) {
        let (mut progress, mut warned) = (Progress::default(), false);
        loop {
            let result = self.next_block(&mut progress).await;
            self.shared.status.lock().connected = result.is_ok();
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

    async fn next_block(&self, progress: &mut Progress) -> Result<(), Error> {
        let head = self.shared.client.wait_above(progress.height).await?;
        let block = head.block.value;
        let start = self.start(block.tip.position.slot).await?;
        self.learn_epochs(start.as_ref().map(|start| start.position().slot), head.epoch).await?;
        if let Some(start) = start {
            tracing::info!(slot = start.position().slot, "far behind the ledger, so skipping ahead");
            progress.settled = start.position();
            progress.slashed.clear();
            self.send(Update::StartFrom(start.clone())).await;
            self.reach(start.position()).await;
        }
        self.shared.tip.send_replace(block.tip.position);
        self.settle(&head, progress).await?;
        self.learn_proofs(&head, progress).await?;
        progress.height = block.height;
        {
            let mut status = self.shared.status.lock();
            (status.height, status.settled) = (block.height, block.settled);
        }
        self.rejoin(block.tip.position).await
    }

    /// Where to skip ahead to, if the node is far behind a settled log that ends in slot `tip`.
    async fn start(&self, tip: Slot) -> Result<Option<Arc<Certificate>>, Error> {
        let own = self.log.checkpoint().position();
        let far = own.slot.saturating_add(self.shared.config.settings.max_catch_up_slots.max(START_SLOTS));
        if tip <= far {
            return Ok(None);
        }
        let found = self.shared.client.checkpoint_before(tip - START_SLOTS + 1).await?;
        // If the chain stood still in between, little would be skipped, and the node keeps its log.
        Ok(found.map(|(_, checkpoint)| checkpoint).filter(|checkpoint| checkpoint.position().slot + START_SLOTS > far))
    }

    /// Fetches the epochs that the node lacks, from a little before its settled log's end (or `start`) to `newest`.
    async fn learn_epochs(&self, start: Option<Slot>, newest: u64) -> Result<(), Error> {
        let (shared, genesis) = (self.shared, self.shared.client.genesis());
        // A proof has to be checkable for as long as its offender can still be scheduled.
        let kept = genesis.lookahead_slots + 2 * genesis.epoch_slots + VALIDITY_SLOTS;
        let own = self.log.settled_position().slot;
        let (mut slot, mut fetched) = (start.unwrap_or(own).saturating_sub(kept), Vec::new());
        loop {
            let known = shared.epochs.lock().schedule.epoch(slot).map(|epoch| (epoch.number, epoch.end_slot));
            let (number, end_slot) = match known {
                Ok(known) => known,
                Err(_) => {
                    let Some(epoch) = shared.client.epoch_at(slot).await? else { break };
                    fetched.push(epoch.clone());
                    (epoch.value.number, epoch.value.end_slot)
                }
            };
            if number >= newest {
                break;
            }
            slot = end_slot;
        }
        if fetched.is_empty() {
            return Ok(());
        }
        let (schedule, bytes) = {
            let mut epochs = shared.epochs.lock();
            fetched.into_iter().for_each(|epoch| epochs.insert(epoch));
            epochs.forget_before(own.saturating_sub(kept));
            (epochs.schedule.clone(), epochs.encode())
        };
        // On disk first, so that a restart finds the epochs of everything that the node has stored.
        let (disk, path) = (shared.config.disk.clone(), epochs::path(&shared.config.dir));
        if let Ok(Err(error)) = spawn_blocking(move || disk.replace(&path, &bytes)).await {
            tracing::warn!(%error, "the schedule could not be cached, so a restart will need the ledger");
        }
        self.send(Update::Schedule(schedule)).await;
        Ok(())
    }

    /// Gives the store each block up to `head` that settles something new.
    async fn settle(&self, head: &Head, progress: &mut Progress) -> Result<(), Error> {
        let latest = &head.block.value;
        progress.settled = progress.settled.max(self.log.settled_position());
        while progress.settled < latest.tip.position {
            let block = if latest.height == progress.height + 1 {
                head.block.clone()
            } else {
                let block = self.shared.client.block_for(Cursor::after(progress.settled)).await?;
                block.ok_or_else(|| Error::Unavailable("it denies a block that it has signed".into()))?
            };
            let (log, tip) = (self.log.clone(), block.value.tip.position);
            match spawn_blocking(move || log.settle(Arc::unwrap_or_clone(block))).await {
                Ok(Err(error @ tidewater_store::Error::Busy)) => return Err(Error::Unavailable(error.to_string())),
                Ok(Err(error)) => tracing::error!(%error, "a block could not be recorded"),
                _ => {}
            }
            progress.settled = tip;
        }
        Ok(())
    }

    /// A liar may have reported itself to the ledger alone, and a restarted node has forgotten what it knew.
    async fn learn_proofs(&self, head: &Head, progress: &mut Progress) -> Result<(), Error> {
        progress.slashed.retain(|gateway| head.slashed.contains(gateway));
        for &gateway in &head.slashed {
            if !progress.slashed.contains(&gateway)
                && let Some(offence) = self.shared.client.proof(gateway).await?
            {
                progress.slashed.insert(gateway);
                let schedule = self.shared.epochs.lock().schedule.clone();
                if offence.verify(&schedule).is_ok() {
                    self.send(Update::Offence(offence)).await;
                }
            }
        }
        Ok(())
    }

    /// A gateway that was dropped as absent asks to be scheduled again, once it has caught up.
    async fn rejoin(&self, tip: Position) -> Result<(), Error> {
        let (client, key) = (&self.shared.client, &self.shared.config.key);
        let schedule = self.shared.epochs.lock().schedule.clone();
        let newest = schedule.epochs().next_back();
        let scheduled = newest.is_some_and(|epoch| epoch.members.iter().any(|member| member.key == key.public()));
        if !self.shared.config.gateway || scheduled || self.log.checkpoint().position() < tip {
            return Ok(());
        }
        let gateways = client.query(Query::GATEWAYS).await?.map(|(_, page)| page.gateways).unwrap_or_default();
        if gateways.iter().any(|gateway| gateway.member.key == key.public() && gateway.standing == Standing::Absent) {
            tracing::info!("this gateway was dropped as absent, and asks to be scheduled again");
            client.order(key, Action::Rejoin).await?;
        }
        Ok(())
    }
}
