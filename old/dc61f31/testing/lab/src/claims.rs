//! Clients among liars: they keep every promise, hand in those that conflict, and claim for those that lose.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, btree_map::Entry},
    sync::mpsc,
    time::Duration,
};

use anyhow::Result;
use tidewater_client::stream::Placed;
use tidewater_inbox::{Claim, Query, Request, Slashing};
use tidewater_rules::{Block, Hash, Offence, Position, Promise, PublicKey, SignedHeader, Slot, TransactionRef};

use crate::{
    check::{Kind, Violations},
    cluster::Layout,
    load::Kept,
    site::{SettledRun, Site},
};

const CLAIMS_PER_REQUEST: usize = 512;
/// A conflict is handed to this many gateways, since some may be down.
const HANDED_TO: usize = 3;

/// A losing promise, with what went wrong when it was claimed.
struct Claimed {
    sender: PublicKey,
    failure: Option<String>,
}

pub struct Claimant<'a> {
    layout: &'a Layout,
    site: &'a dyn Site,
    /// The promises of slots whose leaders may yet be slashed.
    kept: BTreeMap<Slot, Vec<Kept>>,
    headers: BTreeMap<Position, SignedHeader>,
    reported: BTreeSet<Slot>,
    claimed: BTreeMap<(Hash, Slot), Claimed>,
    /// The last block that was looked at for slashings.
    height: u64,
}

impl<'a> Claimant<'a> {
    pub fn new(layout: &'a Layout, site: &'a dyn Site) -> Claimant<'a> {
        let (kept, headers, reported, claimed) = Default::default();
        Claimant { layout, site, kept, headers, reported, claimed, height: 0 }
    }

    /// Takes promises until there are no more, and claims after each block.
    pub fn run(&mut self, promises: &mpsc::Receiver<Kept>) {
        loop {
            match promises.recv_timeout(Duration::from_millis(100)) {
                Ok(kept) => self.keep(kept),
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            }
            self.claim();
        }
    }

    pub fn keep(&mut self, kept: Kept) {
        let (header, position) = (kept.1.fragment, kept.1.fragment.position());
        let neighbours = [self.headers.range(..=position).next_back(), self.headers.range(position..).next()];
        if let Some((_, rival)) = neighbours.into_iter().flatten().find(|(_, known)| known.conflicts_with(&header))
            && self.reported.insert(header.slot)
        {
            let offence = std::sync::Arc::new(Offence::ConflictingHeaders(*rival, header));
            let gateways: Vec<_> = self.layout.gateways().collect();
            for gateway in gateways.iter().cycle().skip(header.slot.0 as usize).take(HANDED_TO) {
                self.site.hand_in(gateway, offence.clone());
            }
        }
        self.headers.entry(position).or_insert(header);
        self.kept.entry(header.slot).or_default().push(kept);
    }

    /// Claims for the settled slots of slashed leaders, if there is a new block. It tries again after a failure.
    pub fn claim(&mut self) {
        let Some(latest) = self.site.latest().filter(|block| block.height > self.height) else { return };
        if self.claim_from_slashed().is_ok() {
            self.height = latest.height;
        }
    }

    fn claim_from_slashed(&mut self) -> Result<()> {
        let ((block, state), schedule) = (self.site.query(Query::SLASHINGS)?, self.site.schedule());
        // A slot that comes after the one that a closed window was for can no longer be claimed for.
        let answers = |slashing: &Slashing, slot: Slot| {
            let leads = schedule.duty(slot).is_ok_and(|duty| duty.leader == slashing.gateway);
            leads && (!slashing.closed || slot == slashing.slot)
        };
        let settled = self.kept.range(..block.tip.position.slot).map(|(slot, _)| *slot);
        let slots: Vec<Slot> = settled.filter(|slot| state.slashings.iter().any(|s| answers(s, *slot))).collect();
        for slot in slots {
            for claims in self.losers(slot, &block)?.chunks(CLAIMS_PER_REQUEST) {
                let outcome = self.site.submit(Request::Claims(claims.to_vec()))?;
                let tidewater_inbox::Outcome::Claims(verdicts) = outcome else {
                    anyhow::bail!("not an answer to claims")
                };
                for (claim, verdict) in claims.iter().zip(verdicts) {
                    let sender = TransactionRef::first_in(&claim.transaction)?.sender();
                    let failure = verdict.err().map(|rejection| rejection.to_string());
                    self.claimed.insert((claim.promise.id, slot), Claimed { sender, failure });
                }
            }
            self.kept.remove(&slot);
        }
        Ok(())
    }

    /// The strongest losing promise that each transaction got in `slot`.
    fn losers(&self, slot: Slot, block: &Block) -> Result<Vec<Claim>> {
        let (mut pages, mut losers) = (BTreeMap::<u64, SettledRun>::new(), BTreeMap::<Hash, Claim>::new());
        let mut settled_at = |index: u64| -> Result<Option<Promise>> {
            let known = pages.range(..=index).next_back().and_then(|(_, page)| page(index));
            if known.is_some() || index >= block.settled {
                return Ok(known);
            }
            Ok(pages.entry(index).or_insert(self.site.settled_from(index)?)(index))
        };
        for (traffic, placed) in &self.kept[&slot] {
            let id_of = |tag: u64| traffic.ids.get(tag as u32 as usize).copied();
            let verified = |placed: &&Placed| self.site.verifier().placed(placed, id_of).is_ok();
            for (tag, promise) in
                Some(placed).filter(verified).map_or(Ok(Vec::new()), |placed| placed.promises(id_of))?
            {
                let winner = settled_at(promise.index)?;
                if winner.as_ref().is_some_and(|winner| winner.id == promise.id) {
                    continue;
                }
                let claim = Claim { promise, transaction: traffic.bytes(tag as u32 as usize).to_vec(), winner };
                match losers.entry(claim.promise.id) {
                    Entry::Vacant(entry) => drop(entry.insert(claim)),
                    Entry::Occupied(mut held) if held.get().promise.level() < claim.promise.level() => {
                        drop(held.insert(claim))
                    }
                    Entry::Occupied(_) => {}
                }
            }
        }
        Ok(losers.into_values().collect())
    }

    /// Holds the claims against the ledger's records and the senders' balances. Returns how many were paid.
    pub fn check(&self, violations: &mut Violations) -> Result<u64> {
        if self.claimed.is_empty() {
            return Ok(0);
        }
        let (records, accounts) =
            (self.site.query(Query::CLAIMS)?.1.claims, self.site.query(Query::ACCOUNTS)?.1.accounts);
        let payments: HashMap<_, _> = records.iter().map(|record| ((record.id, record.slot), record.paid)).collect();
        let mut balances: HashMap<_, _> = accounts.iter().map(|account| (account.key, account.balance)).collect();
        let mut paid = 0;
        for ((id, slot), Claimed { sender, failure }) in &self.claimed {
            let (amount, balance) =
                (payments.get(&(*id, *slot)).copied().flatten(), balances.entry(*sender).or_default());
            // Senders have no other income, so each payment has to show in a balance.
            if let Some(rest) = amount.filter(|amount| *amount > 0).and_then(|amount| balance.checked_sub(amount)) {
                (*balance, paid) = (rest, paid + 1);
            } else {
                let facts = format!("refusal {failure:?}, payment {amount:?}, balance left {balance}");
                violations.add(Kind::ClaimNotPaid, || format!("the promise to {id} in slot {slot} lost: {facts}"));
            }
        }
        Ok(paid)
    }
}
