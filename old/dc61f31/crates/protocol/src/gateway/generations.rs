//! Both ends of the exchange that puts a [`Generation`] on a quorum's disks.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_rules::{Epoch, GatewayId, Generation, Generations, Slot};

use super::{forgotten::next_generation, roster::Roster};
use crate::{
    Delivery, Message, Span,
    context::{Context, Every},
};

/// How often a number is announced, and the least time between two writes that one peer can cause.
const REPEAT_EVERY: Span = Span::from_ms(250);

/// A gateway's wait for the number of the record that it is about to begin.
#[derive(Default)]
pub(super) struct Announcement {
    /// The highest of its numbers that an answer has shown.
    pub shown: u64,
    number: Option<u64>,
    noted_by: BTreeSet<GatewayId>,
    repeat: Every,
}

impl Announcement {
    pub fn hear_noted(&mut self, from: GatewayId, number: u64) {
        self.noted_by.extend((Some(number) == self.number).then_some(from));
    }

    /// Sends the number to those who have yet to store it. Its earlier records have wished only for slots below `end`.
    pub fn poll(&mut self, ctx: &mut Context, roster: &Roster, end: Slot) {
        // A start that was cut short can have left a higher number with a few peers, which would later refute this folder.
        let highest = self.shown.max(ctx.own_generation());
        if self.number.is_none_or(|number| number < highest) {
            let number = Some(next_generation(highest, end));
            *self = Announcement { shown: self.shown, number, ..Default::default() };
        }
        if let Some(number) = self.number.filter(|_| self.repeat.due(ctx.now, REPEAT_EVERY)) {
            let to = roster.audience.iter().copied().chain(ctx.me).filter(|id| !self.noted_by.contains(id)).collect();
            let generation = ctx.announce_generation(number);
            ctx.send_when_synced(to, Delivery::Urgent, generation);
        }
    }

    pub fn is_on_own_disk(&self, ctx: &Context) -> bool {
        ctx.me.is_some_and(|me| self.noted_by.contains(&me))
    }

    /// How many other members of `set` have stored the number.
    pub fn peers_noted(&self, ctx: &Context, set: &Epoch) -> usize {
        self.noted_by.iter().filter(|id| Some(**id) != ctx.me && set.member(**id).is_some()).count()
    }
}

/// Notes the numbers that gateways announce, and says so once they are on disk.
#[derive(Default)]
pub(super) struct Register {
    on_disk: Generations,
    writes: BTreeMap<GatewayId, Writes>,
}

/// The writes that one gateway has caused in this run.
#[derive(Default)]
struct Writes {
    /// A repeat of this number causes none, or a slow disk would never be done.
    number: u64,
    pace: Every,
}

impl Writes {
    fn admit(&mut self, ctx: &Context, number: u64) -> bool {
        let is_due = number > self.number && self.pace.due(ctx.now, REPEAT_EVERY);
        if is_due {
            self.number = number;
        }
        is_due
    }
}

impl Register {
    pub fn hear(&mut self, ctx: &mut Context, from: GatewayId, generation: Generation) {
        if ctx.schedule.id_of(&generation.key) != Some(from) {
            return;
        }
        match self.on_disk.get(&generation.key).filter(|noted| noted.number >= generation.number) {
            Some(noted) => acknowledge(ctx, noted),
            None if self.writes.entry(from).or_default().admit(ctx, generation.number) => {
                ctx.note_generation(generation)
            }
            None => {}
        }
    }

    pub fn written(&mut self, ctx: &mut Context, on_disk: Generations) {
        on_disk.values().filter(|new| self.on_disk.get(&new.key) != Some(new)).for_each(|new| acknowledge(ctx, new));
        self.on_disk = on_disk;
        self.writes.retain(|id, _| ctx.schedule.member(*id).is_some());
    }
}

fn acknowledge(ctx: &mut Context, noted: &Generation) {
    ctx.send(ctx.schedule.id_of(&noted.key), Delivery::Urgent, Message::Noted { number: noted.number });
}
