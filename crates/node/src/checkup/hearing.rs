//! Who hears whom. A gateway that only this one hears is of no use to a quorum, so gateways tell each other whom they miss.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewater_net::Class;
use tidewater_protocol::{Span, Status};
use tidewater_rules::{GatewayId, MAX_GATEWAYS, Margin, PublicKey, Slot, Voters};

use super::Note;
use crate::shared::Shared;

const TELL_EVERY: Duration = Duration::from_secs(1);
/// Two rounds of wishes. Among thousands of lossy links, some have always just missed one.
const MISSED_AFTER: Span = Span::from_ms(4_400);
/// A gateway's word stands for this long, unless it gives another.
const STANDS_MICROS: u64 = 10_000_000;

#[derive(Default)]
pub struct Hearing {
    /// Whom each gateway has last said that it misses, and until when that stands.
    said: Mutex<BTreeMap<GatewayId, (Vec<GatewayId>, u64)>>,
    /// Anyone may ask for the status, so the margin is worked out only when its grounds change.
    last: Mutex<Option<(Grounds, Option<Margin>)>>,
}

#[derive(PartialEq)]
struct Grounds {
    running: Slot,
    schedule_end: Slot,
    voters: Voters,
    has_ledger: bool,
}

pub(super) fn hear(shared: &Shared, from: PublicKey, missed: Vec<GatewayId>) {
    if let Some(id) = shared.schedule().id_of(&from) {
        shared.hearing.said.lock().insert(id, (missed, shared.clocks.micros() + STANDS_MICROS));
    }
}

pub async fn tell(shared: Arc<Shared>) {
    loop {
        tokio::time::sleep(TELL_EVERY).await;
        let (peers, schedule, now) = (shared.status().attendance.peers, shared.schedule(), shared.clocks.micros());
        shared.hearing.said.lock().retain(|_, (_, until)| now < *until);
        let missed = peers.iter().filter(|peer| peer.silent_for > MISSED_AFTER).map(|peer| peer.id);
        let keys = Vec::from_iter(peers.iter().filter_map(|peer| schedule.key(peer.id).ok()));
        shared.network().send(&keys, Class::Gossip, Note::Misses(missed.take(MAX_GATEWAYS).collect()).encode());
    }
}

pub fn margin(shared: &Shared, status: &Status) -> Option<Margin> {
    let voters = {
        let said = shared.hearing.said.lock();
        // It hears all that it takes for voters.
        let misses = |id| if status.id == Some(id) { Some(Vec::new()) } else { Some(said.get(&id)?.0.clone()) };
        status.attendance.voters.as_ref()?.iter().map(|id| (*id, misses(*id))).collect()
    };
    let schedule = shared.schedule();
    let grounds = Grounds {
        running: status.slot,
        schedule_end: schedule.end_slot(),
        voters,
        has_ledger: status.attendance.has_ledger,
    };
    let mut last = shared.hearing.last.lock();
    last.take_if(|(old, _)| *old != grounds);
    let work_out = || {
        let margin = Margin::of(&schedule, grounds.running, &grounds.voters, grounds.has_ledger);
        (grounds, margin)
    };
    last.get_or_insert_with(work_out).1.clone()
}
