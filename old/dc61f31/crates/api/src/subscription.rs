//! One subscription: a cursor that reads the stored log, so backfill and live delivery are the same code.

use std::{collections::VecDeque, time::Duration};

use tidewater_client::wire::{At, Cause, Notice, Notification, Subscribe};
use tidewater_protocol::Hindrance;
use tidewater_rules::{Hash, Header, Level};
use tokio::{
    sync::{mpsc, watch::error::RecvError},
    time::{sleep, timeout},
};

use crate::{
    jsonrpc::to_json,
    listener::Peer,
    quota::{Lease, Leased},
    reads::{Format, least_pause},
};

/// Sending a small page costs about this many times as much as looking at the lengths.
pub(crate) const WEIGHT: u64 = 10;
const IDLE: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(50);
/// Some seconds of fragments at peak, in 200 KiB. A fragment is final within about one.
const MAX_UNFINAL: usize = 4096;

/// The latest fragments that a subscriber was sent and that were not final: where each ends, and its hash.
#[derive(Default)]
struct Unfinal(VecDeque<(u64, Hash)>);

impl Unfinal {
    fn extend(&mut self, headers: &[Header], final_length: u64) {
        let is_open = |header: &&Header| header.count > 0 && header.end_index() > final_length;
        self.0.extend(headers.iter().filter(is_open).map(|header| (header.end_index(), header.hash())));
        let done = self.0.partition_point(|(end, _)| *end <= final_length);
        self.0.drain(..done.max(self.0.len().saturating_sub(MAX_UNFINAL)));
    }

    /// Where the log parts from what was sent, which is at `earliest` or later. A store that skips ahead cannot tell
    /// whether its old tail leads there, and takes back all of it.
    async fn parting(&mut self, peer: &Peer, earliest: u64) -> u64 {
        let (mut kept, mut lost) = (self.0.partition_point(|(end, _)| *end <= earliest), self.0.len());
        while kept < lost {
            let middle = kept.midpoint(lost);
            let (end, hash) = self.0[middle];
            match peer.await_promise(At { index: end - 1, level: Level::Saved, timeout_ms: 0 }).await {
                Ok(Some(promise)) if promise.fragment.hash() == hash => kept = middle + 1,
                _ => lost = middle,
            }
        }
        self.0.truncate(kept);
        self.0.back().map_or(earliest, |(end, _)| earliest.max(*end))
    }
}

fn encode(subscription: u64, result: Notice) -> Vec<u8> {
    let params = to_json(&Notification { subscription, result });
    [br#"{"jsonrpc":"2.0","method":"tw_subscription","params":"#, &params[..], b"}"].concat()
}

/// Runs until the connection or the ledger fails.
pub(crate) async fn feed(peer: Peer, number: u64, asked: Subscribe, out: mpsc::Sender<(u64, Leased)>) {
    let (Subscribe { index: start, level, linked }, log) = (asked, peer.backend.log());
    let small = |notice| Leased { bytes: encode(number, notice), lease: Lease::new(&peer.quota) };
    let (mut next, mut lengths) = (start, log.watch());
    let (mut rewinds, mut caught_up) = (lengths.borrow().rewinds, false);
    let (watcher, mut unfinal) = (peer.quota.watch(WEIGHT), Unfinal::default());
    // Waiting for room before the read leaves a slow reader with one page in hand, not two.
    while let Ok(slot) = out.reserve().await {
        // A subscriber that has caught up gets larger pages rather than more.
        if std::mem::take(&mut caught_up) {
            watcher.pause(Duration::ZERO).await;
        }
        let news = async {
            let mut woken = false;
            loop {
                let now = *lengths.borrow_and_update();
                if now.at(level) > next || now.rewinds != rewinds {
                    return Ok::<_, RecvError>(now);
                }
                if std::mem::replace(&mut woken, true) {
                    watcher.pause(least_pause(level)).await;
                }
                lengths.changed().await?;
            }
        };
        let now = match timeout(IDLE, news).await {
            Ok(Ok(now)) => now,
            Ok(Err(_)) => return,
            Err(_) => {
                let now = log.lengths();
                // After a rewind that has yet to be announced, the final log would vouch for entries that have lost.
                if now.rewinds == rewinds {
                    let status = peer.backend.status();
                    // That only delays its entries.
                    let ready = status.ready || status.hindrance == Some(Hindrance::NoParents);
                    let idle = Notice::Idle { ready, finalized: now.finalized };
                    slot.send((number, small(idle)));
                }
                continue;
            }
        };
        if now.rewinds != rewinds {
            let earliest = log.rewound_since(rewinds).filter(|_| level < Level::Final);
            rewinds = now.rewinds;
            let Some(earliest) = earliest else { continue };
            let to = unfinal.parting(&peer, earliest).await.max(start);
            if to < next {
                next = to;
                slot.send((number, small(Notice::Rewind(to))));
            }
            continue;
        }
        if let Some(delay) = peer.quota.reads.delay() {
            sleep(delay).await;
        }
        let write = move |page| encode(number, Notice::Page(page));
        match peer.page(next, level, linked, peer.quota.page_bytes(Format::Json.page_bytes()), write).await {
            // The page may be of either history.
            Ok(_) if log.lengths().rewinds != rewinds => {}
            Ok(None) => sleep(RETRY).await,
            Ok(Some((notice, headers))) => {
                next = headers.last().map_or(next, Header::end_index);
                unfinal.extend(&headers, now.finalized);
                slot.send((number, notice));
                caught_up = next >= now.at(level);
            }
            Err(error) if error.cause() == Cause::RateLimited => sleep(5 * RETRY).await,
            Err(error) => return slot.send((number, small(Notice::Error(error)))),
        }
    }
}
