//! Holds the clients' record against the settled log.

use std::collections::{BTreeSet, HashMap};

use tidewater_rules::{GatewayId, Refusal, Schedule};

use super::{Kind, Log, Violations, log::describe};
use crate::record::{Promises, Record, Sent};

/// Returns how many saved promises lost to a conflicting fragment of their signer, which is no violation.
pub fn check_record(
    record: &Record,
    log: &Log,
    schedule: &Schedule,
    liars: &BTreeSet<GatewayId>,
    violations: &mut Violations,
) -> u64 {
    record.false_answers.iter().for_each(|answer| violations.add(Kind::FalseAnswer, || answer.clone()));
    record.sent.iter().for_each(|sent| check_refusal(sent, log, violations));
    check_order(record, log, schedule, liars, violations);
    let saved = record.promises.iter().filter(|promises| promises.saved);
    saved.map(|promises| check_saved(promises, record, log, violations)).sum()
}

fn check_saved(promises: &Promises, record: &Record, log: &Log, violations: &mut Violations) -> u64 {
    let (header, mut lost) = (&promises.header, 0);
    for (sent, offset) in &promises.entries {
        let (id, index) = (record.sent[*sent as usize].id, header.first_index + u64::from(*offset));
        let promise = || format!("{id} was saved at {index} in {}", describe(header));
        match log.id_at(index) {
            Some(settled) if *settled == id => {}
            _ if log.at(header.position()).is_some_and(|rival| rival.header != header.header) => lost += 1,
            None if !log.reaches(header.position()) => {
                violations.add(Kind::Unsettled, || format!("{}, and only {} have settled", promise(), log.entries()));
            }
            settled => violations.add(Kind::SavedPromiseBroken, || {
                let there = settled.map_or("nothing".into(), |id| id.to_string());
                format!("{}, but {there} settled there, and no rival at that position", promise())
            }),
        }
    }
    lost
}

fn check_refusal(sent: &Sent, log: &Log, violations: &mut Violations) {
    let id = sent.id;
    if let Some(flaw) = sent.offer.flaw {
        if let Some(index) = sent.saved.map(|(_, index)| index).or_else(|| log.index_of(&id)) {
            violations.add(Kind::InvalidEntry, || format!("{id} was sent as {flaw:?}, and was ordered at {index}"));
        }
        return;
    }
    let Some(refusal) = sent.last_refusal else { return };
    // Whether an expiry is in range depends on the gateway's clock, which a scenario may set wrong.
    if refusal.retry_after_ms().is_none() && !matches!(refusal, Refusal::Expired | Refusal::ExpiryTooFar) {
        violations.add(Kind::FalseRefusal, || format!("{id} is valid, and was refused: {refusal}"));
    } else if sent.refusals == sent.sends
        && let Some(index) = log.index_of(&id)
    {
        violations.add(Kind::FalseRefusal, || format!("{id} was refused every time ({refusal}), yet is at {index}"));
    }
}

fn check_order(
    record: &Record,
    log: &Log,
    schedule: &Schedule,
    liars: &BTreeSet<GatewayId>,
    violations: &mut Violations,
) {
    let by_liar = |index: u64| {
        let duty = log.holding(index).and_then(|header| schedule.duty(header.slot).ok());
        duty.is_some_and(|duty| liars.contains(&duty.leader))
    };
    let mut latest: HashMap<u32, (&Sent, u64)> = HashMap::new();
    for sent in record.sent.iter().filter(|sent| sent.sends == 1 && sent.refusals == 0) {
        let Some(index) = log.find(sent).filter(|index| liars.is_empty() || !by_liar(*index)) else { continue };
        if let Some((before, higher)) = latest.insert(sent.connection, (sent, index)).filter(|last| last.1 > index) {
            violations.add(Kind::OrderNotKept, || {
                let (gateway, at_ms) = (sent.offer.gateway, sent.offer.due_us / 1000);
                let order = format!("{} (at {higher}) and then {} (at {index})", before.id, sent.id);
                format!("a client of gateway-{gateway} sent {order}, {at_ms} ms into the run")
            });
        }
    }
}
