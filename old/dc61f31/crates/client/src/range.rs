//! The log as it is at one moment.

use std::time::Duration;

use futures_util::StreamExt;
use tidewater_rules::{Header, Level};

use crate::{
    Client, Error, Rpc,
    audit::outruns,
    outcome::held,
    rpc::CALL_TIME,
    trail::may_descend,
    wire::{Entry, Page},
};

/// Gives the entries up to the greatest length that any node proved at its start, or a busy chain would never let it end.
pub struct Range {
    client: Client,
    level: Level,
    next: u64,
    end: u64,
    /// Below this index it takes only final pages, of which there is one history.
    final_end: u64,
    /// The latest that any node proved at its start. What this has outrun is no part of the log.
    checkpoint: Option<Header>,
    /// The last fragment given.
    tip: Option<Header>,
}

impl Client {
    /// The log at `level` from index `from` on, as long as it is now.
    pub async fn range(&self, from: u64, level: Level) -> Result<Range, Error> {
        let checkpoint = async { Ok(if level < Level::Final { self.latest_checkpoint().await } else { None }) };
        let (ends, final_ends, checkpoint) =
            tokio::try_join!(self.ends(level), self.ends(level.max(Level::Final)), checkpoint)?;
        let final_end = final_ends.iter().map(|(length, _)| *length).fold(0, u64::max);
        let standing = ends.iter().filter(|(_, last)| !has_lost(last, checkpoint));
        let end = standing.map(|(length, _)| *length).fold(final_end, u64::max);
        Ok(Range { client: self.clone(), level, next: from, end, final_end, checkpoint, tip: None })
    }

    /// The length that each node proves, if above 0, with its last fragment. One that is cut off knows another log.
    async fn ends(&self, level: Level) -> Result<Vec<(u64, Header)>, Error> {
        let mut ends = self.ask_all(|node| async move {
            let length = self.status_of(node.clone(), CALL_TIME).await?.lengths.at(level);
            let Some(last) = length.checked_sub(1) else { return Ok(Vec::new()) };
            // Behind a load balancer, this call may reach a node that trails the one that gave the length.
            let proof = self.persist_at(|| self.promise_from(&node, last, level, self.patience)).await?;
            held(&node, proof).map(|proof| vec![(length, proof.fragment.header)])
        });
        let mut all = ends.next().await.expect("a client has at least one node");
        while let Some(other) = ends.next().await {
            all = match (all, other) {
                (Ok(some), Ok(other)) => Ok([some, other].concat()),
                (Err(Error::Unreachable { .. }), other) | (Err(_), other @ Ok(_)) => other,
                (kept, _) => kept,
            };
        }
        all
    }

    async fn latest_checkpoint(&self) -> Option<Header> {
        let answers =
            self.ask_all(|node| async move { self.persist_at(|| self.checkpoint_from(&node, |_| true)).await.ok()? });
        answers.collect::<Vec<_>>().await.into_iter().flatten().max_by_key(Header::position)
    }

    /// Waits out one node's limit on reads, a few times.
    async fn persist_at<T, F: Future<Output = Result<T, Error>>>(&self, call: impl Fn() -> F) -> Result<T, Error> {
        for _ in 0..4 {
            match call().await {
                Err(Error::Rpc(error)) if error.data.retry_after_ms.is_some() => {
                    tokio::time::sleep(self.patience).await
                }
                other => return other,
            }
        }
        call().await
    }
}

impl Range {
    /// The next entries, or `None` at the end. It bears failures and limits for as long as the client's timeout.
    pub async fn next(&mut self) -> Result<Option<Vec<Entry>>, Error> {
        if self.next >= self.end {
            return Ok(None);
        }
        let page = self.client.persist(|node| self.page_from(node)).await?;
        let entries = page.entries(self.next).take_while(|entry| entry.index < self.end).collect();
        self.tip = page.fragments.iter().map(|part| part.fragment.header).rfind(|header| header.count > 0);
        self.next = page.end_index();
        Ok(Some(entries))
    }

    async fn page_from(&self, node: Rpc) -> Result<Page, Error> {
        let level = if self.next < self.final_end { self.level.max(Level::Final) } else { self.level };
        let page = held(&node, self.client.page_from(&node, self.next, level).await?)?;
        if page.body().iter().any(|part| has_lost(&part.fragment.header, self.checkpoint)) {
            return Err(node.no_answer("its log is on a branch that has lost"));
        }
        let first = &page.fragments[0].fragment.header;
        let Some(tip) = self.tip.filter(|tip| !first.follows(tip)) else { return Ok(page) };
        let mut continues = may_descend(first, &tip);
        if continues && self.next > self.final_end {
            // No hash ties the page to the entries so far, so those must be final.
            let own = self.client.promise_from(&node, tip.first_index, Level::Final, Duration::ZERO).await?;
            continues = own.is_some_and(|own| own.fragment.header == tip);
        }
        if continues { Ok(page) } else { Err(node.no_answer("its log is on another branch than the entries so far")) }
    }
}

fn has_lost(fragment: &Header, checkpoint: Option<Header>) -> bool {
    checkpoint.is_some_and(|checkpoint| outruns(&checkpoint, fragment))
}
