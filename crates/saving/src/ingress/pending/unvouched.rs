//! Transactions that the log has, with no receipts that vouch for them.
//!
//! A tail that a takeover has adopted answers nobody until a checkpoint covers it, which can take long. No leader would order those
//! transactions again. So they leave the send window, and the streams rely on their fragment as on a saved one.

use tidewater_rules::Position;
use tidewater_safety::Chain;

use super::Outbox;
use crate::Context;

impl Outbox {
    /// Each new slot searches all again, since the log may have changed its branch, and repeats may have come.
    pub(super) fn find_unvouched(&mut self, chain: &Chain) {
        let (held, saved_len) = (chain.held().header.header, chain.saved_len());
        let searched = std::mem::replace(&mut self.searched, held.position());
        if saved_len == held.end_index() || self.is_idle() {
            return;
        }
        let after = if searched.slot == held.slot { searched } else { Position::default() };
        for fragment in chain.log_after(after).filter(|fragment| fragment.header().end_index() > saved_len) {
            for id in fragment.entries().ids() {
                let Some(offset) = self.waiting.get(id) else { continue };
                let item = &mut self.queue[(offset - self.front) as usize];
                if item.is_in_flight() && !item.is_adopted() {
                    item.logged_in = Some(fragment.id());
                    self.clients.parked(item.client, &item.transaction);
                    self.rely_on(fragment.id());
                }
            }
        }
        self.skip_what_no_leader_needs();
    }

    /// Its fragment has lost. The streams must start again.
    pub(super) fn return_to_flight(&mut self, ctx: &Context, offset: u64) {
        if self.is_idle() {
            self.progress_at = ctx.now;
        }
        let item = &mut self.queue[(offset - self.front) as usize];
        item.logged_in = None;
        self.clients.unparked(item.client, &item.transaction);
        self.clients.sent(item.client, &item.transaction);
        self.first_waiting = self.first_waiting.min(offset);
        self.skip_what_no_leader_needs();
    }
}
