//! How a replica that has just started makes sure that it breaks no promise that its disk has forgotten.
//!
//! Raft assumes that a voter remembers its votes and the entries that it acknowledged. So before a replica takes part,
//! it asks the others where they stand. It adopts the highest vote and copies the highest log. Whatever majority it once
//! belonged to, it has then heard from another member.
//!
//! One that knows that it has forgotten must hear from everyone. A leader or candidate out of reach may still be
//! counting what the replica told it earlier, and complete that majority after the others have answered.

use std::{
    io,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{LogId, Vote, higher, image::Image, journal::Marks};
use crate::{peer::Message, replica::Shared};

/// How long a replica that has started waits for all the others, before it makes do with a majority.
const GRACE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub vote: Option<Vote>,
    /// The highest entry that it holds.
    pub reach: Option<LogId>,
    pub marks: Marks,
    /// Its journal is missing, damaged or known to be old, and it has not rejoined since.
    pub forgetful: bool,
    /// The highest block in its archive.
    pub height: u64,
}

#[derive(Debug, PartialEq)]
struct Rejoin {
    vote: Option<Vote>,
    reach: Option<LogId>,
}

/// `others` are the answers heard so far. `waited` says that the rest have had their time.
fn decide(own: &Standing, others: &[Standing], waited: bool) -> Result<Rejoin, &'static str> {
    let replicas = own.marks.len();
    let majority = replicas / 2 + 1;
    if others.len() + 1 < replicas {
        if own.forgetful {
            return Err(
                "its disk is new, empty, damaged or old, so it needs every other replica, and some have not answered",
            );
        }
        if !waited || others.len() + 1 < majority {
            return Err("too few replicas have answered");
        }
    }
    let all = || others.iter().chain([own]);
    let reach = all().map(|standing| standing.reach).max().flatten();
    if reach.is_none() && all().any(|standing| standing.height > 0) {
        return Err("every Raft journal is lost, and starting anew would fork the blocks that exist");
    }
    let vote = all().map(|standing| standing.vote).fold(None, higher);
    Ok(Rejoin { vote, reach })
}

impl Shared {
    pub fn standing(&self) -> Standing {
        let (marks, height) = (self.journal.marks().clone(), self.height().max(self.found_height));
        let image = self.journal.image();
        Standing { vote: image.vote, reach: image.reach(), marks, forgetful: self.forgetful.load(Relaxed), height }
    }

    /// Returns once the journal is fit for Raft, and says whether the chain has yet to begin.
    pub async fn rejoin(&self) -> io::Result<bool> {
        let started = Instant::now();
        let image = loop {
            match self.survey(started).await {
                Ok(image) => break image,
                Err(why) if self.wait_for(why.into()) => tracing::info!(why, "waiting to rejoin"),
                Err(_) => {}
            }
            sleep(RETRY).await;
        };
        let mend = |own: &mut Image| {
            own.owner = Some(self.owner);
            own.catch_up(image);
        };
        self.journal.rewrite(mend).await?;
        self.forgetful.store(false, Relaxed);
        let own = self.standing();
        Ok(own.reach.is_none() && own.vote.is_none())
    }

    /// Asks the others once. Gives the highest vote, with the highest log if that is not this replica's own.
    async fn survey(&self, started: Instant) -> Result<Image, &'static str> {
        let (replicas, others): (Vec<usize>, Vec<Standing>) = self.peers.ask_all(&Message::Stand).unzip().await;
        let mark = others.iter().filter_map(|other| other.marks.get(self.me).copied()).max().unwrap_or(0);
        let own_mark = self.journal.marks()[self.me];
        if mark > own_mark && !self.forgetful.swap(true, Relaxed) {
            tracing::warn!("the Raft journal is older than what other replicas have seen of it");
        }
        let own = self.standing();
        let Rejoin { vote, reach } = decide(&own, &others, started.elapsed() >= GRACE)?;
        let mut image = Image::default();
        if let Some(at) = others.iter().position(|other| other.reach == reach && reach > own.reach) {
            // It may have cut its log back meanwhile, for a new leader.
            let copy = self.image_of(replicas[at]).await.filter(|copy| copy.reach() >= reach);
            image = copy.ok_or("the replica with the highest log has not handed it over")?;
        }
        image.vote = higher(image.vote, vote);
        self.journal.marks()[self.me] = own_mark.max(mark);
        Ok(image)
    }

    async fn image_of(&self, replica: usize) -> Option<Image> {
        let ((), body) = self.peers.call(replica, &Message::Image, &[]).await.ok()?;
        postcard::from_bytes(&body).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn intact(replicas: usize, term: u64, index: u64) -> Standing {
        let vote = Vote::new_committed(term, 1);
        let reach = Some(LogId::new(vote.leader_id, index));
        Standing { vote: Some(vote), reach, marks: vec![0; replicas], forgetful: false, height: 1 }
    }

    fn blank(replicas: usize) -> Standing {
        Standing { marks: vec![0; replicas], forgetful: true, ..Default::default() }
    }

    #[test]
    fn a_forgetful_replica_hears_from_everyone() {
        let (behind, ahead) = (intact(3, 2, 9), intact(3, 3, 7));
        assert!(decide(&blank(3), std::slice::from_ref(&behind), true).is_err());
        let rejoin = decide(&blank(3), &[behind, ahead.clone()], false);
        assert_eq!(rejoin, Ok(Rejoin { vote: ahead.vote, reach: ahead.reach }));
        let peer = intact(5, 1, 1);
        // The fourth may be a leader that holds this replica's acknowledgement of entry 2, and needs one more.
        assert!(decide(&blank(5), &[peer.clone(), peer.clone(), peer.clone()], true).is_err());
        let all = [peer.clone(), peer, blank(5), intact(5, 1, 2)];
        assert_eq!(decide(&blank(5), &all, false).unwrap().reach, all[3].reach);
    }

    #[test]
    fn an_intact_replica_makes_do_with_a_majority_after_waiting() {
        let (own, others) = (intact(3, 1, 5), [intact(3, 1, 4)]);
        assert!(decide(&own, &[], true).is_err());
        assert!(decide(&own, &others, false).is_err());
        assert_eq!(decide(&own, &others, true).unwrap().reach, own.reach);
    }

    #[test]
    fn a_chain_starts_only_once() {
        assert_eq!(decide(&blank(3), &[blank(3), blank(3)], false), Ok(Rejoin { vote: None, reach: None }));
        assert!(decide(&blank(3), &[blank(3), Standing { height: 4, ..blank(3) }], true).is_err());
    }
}
