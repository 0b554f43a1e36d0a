//! Every receipt that a witness has sent, whether or not anyone got it, and the promise that rests on them.

use std::collections::BTreeMap;

use foldhash::HashMap;
use tidewater_rules::{FragmentId, GatewayId, Hash, Position};

use crate::world::World;

/// What this many honest witnesses have given receipts for must be found, even if no user was told that it is saved.
const COPIES: usize = 5;

pub struct Holders {
    pub signers: Vec<GatewayId>,
    /// When the first receipt was sent, and when the one that made the fragment saved.
    pub first_at: u64,
    pub saved_at: Option<u64>,
}

#[derive(Default)]
pub struct Receipts(BTreeMap<FragmentId, Holders>);

impl Receipts {
    /// Notes a receipt, and says whether it is the last of the `needed`.
    pub fn add(&mut self, time: u64, fragment: FragmentId, signer: GatewayId, needed: usize) -> bool {
        let holders = self.0.entry(fragment).or_insert(Holders { signers: Vec::new(), first_at: time, saved_at: None });
        if holders.signers.contains(&signer) {
            return false;
        }
        holders.signers.push(signer);
        let saves = holders.signers.len() == needed;
        if saves {
            holders.saved_at = Some(time);
        }
        saves
    }

    pub fn of(&self, fragment: &FragmentId) -> Option<&Holders> {
        self.0.get(fragment)
    }

    pub fn saved_at(&self, fragment: &FragmentId) -> Option<u64> {
        self.of(fragment)?.saved_at
    }

    /// Who has sent a receipt for the highest saved fragment.
    pub fn last_holders(&self) -> &[GatewayId] {
        self.0.values().rfind(|holders| holders.saved_at.is_some()).map_or(&[], |holders| &holders.signers)
    }
}

impl World<'_> {
    /// When a fragment got its first receipt.
    pub fn witnessed_at(&self, id: &FragmentId) -> u64 {
        self.oracle.receipts.of(id).map_or(self.time, |holders| holders.first_at)
    }

    /// Demands each fragment up to `due` that was saved or had five honest copies, and gives the saved ones that were lost.
    pub fn judge_saved(&mut self, due: Position) -> Vec<Hash> {
        let settled = &self.ledger.log[..self.ledger.settled];
        let at: HashMap<Position, Hash> = settled.iter().map(|f| (f.id().position, f.id().hash)).collect();
        let (mut lost, mut verdicts) = (Vec::new(), Vec::new());
        for (id, holders) in self.oracle.receipts.0.iter().filter(|(id, _)| id.position <= due) {
            let is_saved = holders.saved_at.is_some();
            let honest = holders.signers.iter().filter(|id| !self.justice.false_witnesses.contains(id)).count();
            if !is_saved && honest < COPIES {
                continue;
            }
            let winner = at.get(&id.position);
            if winner == Some(&id.hash) {
                verdicts.extend((!is_saved).then_some(Ok("five copies kept without a certificate")));
                verdicts
                    .extend(self.was_saved_across_a_partition(id, holders).then_some(Ok("saved across a partition")));
                continue;
            }
            lost.extend(is_saved.then_some(id.hash));
            let is_signed_off = id.position.slot < self.oracle.signed_off_below && self.missed_sign_off(id, holders);
            verdicts.push(match (is_saved, winner.is_some()) {
                (true, _) if is_signed_off => Ok("saved fragment signed off"),
                (false, _) if is_signed_off => Ok("five copies signed off"),
                (true, true) if self.rival_could_win(id, holders) => {
                    Ok("saved fragment lost to its signer's other one")
                }
                // Among ten witnesses both branches can have five copies, with no other fault.
                (false, true) if self.leader_is_suspect(id) => Ok("five copies lost to their signer's other fragment"),
                (true, _) => Err(format!("saved fragment {id:?} did not settle")),
                (false, _) => Err(format!("fragment {id:?} had {honest} honest copies and did not settle")),
            });
        }
        for verdict in verdicts {
            match verdict {
                Ok(path) => self.oracle.count(path),
                Err(violation) => self.oracle.violation(violation),
            }
        }
        lost
    }

    /// Whether its leader was cut off all the while, and needed the receipt of a liar from the other side.
    fn was_saved_across_a_partition(&self, id: &FragmentId, holders: &Holders) -> bool {
        let (Ok(duty), Some(saved_at)) = (self.ledger.schedule.duty(id.position.slot), holders.saved_at) else {
            return false;
        };
        let is_cut_off =
            |id: &GatewayId| self.hosts[self.host_of(*id)].was_isolated_through(holders.first_at..saved_at);
        let is_lying_outside = |id: &GatewayId| self.hosts[self.host_of(*id)].lied && !is_cut_off(id);
        is_cut_off(&duty.leader) && holders.signers.iter().any(is_lying_outside)
    }
}
