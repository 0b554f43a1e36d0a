//! The log as it is at one moment.

use std::time::Duration;

use futures_util::StreamExt;
use tidewater_rules::{Header, Level};

use crate::{
    Client, Error, Rpc,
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
    /// The last fragment given.
    tip: Option<Header>,
}

impl Client {
    /// The log at `level` from index `from` on, as long as it is now.
    pub async fn range(&self, from: u64, level: Level) -> Result<Range, Error> {
        let (end, final_end) = tokio::try_join!(self.length(level), self.length(level.max(Level::Final)))?;
        Ok(Range { client: self.clone(), level, next: from, end, final_end, tip: None })
    }

    /// The greatest length that a node proves, since one that is cut off knows only a shorter log.
    async fn length(&self, level: Level) -> Result<u64, Error> {
        let mut lengths = self.ask_all(|node| async move {
            let length = self.status_of(node.clone(), CALL_TIME).await?.lengths.at(level);
            let Some(last) = length.checked_sub(1) else { return Ok(0) };
            let proof = self.persist_at(|| self.promise_from(&node, last, level, Duration::ZERO)).await?;
            held(&node, proof).map(|_| length)
        });
        let mut longest = lengths.next().await.expect("a client has at least one node");
        while let Some(other) = lengths.next().await {
            longest = match (longest, other) {
                (Ok(one), Ok(other)) => Ok(one.max(other)),
                (Err(Error::Unreachable { .. }), other) | (Err(_), other @ Ok(_)) => other,
                (kept, _) => kept,
            };
        }
        longest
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
        let first = &page.fragments[0].fragment.header;
        let Some(tip) = self.tip.filter(|tip| !first.follows(tip)) else { return Ok(page) };
        let mut continues = may_descend(first, &tip);
        if continues && self.next > self.final_end {
            let own = self.client.promise_from(&node, tip.first_index, Level::Saved, Duration::ZERO).await?;
            continues = own.is_some_and(|own| own.fragment.header == tip);
        }
        if continues { Ok(page) } else { Err(node.no_answer("its log is on another branch than the entries so far")) }
    }
}
