//! One subscription: a cursor that reads the stored log, so backfill and live delivery are the same code.

use std::time::Duration;

use tidewater_client::wire::{Notice, Notification, Subscribe};
use tidewater_rules::Level;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use crate::{
    jsonrpc::to_json,
    listener::Peer,
    quota::{Lease, Leased},
    reads::Format,
};

const IDLE: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(50);

fn encode(subscription: u64, result: Notice) -> Vec<u8> {
    let params = to_json(&Notification { subscription, result });
    [br#"{"jsonrpc":"2.0","method":"tw_subscription","params":"#, &params[..], b"}"].concat()
}

/// Runs until the connection or the ledger fails.
pub(crate) async fn feed(peer: Peer, number: u64, asked: Subscribe, out: mpsc::Sender<(u64, Leased)>) {
    let (Subscribe { index: start, level }, log) = (asked, peer.server.backend.log());
    let small = |notice| Leased { bytes: encode(number, notice), lease: Lease::new(&peer.quota) };
    let (mut next, mut lengths) = (start, log.watch());
    let mut rewinds = lengths.borrow().rewinds;
    // Waiting for room before the read leaves a slow reader with one page in hand, not two.
    while let Ok(slot) = out.reserve().await {
        let news = timeout(IDLE, lengths.wait_for(|now| now.at(level) > next || now.rewinds != rewinds));
        let now = match news.await.map(|now| now.map(|now| *now)) {
            Ok(Ok(now)) => now,
            Ok(Err(_)) => return,
            Err(_) => {
                slot.send((number, small(Notice::Idle { ready: peer.server.backend.status().ready })));
                continue;
            }
        };
        if now.rewinds != rewinds {
            let to = log.rewound_since(rewinds).map(|to| to.max(start)).filter(|to| *to < next && level < Level::Final);
            rewinds = now.rewinds;
            if let Some(to) = to {
                next = to;
                slot.send((number, small(Notice::Rewind(to))));
            }
            continue;
        }
        if let Some(delay) = peer.quota.reads.delay() {
            sleep(delay).await;
        }
        let page = match peer.server.page(next, level, Format::Json.page_bytes()).await {
            // The page may be of either history.
            Ok(_) if log.lengths().rewinds != rewinds => continue,
            Ok(page) => page,
            Err(error) => return slot.send((number, small(Notice::Error(error)))),
        };
        let Some(page) = page else {
            sleep(RETRY).await;
            continue;
        };
        let end = page.end_index();
        match peer.charge(peer.server.blocking(move |_| encode(number, Notice::Page(page))).await) {
            Ok(notice) => {
                next = end;
                slot.send((number, notice));
            }
            Err(_) => sleep(5 * RETRY).await,
        }
    }
}
