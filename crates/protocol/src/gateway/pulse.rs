//! Tells a slow leader from a dead one.
//!
//! A leader that has had nothing saved to show for a while says that it is working. Silence is given up on quickly. A
//! leader that is heard gets much longer, since its successor would meet the same load and a backlog besides.

use tidewater_rules::{GatewayId, Slot};

use crate::{
    Delivery, Message,
    context::{Context, MS},
};

/// A leader shows a saved fragment every 25 ms, so it says nothing more while all is well.
const FIRST_AFTER: u64 = 38 * MS;
const AGAIN_EVERY: u64 = 20 * MS;

#[derive(Default)]
pub(super) struct Pulse {
    /// When this gateway must next say so, while it is working on a slot.
    due_at: Option<u64>,
}

impl Pulse {
    /// This gateway has shown the others a saved fragment.
    pub fn shown(&mut self, ctx: &Context) {
        self.due_at = self.due_at.map(|_| ctx.now + FIRST_AFTER);
    }

    /// `working` is the slot that this gateway is leading or is about to open.
    pub fn poll(&mut self, ctx: &mut Context, working: Option<Slot>, audience: &[GatewayId]) {
        self.due_at = working.map(|_| self.due_at.unwrap_or(ctx.now + FIRST_AFTER));
        if let Some(slot) = working
            && self.due_at <= Some(ctx.now)
        {
            self.due_at = Some(ctx.now + AGAIN_EVERY);
            ctx.send(audience.iter().copied(), Delivery::Urgent, Message::Working { slot });
        }
    }

    pub fn deadline(&self) -> u64 {
        self.due_at.unwrap_or(u64::MAX)
    }
}
