//! Plain datagrams: sealed and paid for, and nothing more. See [`Network::send_plain`](crate::Network::send_plain).

use super::{Session, Step};
use crate::wire::{Body, PLAIN, PLAIN_OVERHEAD_BYTES, Stamp, UDP_IP_HEADER_BYTES};

impl Session {
    pub fn send_plain(&mut self, step: &mut Step, contents: &[u8], each_bytes: usize) {
        let (now, first, offers_link) = (step.now, self.next_number, self.offers.own);
        for (place, content) in contents.chunks(each_bytes).enumerate() {
            self.seal(step.out, |body| {
                Body::encode_header(body, [false, place > 0, offers_link], Stamp::at(now));
                body.push(PLAIN);
                body.extend_from_slice(content);
            });
        }
        let datagrams = contents.len().div_ceil(each_bytes);
        let sealed_bytes = contents.len() + datagrams * PLAIN_OVERHEAD_BYTES;
        let line_bytes = sealed_bytes + datagrams * UDP_IP_HEADER_BYTES;
        step.shared.counters.payload_bytes_sent.add(contents.len());
        self.gauge.on_send(now, first, datagrams, line_bytes);
        step.shared.budget.lock().settle(now, line_bytes, 0, step.path.priority);
        step.out.exempt_from_ration(sealed_bytes);
    }

    /// Hands over the plain datagrams of the batch that has just been received.
    pub(super) fn deliver_plain(&self, step: &mut Step) {
        if !step.out.plain.is_empty() {
            step.out.delivered.push((self.keys.peer, bytes::Bytes::copy_from_slice(&step.out.plain)));
            step.out.plain.clear();
        }
    }
}
