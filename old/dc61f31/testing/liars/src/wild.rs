//! A gateway that sends, beside or instead of some of its messages, a copy whose numbers are off or extreme, and correctly signed.

use std::sync::Arc;

use tidewater_protocol::{Message, Output, deal};
use tidewater_rules::{ArmVote, BENCH_RULES, Bench, Fragment, Header, Position, Report, Segment, SignedHeader, Vote};

use crate::{Lie, contraband, damage, stage::Stage};

/// Gives the honest output back, unless the copy has taken its place.
pub fn rewrite(stage: &mut Stage, output: Output) -> Option<Output> {
    let Output::Send { to, message, .. } = &output else { return Some(output) };
    if crate::misorder::put_early(stage, to, message) {
        return None;
    }
    // The messages of a handoff are few, and they are the ones that matter most.
    let one_in =
        if matches!(message, Message::Vote(_) | Message::Propose { .. } | Message::Headers(_)) { 10 } else { 2 };
    if stage.is_on(Lie::Wild) && stage.rng.u32(..one_in) == 0 {
        stage.report(Lie::Wild, stage.running, Vec::new());
        let smuggled = match message {
            Message::Forward { copied: true, .. } if stage.rng.bool() => {
                contraband::miscopy(stage, to, message);
                return None;
            }
            Message::Propose { fragment, .. } if stage.rng.bool() => contraband::smuggle(stage, to, fragment.header()),
            Message::Outline(outline) if stage.rng.bool() => contraband::smuggle(stage, to, &outline.header),
            _ => None,
        };
        let message = smuggled.unwrap_or_else(|| twisted(stage, message.clone()));
        if matches!(message, Message::Propose { .. } | Message::Outline(_)) && stage.rng.u32(..3) == 0 {
            misdeal(stage, &message);
        } else {
            stage.send(to.clone(), message);
        }
        return stage.rng.bool().then_some(output);
    }
    Some(output)
}

/// Deals a message, truly or as shards that are no code word. Some witnesses get a wrong list or shard, and some get theirs twice.
fn misdeal(stage: &mut Stage, message: &Message) {
    let mut deals = deal(&stage.schedule, message).unwrap_or_default();
    let other = twisted(stage, message.clone());
    let other = deal(&stage.schedule, &other).filter(|other| other.len() == deals.len());
    if let Some(Some((first, Message::Deal { list: other, shard, .. }))) = other.map(|other| other.into_iter().next())
        && stage.rng.bool()
    {
        for (to, deal) in &mut deals {
            let Message::Deal { list, shard: own, .. } = deal else { continue };
            list.hashes[0] = other.hashes[0];
            if *to == first {
                own.clone_from(&shard);
            }
        }
    }
    for (to, deal) in deals {
        match stage.rng.u32(..8) {
            0 => {
                let wrong = twisted(stage, deal);
                stage.send(vec![to], wrong);
            }
            1 => (0..2).for_each(|_| stage.send(vec![to], deal.clone())),
            _ => stage.send(vec![to], deal),
        }
    }
}

/// Leaves half of the numbers alone, so that a message gets past the first check.
fn twist(stage: &mut Stage, number: &mut u64) {
    let end = stage.schedule.end_slot().0;
    let near = [number.wrapping_add(1), number.wrapping_sub(1), stage.running.0 + stage.rng.u64(..20), end - 1, end];
    let choices = [near, [0, 1, u64::MAX, u64::MAX - 1, 1 << 63]];
    if stage.rng.bool() {
        *number = choices.as_flattened()[stage.rng.usize(..10)];
    }
}

fn twist_all<const N: usize>(stage: &mut Stage, numbers: [&mut u64; N]) {
    numbers.into_iter().for_each(|number| twist(stage, number));
}

fn twist_short(stage: &mut Stage, number: &mut u32) {
    let mut wide = u64::from(*number);
    twist(stage, &mut wide);
    *number = wide as u32;
}

fn twist_position(stage: &mut Stage, position: &mut Position) {
    twist(stage, &mut position.slot.0);
    twist_short(stage, &mut position.sequence);
}

/// A header like `model` in a slot of its own, whether that is running, past or to come.
fn own_header(stage: &mut Stage, model: &Header) -> SignedHeader {
    let first = model.slot.saturating_sub(stage.rng.u64(..3));
    let slot = first.until(stage.schedule.end_slot()).find(|slot| stage.leads(*slot)).unwrap_or(first);
    let mut header = Header { slot, closing: stage.rng.u32(..4) == 0, ..*model };
    twist_short(stage, &mut header.sequence);
    twist(stage, &mut header.first_index);
    if header.time_ms > 0 {
        twist_all(stage, [&mut header.time_ms, &mut header.ledger_height]);
    }
    SignedHeader::sign(stage.chain(), &stage.key, header)
}

fn own_fragment(stage: &mut Stage, model: &Arc<Fragment>) -> Arc<Fragment> {
    let header = own_header(stage, model.header());
    Fragment::assemble(header, model.opening().cloned(), model.entries().clone()).map_or(model.clone(), Arc::new)
}

fn any_bench(stage: &mut Stage) -> Option<Bench> {
    stage.schedule.rules(stage.running).ok().filter(|rules| *rules >= BENCH_RULES)?;
    stage.rng.u16(..).try_into().ok().map(Bench)
}

fn twisted(stage: &mut Stage, mut message: Message) -> Message {
    match &mut message {
        Message::Forward { slot, stream, from, to, .. } => twist_all(stage, [&mut slot.0, stream, from, to]),
        Message::Outline(outline) => {
            let outline = Arc::make_mut(outline);
            outline.shares.extend_from_within(..stage.rng.usize(..=outline.shares.len()));
            for share in &mut outline.shares {
                share.skipped.extend(stage.rng.bool().then(|| stage.rng.u32(..4)));
                for number in [&mut share.gateway, &mut share.count, &mut share.collector] {
                    twist_short(stage, number);
                }
                twist_all(stage, [&mut share.taken, &mut share.copied]);
            }
        }
        Message::Deal { list, shard, .. } => {
            twist_short(stage, &mut list.message_bytes);
            list.hashes.rotate_left(usize::from(stage.rng.bool()));
            list.hashes.truncate(stage.rng.usize(..4 * list.hashes.len()));
            if stage.rng.bool() {
                damage(&mut stage.rng, shard);
            }
        }
        Message::Pass { slot, shard } => {
            twist(stage, &mut slot.0);
            damage(&mut stage.rng, shard);
        }
        Message::Lacking { position, .. } => twist_position(stage, position),
        Message::Gap { slot, from, to } => twist_all(stage, [&mut slot.0, from, to]),
        Message::Tail { tip } => twist_position(stage, &mut tip.position),
        Message::Appeal { slot, .. } | Message::Behind { slot } => twist(stage, &mut slot.0),
        Message::Armed { slot } | Message::Working { slot } => twist(stage, &mut slot.0),
        Message::Restarted { nonce } => twist(stage, nonce),
        Message::Horizon { wished, .. } if stage.rng.bool() => *wished = stage.schedule.end_slot() - 1,
        Message::Horizon { wished, seen, .. } => twist_all(stage, [&mut wished.0, &mut seen.0]),
        Message::Fetch { after, .. } => twist_position(stage, after),
        Message::Presence(said) => {
            said.serial = said.serial.saturating_add(1);
            said.declines = said.serial.is_multiple_of(2);
            let slots =
                [&mut said.fit_from.0, &mut said.wish.0, &mut said.give_up.0, &mut said.bound.0, &mut said.unix_ms];
            twist_all(stage, slots);
            twist_all(stage, [&mut said.covers_from.0, &mut said.arms_from.0]);
            twist_position(stage, &mut said.held);
        }
        Message::Placed { header, first, taken, receipts, .. } => {
            twist_short(stage, first);
            twist(stage, taken);
            if stage.rng.bool() {
                let mut model = header.header;
                twist_short(stage, &mut model.count);
                (*header, *receipts) = (own_header(stage, &model), Vec::new());
            }
        }
        Message::Propose { fragment, origins } => {
            for origin in origins {
                for number in [&mut origin.gateway, &mut origin.first, &mut origin.count, &mut origin.collector] {
                    twist_short(stage, number);
                }
                twist(stage, &mut origin.taken);
            }
            if stage.rng.u32(..4) == 0 {
                *fragment = own_fragment(stage, fragment);
            }
        }
        Message::Log(segment) => {
            let fragments = segment.fragments.iter().take(1).map(|model| own_fragment(stage, model)).collect();
            *segment = Segment { fragments, certificates: segment.certificates.clone() };
        }
        Message::Headers(headers) if stage.rng.u32(..4) == 0 => {
            headers.iter_mut().for_each(|header| *header = own_header(stage, &header.header));
        }
        Message::Vote(vote) => {
            twist_position(stage, &mut vote.fragment.position);
            *vote = Vote::sign(stage.chain(), &stage.key, vote.signer, vote.kind, vote.fragment);
        }
        Message::Arm(vote) => {
            twist_all(stage, [&mut vote.slot.0, &mut vote.previous.0]);
            let bench = any_bench(stage);
            *vote = ArmVote::benching(stage.chain(), &stage.key, vote.signer, vote.slot, vote.previous, bench);
        }
        Message::Seal(signed) => {
            let mut seal = signed.seal.clone();
            let bounds = [&mut seal.covers_from, &mut seal.restarted_below, &mut seal.late_below];
            twist_all(stage, bounds.map(|slot| &mut slot.0));
            twist(stage, &mut seal.signed_off_below.0);
            match stage.rng.u32(..4) {
                0 => twist(stage, &mut seal.slot.0),
                1 => seal.armed = seal.floor.header.slot.until(seal.slot).collect(),
                2 => {
                    // A chain that nobody holds.
                    let model = Header { sequence: 0, opening: Some(seal.floor.header.parent), ..*seal.floor.header };
                    seal.passed_on = vec![Report { ancestors: Vec::new(), tip: own_header(stage, &model) }];
                    seal.reports = seal.passed_on.clone();
                }
                _ => {
                    seal.benched = any_bench(stage).map(|bench| seal.armed.iter().map(|slot| (*slot, bench)).collect())
                }
            }
            *signed = Arc::new(seal.sign(stage.chain(), &stage.key));
        }
        Message::Certified { vote, .. } => *vote = !*vote,
        _ => {}
    }
    message
}
