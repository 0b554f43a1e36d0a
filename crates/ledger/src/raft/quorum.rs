//! Voting silent replicas out, so that those who are left can restart.
//!
//! A bare majority cannot commit without one of its own, so one that starts would have to [hear from the silent ones](super::rejoin).
//! The leader therefore makes the majority the only quorum. Each member then has all that is committed, and its word is enough
//! for a replica that starts. Entries are on as many disks as before.
//!
//! Both ways lead through a membership that needs the quorums of both. So every member has learnt that its word is no longer
//! enough before anything is committed without it.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use openraft::{EmptyNode, EntryPayload, async_runtime::WatchReceiver, raft::Precondition};
use tokio::time::sleep;

use super::{Raft, contact::SILENCE, image::Image};
use crate::replica::Shared;

const POLL: Duration = Duration::from_millis(100);

/// A quorum has a majority of each set.
type Sets = Vec<BTreeSet<u64>>;

fn is_unanimous(sets: &Sets) -> bool {
    sets.iter().all(|set| set.len() == 1)
}

/// The next step from `sets` to what suits the replicas that are `heard`.
fn next_step(sets: &Sets, replicas: usize, heard: &BTreeSet<u64>, may_narrow: bool) -> Option<Sets> {
    let (all, each) = (BTreeSet::from_iter(0..replicas as u64), Sets::from_iter(heard.iter().map(|id| [*id].into())));
    let and_all = |sets: &Sets| [&sets[..], std::slice::from_ref(&all)].concat();
    let narrows = may_narrow && heard.len() == replicas / 2 + 1 && heard.len() < replicas;
    match &sets[..] {
        [_] => narrows.then(|| and_all(&each)),
        _ if is_unanimous(sets) => each.iter().any(|one| !sets.contains(one)).then(|| and_all(sets)),
        _ if narrows && *sets == and_all(&each) => Some(each),
        _ => Some(vec![all]),
    }
}

pub async fn run(shared: Arc<Shared>) {
    let began = Instant::now();
    loop {
        sleep(POLL).await;
        let Some(raft) = shared.raft().filter(|_| shared.leading().is_ok()) else { continue };
        let (present, now) = (raft.metrics().borrow_watched().membership_config.clone(), Instant::now());
        let (replicas, mut heard) = (shared.base.genesis().ledger.len(), shared.contacts.lock().heard_by_any(now));
        heard.insert(shared.me as u64);
        let sets = next_step(present.membership().get_joint_config(), replicas, &heard, now >= began + SILENCE);
        let Some(sets) = sets else { continue };
        let next = openraft::Membership::<u64, EmptyNode>::new_with_defaults(sets, 0..replicas as u64);
        let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *present.log_id() };
        if raft.append_membership(next, EntryPayload::Blank, [unchanged]).await.is_ok() {
            tracing::info!(voted_out = ?voted_out(&raft), "the ledger's quorum has changed");
        }
    }
}

/// The places of those that can stand in for nobody.
pub fn voted_out(raft: &Raft) -> Vec<u32> {
    let present = raft.metrics().borrow_watched().membership_config.clone();
    let sets = present.membership().get_joint_config();
    let is_out = |id: &u64| sets.len() > 1 && !sets.contains(&[*id].into());
    present.nodes().map(|(id, _)| *id).filter(is_out).map(|id| id as u32).collect()
}

impl Shared {
    /// Whether the last membership in `image` is committed, and has no quorum without this replica. Only one that has rejoined
    /// can know that.
    pub fn is_in_every_quorum(&self, raft: &Raft, image: &Image) -> bool {
        let committed = raft.metrics().borrow_watched().committed_membership_config.clone();
        let sets = committed.membership().get_joint_config();
        is_unanimous(sets) && sets.contains(&[self.me as u64].into()) && image.last_membership() == *committed.log_id()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn steps(from: &[&[u64]], replicas: usize, heard: &[u64]) -> Vec<Vec<Vec<u64>>> {
        let (from, heard) = (from.iter().map(|set| set.iter().copied().collect()), heard.iter().copied().collect());
        let all = std::iter::successors(Some(from.collect()), |sets| next_step(sets, replicas, &heard, true));
        all.skip(1).map(|sets| sets.into_iter().map(Vec::from_iter).collect()).collect()
    }

    #[test]
    fn only_a_bare_majority_narrows_the_quorum_and_both_ways_need_each_of_its_members() {
        let (all, both) = (vec![0, 1, 2], vec![vec![0], vec![2], vec![0, 1, 2]]);
        assert_eq!(steps(&[&all], 3, &[0, 2]), [both.clone(), vec![vec![0], vec![2]]]);
        assert_eq!(steps(&[&[0], &[2]], 3, &all), [both, vec![all.clone()]]);
        assert_eq!(steps(&[&[0], &[2], &all], 3, &[0, 1])[0], [&all[..]]);
        assert!(steps(&[&all], 3, &[0]).is_empty() && steps(&[&[0], &[2]], 3, &[0]).is_empty());
        assert!(steps(&[&[0, 1, 2, 3, 4]], 5, &[0, 1, 2, 3]).is_empty() && steps(&[&[0]], 1, &[0]).is_empty());
    }
}
