//! Transactions that name a predecessor: which ones users send, and what the log owes them.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use tidewater_rules::{Fragment, Hash, Predecessor, SUCCESSOR_RULES, Slot, Transaction};

use crate::{
    Action, Lie, Mix, Plan,
    oracle::{Answer, Submission},
    world::World,
};

/// Gives most plans of a campaign successors. Where all transactions are such, some liars misorder where they would have signed other rivals.
pub fn add(mut plan: Plan, mix: Mix) -> Plan {
    let draw = fastrand::Rng::with_seed(plan.seed ^ 0x6166_7465_7200_0000).usize(..6);
    plan.successors_percent = [0, 0, 50, 50, 100, 100][draw];
    if mix == Mix::Liars && plan.version >= SUCCESSOR_RULES && plan.successors_percent == 100 {
        let signs_twice = |action| matches!(action, Action::Lie(Lie::Wild | Lie::Equivocate));
        for fault in plan.faults.iter_mut().filter(|fault| signs_twice(fault.action)) {
            fault.action = Action::Lie(Lie::Misorder);
        }
    }
    plan
}

/// The settled entries that are not behind their predecessors. No lie and no loss excuses one.
pub fn misplaced(settled: &[Arc<Fragment>]) -> Vec<String> {
    let (mut expiries, mut found) = (HashMap::<Hash, Slot>::default(), Vec::new());
    for fragment in settled {
        for ((id, entry), index) in fragment.entries().iter().zip(fragment.header().first_index..) {
            if entry.after().is_some_and(|after| expiries.get(&after.id) != Some(&after.expiry)) {
                found.push(format!("entry {index} settled ahead of its predecessor, or without it"));
            }
            expiries.insert(*id, entry.expiry());
        }
    }
    found
}

impl World<'_> {
    /// What the next new transaction on a host's connection names, after those of `burst`.
    pub fn predecessor(&mut self, host: usize, burst: &[Transaction]) -> Option<Predecessor> {
        let (percent, rules) =
            (self.plan.successors_percent, self.ledger.schedule.rules(self.oracle.highest_saved.slot));
        if percent == 0 || rules.is_ok_and(|rules| rules < SUCCESSOR_RULES) || self.rng.u32(..100) >= percent {
            return None;
        }
        if percent < 100 && self.rng.u32(..4) == 0 {
            return self.recent.iter().take(8).nth(self.rng.usize(..8)).map(Predecessor::from);
        }
        // A transaction's nonce is the ticket of its first submission.
        let is_new = |ticket: usize, transaction: &Transaction| transaction.fields().nonce() == ticket as u64;
        let (sent, connection) = (&self.oracle.submissions, (host, self.hosts[host].life));
        if let Some((_, last)) = burst.iter().enumerate().rfind(|(place, each)| is_new(sent.len() + place, each)) {
            return Some(last.into());
        }
        let (_, last) = sent.iter().enumerate().rfind(|(ticket, each)| {
            each.connection == connection && is_new(*ticket, &each.transaction) && !is_refused(each)
        })?;
        (!self.is_final(last)).then(|| (&last.transaction).into())
    }

    /// Whether the final log has a submission, from the place that it was promised on.
    fn is_final(&self, submission: &Submission) -> bool {
        let Some(Answer::Saved(index)) = submission.answer else { return false };
        let fragments = self.oracle.final_log.iter().rev().filter_map(|hash| self.oracle.fragments.get(hash));
        let mut since = fragments.take_while(|(fragment, _)| fragment.header().end_index() > index);
        since.any(|(fragment, _)| fragment.entries().ids().contains(&submission.transaction.id()))
    }

    /// Whether the ledger has its predecessor, if it names one.
    pub fn has_predecessor(&self, transaction: &Transaction) -> bool {
        let is_logged =
            |after: Predecessor| self.ledger.log.iter().any(|each| each.entries().ids().contains(&after.id));
        transaction.fields().after().is_none_or(is_logged)
    }

    /// The successors that may have had to wait at their gateways: those whose predecessors went through another connection,
    /// were refused, were about to expire, or may have waited themselves.
    pub fn may_have_waited(&self) -> HashSet<Hash> {
        let (mut first, mut waited) = (HashMap::<Hash, &Submission>::default(), HashSet::default());
        for submission in &self.oracle.submissions {
            let leads_the_way = |before: &&Submission| {
                before.connection == submission.connection && before.lasting && !is_refused(before)
            };
            if let Some(after) = submission.transaction.fields().after()
                && (waited.contains(&after.id) || !first.get(&after.id).is_some_and(leads_the_way))
            {
                waited.insert(submission.transaction.id());
            }
            first.entry(submission.transaction.id()).or_insert(submission);
        }
        waited
    }
}

fn is_refused(submission: &Submission) -> bool {
    matches!(submission.answer, Some(Answer::Refused(_)))
}
