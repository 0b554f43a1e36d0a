//! How a replica that has just started makes sure that it breaks no promise that its disk has forgotten.
//!
//! Raft assumes that a voter remembers its votes and the entries that it acknowledged, and nothing on an old copy of a disk
//! shows that it is old. So before a replica takes part, it asks the others where they stand. It adopts the highest vote
//! and copies the highest log.
//!
//! A majority's answers are not enough. One that is out of reach may be the only other member of a majority that this replica
//! has forgotten. Or it may still be counting what this replica told it earlier, and complete that majority after the others
//! have answered. So it waits for one of four things, however long that takes:
//!
//! - Everyone has answered.
//! - The others have committed an entry without it, which their leader made after this start. That log holds all that it can
//!   have helped to commit. And the entry's majority refuses every candidate that can have a forgotten vote, whose log is older.
//! - A replica that runs, and [is in every quorum](super::quorum), has answered, and so has the one that it has voted for.
//! - The disks of a majority [say the same](super::binding) of their replicas. At most a minority's are old, so one is right.

use std::{io, time::Duration};

use borsh::BorshDeserialize;
use futures_util::future::join_all;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{Entry, LogId, Vote, higher, image::Image};
use crate::{
    files::blocking,
    peer::Message,
    replica::Shared,
    state::{Command, State},
};

const RETRY: Duration = Duration::from_millis(50);
/// After a survey that has failed although all have answered.
const RETRY_REFUSED: Duration = Duration::from_secs(1);
const UNFOUNDED: &str =
    "no replica has the ledger's log, and only `init` founds one; if the ledger has run before, check the data folders";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub vote: Option<Vote>,
    /// The highest entry that it holds.
    pub reach: Option<LogId>,
    /// The highest block that it has a file of.
    pub height: u64,
    /// Whether it has a journal, if only the empty one that `init` writes.
    pub has_journal: bool,
    pub is_in_every_quorum: bool,
    /// It travels in the body, which an earlier release leaves empty.
    #[serde(skip)]
    pub is_bound_by_its_disk: bool,
}

/// Each with its replica's place.
type Standings = Vec<(usize, Standing)>;

#[derive(Debug, PartialEq)]
struct Rejoin {
    vote: Option<Vote>,
    reach: Option<LogId>,
}

fn decide(own: &Standing, others: &[Standing]) -> Result<Rejoin, &'static str> {
    let all = || others.iter().chain([own]);
    let reach = all().map(|standing| standing.reach).max().flatten();
    if reach.is_none() && all().any(|standing| standing.height > 0) {
        return Err("every Raft journal is lost, and starting anew would fork the blocks that exist");
    }
    // A minority can have slept through the founding, or have been given `init` by mistake.
    if reach.is_none() && 2 * all().filter(|standing| standing.has_journal).count() <= all().count() {
        return Err(UNFOUNDED);
    }
    let vote = all().map(|standing| standing.vote).fold(None, higher);
    Ok(Rejoin { vote, reach })
}

/// A leader that is out of reach may still count what `me` told it, and would commit on that once the quorum is wide again.
fn leader_has_answered(of: &Standing, me: usize, standings: &[(usize, Standing)]) -> bool {
    let has_answered = |place| place == me || standings.iter().any(|(replica, _)| *replica == place);
    of.vote.is_some_and(|vote| has_answered(vote.leader_id.node_id as usize))
}

fn is_vouched_for(me: usize, standings: &[(usize, Standing)]) -> bool {
    standings.iter().any(|(_, it)| it.is_in_every_quorum && leader_has_answered(it, me, standings))
}

fn bound_disks(me: usize, own: &Standing, standings: &[(usize, Standing)]) -> usize {
    let all = standings.iter().map(|(_, standing)| standing).chain([own]);
    all.filter(|it| it.is_bound_by_its_disk && leader_has_answered(it, me, standings)).count()
}

/// The highest block whose signatures a log has.
fn signed_height(image: &Image) -> u64 {
    let published = |entry: &Entry| match &entry.payload {
        EntryPayload::Normal(command)
            if let Ok(Command::Publish { height, .. }) = Command::try_from_slice(&command.0) =>
        {
            Some(height)
        }
        _ => None,
    };
    let state = image.snapshot.as_ref().and_then(|(_, state)| State::try_from_slice(state).ok());
    let compacted = state.and_then(|state| state.latest).map_or(0, |record| record.block().height);
    image.entries.values().filter_map(published).fold(compacted, u64::max)
}

impl Shared {
    pub fn standing(&self) -> Standing {
        let height = self.height().max(self.found_height);
        let (raft, image) = (self.raft(), self.journal.image());
        let is_in_every_quorum = raft.is_some_and(|raft| self.is_in_every_quorum(&raft, &image));
        Standing {
            vote: image.vote,
            reach: image.reach(),
            height,
            has_journal: image.owner.is_some(),
            is_in_every_quorum,
            is_bound_by_its_disk: !self.journal.had_read_error() && self.is_bound_by_its_disk(&image),
        }
    }

    /// Gives the highest vote, with the highest log if that is not its own.
    pub async fn rejoin(&self) -> Image {
        loop {
            let Some(standings) = self.ask_standings().await else {
                sleep(RETRY).await;
                continue;
            };
            match self.take_highest(standings).await {
                Ok(image) => return image,
                Err(why) => self.wait_to_rejoin(why),
            }
            sleep(RETRY_REFUSED).await;
        }
    }

    fn wait_to_rejoin(&self, why: String) {
        if self.wait_for(why.clone()) {
            tracing::info!(why, "waiting to rejoin");
        }
    }

    async fn take_highest(&self, standings: Standings) -> Result<Image, String> {
        let (replicas, others): (Vec<usize>, Vec<Standing>) = standings.into_iter().unzip();
        let (journal, owner) = (self.journal.clone(), self.owner);
        blocking(move || journal.read_again(owner)).await;
        let own = self.standing();
        let Rejoin { vote, reach } = decide(&own, &others)?;
        let mut image = Image::default();
        if let Some(at) = others.iter().position(|other| other.reach == reach && reach > own.reach) {
            // It may have cut its log back meanwhile, for a new leader.
            let copy = self.image_of(replicas[at]).await.filter(|copy| copy.reach() >= reach);
            image = copy.ok_or("the replica with the highest log has not handed it over")?;
        }
        let highest = if image.reach().is_some() { image.clone() } else { self.journal.image().clone() };
        let logged = blocking(move || signed_height(&highest)).await;
        let filed = others.iter().fold(own.height, |height, other| height.max(other.height));
        if logged < filed {
            return Err(format!(
                "no Raft journal goes beyond block {logged}, and going on from there would fork the blocks up to {filed}"
            ));
        }
        image.vote = higher(image.vote, vote);
        Ok(image)
    }

    /// Gives standings that cover all that it may have forgotten.
    async fn ask_standings(&self) -> Option<Standings> {
        let some = match self.survey().await {
            Ok(enough) => return Some(enough),
            Err(some) => some,
        };
        // The entry may need replicas that are starting too, and so wait for the silent one.
        let all_answer = async {
            loop {
                sleep(RETRY).await;
                if let Ok(all) = self.survey().await {
                    return all;
                }
            }
        };
        tokio::select! {
            fenced = self.have_fenced(some) => fenced,
            all = all_answer => Some(all),
        }
    }

    /// Standings that are enough without a new entry. Otherwise it says whose is missing, and gives the rest.
    async fn survey(&self) -> Result<Standings, Standings> {
        let ask = async |replica| (replica, self.peers.call(replica, &Message::Stand, &[]).await);
        let (mut standings, mut silent) = (Vec::new(), Vec::new());
        for (replica, answer) in join_all(self.peers.others().map(ask)).await {
            match answer {
                Ok((standing, body)) => {
                    standings.push((replica, Standing { is_bound_by_its_disk: *body == [1], ..standing }))
                }
                Err(_) => silent.push(self.base.genesis().ledger[replica].name.as_str()),
            }
        }
        let is_bound = bound_disks(self.me, &self.standing(), &standings) >= self.base.genesis().ledger_majority();
        if silent.is_empty() || is_bound || is_vouched_for(self.me, &standings) {
            return Ok(standings);
        }
        self.wait_to_rejoin(format!(
            "a start needs every other replica, and these have not answered: {}",
            silent.join(", ")
        ));
        Err(standings)
    }

    /// Has the leader among those that have answered commit an entry, and notes where it stands then.
    async fn have_fenced(&self, mut standings: Standings) -> Option<Standings> {
        let votes = standings.iter().filter_map(|(_, standing)| standing.vote).filter(|vote| vote.committed);
        let leader = votes.map(|vote| vote.leader_id).max()?.node_id as usize;
        let (_, standing) = standings.iter_mut().find(|(replica, _)| *replica == leader)?;
        *standing = self.peers.call_within(Duration::MAX, leader, &Message::Fence, &[]).await.ok()?.0;
        Some(standings)
    }

    /// Commits an entry for a replica that is starting, and so has no part in that.
    pub async fn fence(&self) -> io::Result<Standing> {
        let raft = self.raft().ok_or_else(|| io::Error::other("it has not rejoined yet"))?;
        let lead_is_over = async {
            while self.leading().is_ok() {
                sleep(RETRY).await;
            }
        };
        tokio::select! {
            biased;
            () = lead_is_over => Err(io::Error::other("it does not lead")),
            written = raft.write_blank() => written.map(|_| self.standing()).map_err(io::Error::other),
        }
    }

    async fn image_of(&self, replica: usize) -> Option<Image> {
        let ((), body) = self.peers.call(replica, &Message::Image, &[]).await.ok()?;
        postcard::from_bytes(&body).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn intact(term: u64, index: u64) -> Standing {
        let vote = Vote::new_committed(term, 1);
        Standing {
            vote: Some(vote),
            reach: Some(LogId::new(vote.leader_id, index)),
            height: 1,
            has_journal: true,
            ..blank()
        }
    }

    fn blank() -> Standing {
        Standing::default()
    }

    #[test]
    fn the_highest_vote_and_log_are_taken_whoever_has_them() {
        let (behind, ahead) = (intact(2, 9), intact(3, 7));
        let highest = Ok(Rejoin { vote: ahead.vote, reach: ahead.reach });
        assert_eq!(decide(&blank(), &[behind.clone(), ahead.clone()]), highest);
        assert_eq!(decide(&ahead, &[behind, blank()]), highest);
    }

    #[test]
    fn the_word_of_a_bound_replica_counts_only_with_that_of_its_leader() {
        let bound = || (2, Standing { is_in_every_quorum: true, ..intact(2, 9) });
        assert!(!is_vouched_for(0, &[bound()]) && !is_vouched_for(0, &[(1, intact(2, 9))]));
        assert!(is_vouched_for(1, &[bound()]) && is_vouched_for(0, &[bound(), (1, blank())]));
    }

    #[test]
    fn a_chain_starts_only_once() {
        let founder = || Standing { has_journal: true, ..blank() };
        assert_eq!(decide(&blank(), &[founder(), founder()]), Ok(Rejoin { vote: None, reach: None }));
        assert!(decide(&founder(), &[founder(), Standing { height: 4, ..blank() }]).is_err());
        assert_eq!(decide(&blank(), &[blank(), blank()]), Err(UNFOUNDED));
        assert_eq!(decide(&founder(), &[blank(), blank()]), Err(UNFOUNDED));
        assert_eq!(decide(&founder(), &[founder(), blank(), blank()]), Err(UNFOUNDED));
    }
}
