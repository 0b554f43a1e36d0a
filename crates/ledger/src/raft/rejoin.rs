//! How a replica that has just started makes sure that it breaks no promise that its disk has forgotten.
//!
//! Raft assumes that a voter remembers its votes and the entries that it acknowledged, and nothing on an old copy of a disk
//! shows that it is old. So before a replica takes part, it asks the others where they stand. It adopts the highest vote
//! and copies the highest log.
//!
//! It must hear from everyone, however long that takes. One that is out of reach may be the only other member of a
//! majority that this replica has forgotten. Or it may still be counting what this replica told it earlier, and complete
//! that majority after the others have answered.

use std::time::Duration;

use futures_util::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{LogId, Vote, higher, image::Image};
use crate::{peer::Message, replica::Shared};

const RETRY: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    pub vote: Option<Vote>,
    /// The highest entry that it holds.
    pub reach: Option<LogId>,
    /// The highest block in its archive.
    pub height: u64,
}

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
    let vote = all().map(|standing| standing.vote).fold(None, higher);
    Ok(Rejoin { vote, reach })
}

impl Shared {
    pub fn standing(&self) -> Standing {
        let height = self.height().max(self.found_height);
        let image = self.journal.image();
        Standing { vote: image.vote, reach: image.reach(), height }
    }

    /// Waits until all the others have answered. Gives the highest vote, with the highest log if that is not its own.
    pub async fn rejoin(&self) -> Image {
        loop {
            match self.survey().await {
                Ok(image) => return image,
                Err(why) if self.wait_for(why.clone()) => tracing::info!(why, "waiting to rejoin"),
                Err(_) => {}
            }
            sleep(RETRY).await;
        }
    }

    async fn survey(&self) -> Result<Image, String> {
        let (replicas, others): (Vec<usize>, Vec<Standing>) = self.peers.ask_all(&Message::Stand).unzip().await;
        let silent = self.peers.others().filter(|replica| !replicas.contains(replica));
        let names: Vec<&str> = silent.map(|replica| self.base.genesis().ledger[replica].name.as_str()).collect();
        if !names.is_empty() {
            return Err(format!(
                "a start needs every other replica, and these have not answered: {}",
                names.join(", ")
            ));
        }
        let own = self.standing();
        let Rejoin { vote, reach } = decide(&own, &others)?;
        let mut image = Image::default();
        if let Some(at) = others.iter().position(|other| other.reach == reach && reach > own.reach) {
            // It may have cut its log back meanwhile, for a new leader.
            let copy = self.image_of(replicas[at]).await.filter(|copy| copy.reach() >= reach);
            image = copy.ok_or("the replica with the highest log has not handed it over")?;
        }
        image.vote = higher(image.vote, vote);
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

    fn intact(term: u64, index: u64) -> Standing {
        let vote = Vote::new_committed(term, 1);
        Standing { vote: Some(vote), reach: Some(LogId::new(vote.leader_id, index)), height: 1 }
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
    fn a_chain_starts_only_once() {
        assert_eq!(decide(&blank(), &[blank(), blank()]), Ok(Rejoin { vote: None, reach: None }));
        assert!(decide(&blank(), &[blank(), Standing { height: 4, ..blank() }]).is_err());
    }
}
