//! Copies that a witness passes to its neighbour unasked, where losses take whole sends.
//!
//! There a witness lacks a share of most fragments, and the leader's parity would be lost with the rest. Borrowing starts only
//! when the outline has come. A mirrored copy travels while the leader is still cutting, and one send holds many.

use std::collections::VecDeque;

use tidewater_rules::{Duty, Entries, Slot};

use super::pieces::some_of;
use crate::{
    Delivery, Message, Moment, Span, Stretch,
    context::Context,
    message::{MAX_PASSED_PIECES, MAX_PIECE_BYTES},
};

/// Under half of the shortest batch, so that the copies are there before their outline.
const GATHER_FOR: Span = Span::from_micros(700);

#[derive(Default)]
pub(super) struct Mirror {
    outgoing: Vec<(Stretch, Entries)>,
    pub send_at: Option<Moment>,
    /// What neighbours have sent that no outline has shown to be missing, oldest first. It may be false.
    spares: VecDeque<(Stretch, Entries)>,
    spare_bytes: usize,
}

impl Mirror {
    /// Notes a piece from its own gateway. The neighbour checks its signatures once more, which takes cores to spare.
    pub fn note(&mut self, ctx: &Context, stretch: Stretch, piece: &Entries) {
        if ctx.has_headroom && ctx.loss.takes_whole_sends() && self.outgoing.len() < MAX_PASSED_PIECES {
            self.outgoing.push((stretch, piece.clone()));
            self.send_at.get_or_insert(ctx.now + GATHER_FOR);
        }
    }

    /// A neighbour in another zone would get them too late.
    pub fn poll(&mut self, ctx: &mut Context, slot: Slot, duty: &Duty) {
        let (Some(me), Some(_)) = (ctx.me, self.send_at.take_if(|at| ctx.now >= *at)) else { return };
        let neighbour = ctx.neighbours(duty, me).next().filter(|id| ctx.share_a_zone(*id, me));
        let pieces = some_of(self.outgoing.drain(..), MAX_PIECE_BYTES, |(_, entries)| entries);
        ctx.send(neighbour, Delivery::Parity, Message::Lend { slot, pieces });
    }

    pub fn set_aside(&mut self, stretch: Stretch, piece: Entries) {
        self.spare_bytes += piece.bytes().len();
        self.spares.push_back((stretch, piece));
        while (self.spares.len() > MAX_PASSED_PIECES || self.spare_bytes > MAX_PIECE_BYTES)
            && let Some((_, oldest)) = self.spares.pop_front()
        {
            self.spare_bytes -= oldest.bytes().len();
        }
    }

    pub fn take_spares(&mut self) -> VecDeque<(Stretch, Entries)> {
        self.spare_bytes = 0;
        std::mem::take(&mut self.spares)
    }
}
