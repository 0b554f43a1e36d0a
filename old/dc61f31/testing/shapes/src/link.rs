//! The one repair mechanism of all shapes: a reliable byte stream under an ideal sliding-window code.
//!
//! Every datagram counts as `symbol` coded bytes over all that is unacknowledged up to `end`. A prefix is decoded
//! once as many useful bytes have arrived as it is long. Receipts and answers are cumulative *notes*, which each
//! datagram repeats. Repair has four steps: redundancy in each send, top-ups, reported deficits and a timeout.

use crate::net::{DATAGRAM, HEADER, Header, Loss};
use crate::plan::Run;
use crate::util::{MS, NEVER, ms};
use std::{collections::BTreeMap, rc::Rc};

const RECEIPT: u32 = 100;
/// A fragment's header, seven receipts and a Merkle path.
const ANSWER: u32 = 800;
const LONGEST_TRIP: u64 = 30 * MS;

/// For each number of datagrams that must arrive, how many to send.
pub struct Redundancy(Vec<u32>);

impl Redundancy {
    const MOST: usize = 128;

    pub fn new(loss: Loss, miss: f64) -> Rc<Redundancy> {
        // The chance that so many have arrived, by whether the last was lost.
        let mut chance = vec![[0.0; 2]; Self::MOST + 1];
        chance[0] = [1.0 - loss.mean, loss.mean];
        let (mut table, mut sent) = (vec![0], 0);
        while table.len() <= Self::MOST {
            for got in (0..Self::MOST).rev() {
                let [good, bad] = chance[got];
                let lost = good * loss.after[0] + bad * loss.after[1];
                chance[got + 1][0] = good + bad - lost;
                chance[got] = [0.0, lost];
            }
            sent += 1;
            if chance[..table.len()].iter().flatten().sum::<f64>() <= miss * 1.0001 {
                table.push(sent);
            }
        }
        Rc::new(Redundancy(table))
    }

    fn datagrams(&self, needed: u32) -> u32 {
        self.0.get(needed as usize).copied().unwrap_or((needed * self.0[Self::MOST]).div_ceil(Self::MOST as u32))
    }
}

/// Both directions between this node and one peer, in one slot.
#[derive(Default)]
pub struct Link {
    /// The length of the outgoing stream.
    pub written: u32,
    /// The next send does not wait for a tick.
    pub urgent: bool,
    /// The stream's length at each of the last sends, newest first.
    sent: [u32; 3],
    sent_at: u64,
    seq: u32,
    topups: u32,
    receipt: u32,
    answer: u32,
    /// The first sends with the present receipt, the present answer, and the last repair.
    receipt_seq: u32,
    answer_seq: u32,
    repair_seq: u32,
    /// The newest header from the peer.
    heard: Header,
    /// The decoded length of the incoming stream.
    pub decoded: u32,
    /// Coded bytes that are not decoded yet, by the end of what they cover.
    coded: BTreeMap<u32, u32>,
    deficit: u32,
    ack_owed_since: Option<u64>,
}

impl Link {
    pub fn set_receipt(&mut self, receipt: u32) {
        (self.receipt, self.receipt_seq) = (receipt, self.seq + 1);
    }

    pub fn set_answer(&mut self, answer: u32) {
        if answer > self.answer {
            (self.answer, self.answer_seq, self.urgent) = (answer, self.seq + 1, true);
        }
    }

    /// Bytes that the peer lacks, unless their repair is already on its way.
    fn owed(&self) -> u32 {
        if self.heard.ack_seq >= self.repair_seq { self.heard.deficit } else { 0 }
    }

    fn has_news(&self) -> bool {
        self.written > self.sent[0] || self.receipt_seq.max(self.answer_seq) > self.seq || self.owed() > 0
    }

    fn repeat_at(&self, run: &Run, period: u64) -> u64 {
        if self.heard.ack >= self.sent[0] && self.heard.ack_seq >= self.receipt_seq.max(self.answer_seq) {
            return NEVER;
        }
        self.sent_at + if self.topups > 0 { period } else { LONGEST_TRIP + ms(run.ack_ms) }
    }

    /// From when on this link wants to send.
    pub fn due(&self, run: &Run, period: u64) -> u64 {
        let ack_at =
            self.ack_owed_since.map_or(NEVER, |since| since + if self.deficit > 0 { MS } else { ms(run.ack_ms) });
        if self.has_news() { 0 } else { ack_at.min(self.repeat_at(run, period)) }
    }

    /// Makes a send: its header, the length of its datagrams, and their number.
    pub fn send(&mut self, run: &Run, redundancy: &Redundancy, period: u64, now: u64) -> (Header, u32, u32) {
        let news = self.has_news();
        let wants_ack = news || now >= self.repeat_at(run, period);
        let (mut notes, mut symbol, mut count) = (0, 0, 1);
        self.seq += 1;
        if wants_ack {
            let unacked = |seq: u32, bytes: u32| if seq > self.heard.ack_seq { bytes } else { 0 };
            notes = unacked(self.receipt_seq, RECEIPT);
            let mut bytes = self.written - self.sent[0] + self.owed();
            // Beside a stream, an answer is too large to repeat in each datagram, and is paid for as coded bytes.
            *(if self.written > 0 { &mut bytes } else { &mut notes }) += unacked(self.answer_seq, ANSWER);
            let room = DATAGRAM - HEADER - notes;
            let needed = bytes.div_ceil(room).max(1);
            // Under loss, spare room carries the last sends' unacknowledged bytes again.
            let again = if run.loss > 0.0 || !news { self.sent[0] - self.sent[2].max(self.heard.ack) } else { 0 };
            symbol = (bytes + again).div_ceil(needed).min(room);
            count = redundancy.datagrams(needed);
            if self.owed() > 0 {
                self.repair_seq = self.seq;
            }
            self.topups = if news && run.loss > 0.0 { run.topups } else { self.topups.saturating_sub(1) };
            (self.sent, self.sent_at) = ([self.written, self.sent[0], self.sent[1]], now);
        }
        (self.urgent, self.ack_owed_since) = (false, None);
        let Link { seq, written: end, decoded: ack, deficit, receipt, answer, .. } = *self;
        let (ack_seq, wants_ack) = (self.heard.seq, wants_ack.into());
        let header =
            Header { seq, end, symbol, wants_ack, ack_seq, ack, deficit, receipt, answer, ..Header::default() };
        (header, HEADER + notes + symbol, count)
    }

    /// Takes `count` datagrams of one send, and returns how many more bytes are decoded.
    pub fn receive(&mut self, header: &Header, count: u32, now: u64) -> u32 {
        if header.seq > self.heard.seq {
            self.heard = *header;
        }
        if header.wants_ack != 0 {
            self.ack_owed_since.get_or_insert(now);
        }
        let before = self.decoded;
        if header.end > before {
            *self.coded.entry(header.end).or_default() += header.symbol * count;
            let mut rank = before;
            for (&end, &bytes) in &self.coded {
                rank = end.min(rank + bytes);
                self.deficit = end - rank;
                if rank == end {
                    self.decoded = end;
                }
            }
            self.coded.retain(|&end, _| end > self.decoded);
        }
        self.decoded - before
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    fn lossy() -> Run {
        Run::parse_from(["test", "--shape", "direct", "--loss", "0.2"])
    }

    #[test]
    fn redundancy_is_the_least_that_meets_the_accepted_chance_of_a_miss() {
        // Two datagrams are both lost with a chance of 4%, and three with 0.8%.
        assert_eq!(Redundancy::new(Loss::of(&lossy()), 0.01).datagrams(1), 3);
        assert_eq!(Redundancy::new(Loss::of(&lossy()), 0.05).datagrams(1), 2);
        assert_eq!(Redundancy::new(Loss { mean: 0.0, after: [0.0; 2] }, 0.01).datagrams(500), 500);
    }

    #[test]
    fn a_later_send_mends_a_lost_one_without_a_round_trip() {
        let (run, mut sender, mut receiver) = (lossy(), Link::default(), Link::default());
        let redundancy = Redundancy::new(Loss::of(&run), run.miss);
        let mut send = |bytes| {
            sender.written += bytes;
            sender.send(&run, &redundancy, MS, 0)
        };
        let (_lost, (header, _, count)) = (send(2_000), send(2_000));
        assert_eq!(receiver.receive(&header, 2, 0), 0);
        assert_eq!(receiver.receive(&header, count - 2, 0), 4_000);
    }
}
