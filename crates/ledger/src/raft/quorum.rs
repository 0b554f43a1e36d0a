//! Narrowing the quorum, so that a bare majority can restart.
//!
//! A bare majority cannot commit without one of its own, so one that starts would have to [hear from the silent ones](super::rejoin).
//! The leader therefore *binds* replicas: every quorum must include them. A bound one has all that is committed, and its word
//! is enough for a replica that starts. It is released by an entry that still needs it, so it has stopped giving that word
//! before anything is committed without it.
//!
//! After a long silence, or once the others' ports are closed, all of the majority are bound, since any may crash. One that is told to stop has only the others
//! bound, so a silent replica that returns can stand in for it.

use std::{
    collections::BTreeSet,
    io::ErrorKind::TimedOut,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use openraft::{EmptyNode, EntryPayload, async_runtime::WatchReceiver, raft::Precondition};
use tokio::time::{sleep, timeout};

use super::{LogId, Raft, contact::SILENCE, image::Image};
use crate::replica::Shared;

const POLL: Duration = Duration::from_millis(100);
/// How long a replica that is told to stop waits for each other's word.
const WORD_TIME: Duration = Duration::from_secs(1);

pub(super) type Membership = openraft::Membership<u64, EmptyNode>;
type Places = BTreeSet<u64>;

/// Whom a quorum needs beyond a majority. Raft has that as a joint membership: a set for each that is being released, then
/// the set of all, then one for each that is bound.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Needed {
    released: Places,
    bound: Places,
}

impl Needed {
    pub fn by(membership: &Membership) -> Needed {
        let sets = membership.get_joint_config();
        let Some(all) = sets.iter().position(|set| set.len() > 1) else { return Needed::default() };
        let places = |sets: &[Places]| sets.iter().flatten().copied().collect();
        Needed { released: places(&sets[..all]), bound: places(&sets[all + 1..]) }
    }

    pub fn membership(&self, replicas: u64) -> Membership {
        let each = |places: &Places| Vec::from_iter(places.iter().map(|place| Places::from([*place])));
        let sets = [each(&self.released), vec![(0..replicas).collect()], each(&self.bound)];
        Membership::new_with_defaults(sets.concat(), 0..replicas)
    }

    /// The next step to a quorum that binds `wanted`, once this one is committed.
    pub fn towards(&self, wanted: &Places) -> Option<Needed> {
        Some(Needed { released: &self.bound - wanted, bound: wanted.clone() }).filter(|next| next != self)
    }
}

fn binds(membership: &Membership, replica: usize) -> bool {
    Needed::by(membership).bound.contains(&(replica as u64))
}

/// Whether the `committed` membership binds a replica, and every later one in its log too.
pub(super) fn stays_bound(replica: usize, committed: (Option<LogId>, &Membership), log: &Image) -> bool {
    binds(committed.1, replica) && log.memberships().all(|(id, later)| id <= committed.0 || binds(later, replica))
}

pub async fn run(shared: Arc<Shared>) {
    let genesis = shared.base.genesis();
    let (replicas, majority) = (genesis.ledger.len(), genesis.ledger_majority());
    if majority == replicas {
        return;
    }
    // Those that are about to be bound, and a new entry that each must take first. One whose disk hangs would stop the ledger.
    let mut trial: Option<(Places, LogId)> = None;
    loop {
        shared.until_leading(0).await;
        shared.next_beat(POLL).await;
        let begun = trial.take();
        let Some(raft) = shared.raft().filter(|_| shared.leading().is_ok()) else { continue };
        let (present, now) = (raft.metrics().borrow_watched().membership_config.clone(), Instant::now());
        let (needed, heirs) = (Needed::by(present.membership()), shared.contacts.lock().heirs.clone());
        let mut heard = shared.contacts.lock().heard_by_any(now);
        heard.insert(shared.me as u64);
        // While all answer, a start needs no entry. Once one is silent it does, and those that take none are of no help.
        if heard.len() < replicas {
            let working = &heard - &shared.contacts.lock().idle(shared.started, now);
            heard = if working.len() >= majority { working } else { heard };
        }
        // One that has just started has not been listening, but those who were bound have.
        let is_silence_long = now >= shared.started + SILENCE
            || !needed.bound.is_empty()
            || shared.contacts.lock().are_closed_but(&heard, now);
        let wanted = match heard.len() {
            _ if !heirs.is_empty() => heirs.clone(),
            count if count > majority => Places::new(),
            count if count == majority && is_silence_long => heard,
            _ => needed.bound.clone(),
        };
        let Some(next) = needed.towards(&wanted) else { continue };
        if !wanted.is_subset(&needed.bound) {
            let entry = match begun.filter(|(places, _)| *places == wanted) {
                Some((_, entry)) => entry,
                None if let Ok(written) = raft.write_blank().await => {
                    // That can take until the silent ones are back.
                    trial = Some((wanted, written.log_id));
                    continue;
                }
                None => continue,
            };
            let taken = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
            let has_taken = |place: &u64| taken.get(place).copied().flatten() >= Some(entry);
            if !wanted.iter().all(has_taken) {
                trial = Some((wanted, entry));
                continue;
            }
            // One that has taken it is back, and may call itself ready before it has answered a ping.
            if heirs.is_empty() && taken.keys().any(|place| !wanted.contains(place) && has_taken(place)) {
                continue;
            }
        }
        let unchanged = Precondition::LastMembershipLogId { last_membership_log_id: *present.log_id() };
        if raft.append_membership(next.membership(replicas as u64), EntryPayload::Blank, [unchanged]).await.is_ok() {
            tracing::info!(bound = ?next.bound, voted_out = ?voted_out(&raft), "the ledger's quorum has changed");
        }
    }
}

/// The committed membership, and the last in this replica's log. The next entry may need a quorum of either.
fn memberships(raft: &Raft) -> [Membership; 2] {
    let metrics = raft.metrics().borrow_watched().clone();
    [metrics.committed_membership_config, metrics.membership_config].map(|stored| stored.membership().clone())
}

fn needed(membership: &Membership) -> Places {
    let Needed { released, bound } = Needed::by(membership);
    &released | &bound
}

fn without_vote(membership: &Membership) -> Vec<u32> {
    let (needed, replicas) = (needed(membership), membership.nodes().count());
    (0..replicas as u32).filter(|place| 2 * needed.len() > replicas && !needed.contains(&u64::from(*place))).collect()
}

/// The places of those that can stand in for nobody. That is committed, so the others can restart without them.
pub fn voted_out(raft: &Raft) -> Vec<u32> {
    let [committed, _] = memberships(raft);
    without_vote(&committed)
}

/// Whether a replica has no vote, or is about to lose it.
pub fn lacks_vote(raft: &Raft, replica: usize) -> bool {
    memberships(raft).iter().any(|membership| without_vote(membership).contains(&(replica as u32)))
}

impl Shared {
    /// Only a replica that has rejoined can know that.
    pub fn is_in_every_quorum(&self, raft: &Raft, image: &Image) -> bool {
        let committed = raft.metrics().borrow_watched().committed_membership_config.clone();
        stays_bound(self.me, (*committed.log_id(), committed.membership()), image)
    }

    /// Those that are bound, if that is committed and none is being released.
    pub fn bound(&self) -> Option<Places> {
        let needed = Needed::by(self.raft()?.metrics().borrow_watched().committed_membership_config.membership());
        needed.released.is_empty().then_some(needed.bound)
    }

    /// Waits until no quorum needs this replica. It has the others bound if they are no majority without it, and can then
    /// start again on their word.
    /// Returns early if they are too few to make one with it.
    pub async fn hand_over(&self) {
        self.contacts.lock().is_stopping = true;
        let majority = self.base.genesis().ledger_majority();
        let mut asked = Places::from_iter(self.peers.others().map(|replica| replica as u64));
        if asked.len() < majority {
            return;
        }
        loop {
            let ask = async |place: u64| {
                let limit = WORD_TIME + self.peers.dial(place as usize).line.usual_trip();
                timeout(limit, self.exchange_words(place as usize)).await?
            };
            let answers = join_all(asked.iter().copied().map(ask)).await;
            let silent = answers.iter().filter(|it| it.as_ref().is_err_and(|e| e.kind() == TimedOut)).count();
            let words = answers.into_iter().flatten().map(|(_, word)| word);
            let staying = Vec::from_iter(words.filter(|word| word.takes_part && word.heirs.is_none()));
            // It is still needed if one of those that stay has only just returned.
            let is_needed = |raft: Raft| memberships(&raft).iter().any(|it| needed(it).contains(&(self.me as u64)));
            let is_spare = staying.len() >= majority && !self.raft().is_some_and(is_needed);
            if is_spare || staying.len() + silent + 1 < majority || !self.takes_part() {
                return;
            }
            if staying.len() + 1 == majority {
                asked = staying.iter().map(|word| word.from as u64).collect();
                if staying.iter().all(|word| word.bound.as_ref() == Some(&asked)) {
                    return;
                }
                self.contacts.lock().heirs = asked.clone();
            }
            sleep(POLL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_step_needs_all_that_were_bound_and_two_steps_reach_any_quorum() {
        let subsets = || (0..32).map(|bits| Places::from_iter((0..5).filter(|place| bits >> place & 1 == 1)));
        for (bound, wanted) in subsets().flat_map(|bound| subsets().map(move |wanted| (bound.clone(), wanted))) {
            let first = Needed { bound, ..Needed::default() };
            let steps = Vec::from_iter(std::iter::successors(Some(first), |needed| needed.towards(&wanted)).take(3));
            assert_eq!(steps.last(), Some(&Needed { bound: wanted, ..Needed::default() }));
            for [before, after] in steps.array_windows() {
                let membership = after.membership(5);
                assert_eq!(Needed::by(&membership), *after);
                assert!(before.bound.iter().all(|place| membership.get_joint_config().contains(&[*place].into())));
            }
        }
    }
}
