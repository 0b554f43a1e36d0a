//! A leader's signs of life, by which the others' failure detectors tell it from a dead one.
//!
//! A leader that has had nothing saved to show for a while says that it is working. So does its successor from a little
//! before the handoff, so that the signs go on without a break however far away that one is.

use tidewater_rules::{GatewayId, Slot};

use crate::{Delivery, Message, Moment, Span, context::Context};

/// A leader shows a saved fragment every 25 ms, so it says nothing more while all is well.
const FIRST_AFTER: Span = Span::from_ms(35);
const AGAIN_EVERY: Span = Span::from_ms(20);
/// This allows for a trip around half the world.
const MAX_LEAD_MS: u64 = 200;

/// How long before its slot a successor begins. Each sign is a send to every gateway, so a near one begins late.
pub(crate) fn lead_ms(ctx: &Context) -> u64 {
    (2 * ctx.saving.distance.round_trip).ms().min(MAX_LEAD_MS)
}

#[derive(Default)]
pub(crate) struct Heartbeat {
    /// When this gateway must next say so, while it is working on a slot.
    due_at: Option<Moment>,
}

impl Heartbeat {
    /// This gateway has shown the others a saved fragment.
    pub fn shown(&mut self, ctx: &Context) {
        self.due_at = self.due_at.map(|_| ctx.now + FIRST_AFTER);
    }

    /// `working` is the slot that this gateway is leading or is about to open. While the log `is_stalled`, the others are patient.
    pub fn poll(&mut self, ctx: &mut Context, working: Option<Slot>, is_stalled: bool, audience: &[GatewayId]) {
        self.due_at = working.map(|_| self.due_at.unwrap_or(ctx.now + FIRST_AFTER));
        if let Some(slot) = working
            && self.due_at <= Some(ctx.now)
        {
            self.due_at = Some(ctx.now + if is_stalled { ctx.saving.uplink.pace(AGAIN_EVERY) } else { AGAIN_EVERY });
            ctx.send(audience.iter().copied(), Delivery::LatestOnly, Message::Working { slot });
        }
    }

    pub fn deadline(&self) -> Moment {
        self.due_at.unwrap_or(Moment::NEVER)
    }
}
