//! Sends parcels, and keeps them for their top-ups.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewater_rules::PublicKey;

use super::{Label, Parcel, Run, TopUp, Topic};
use crate::{
    MS, Output,
    io::Io,
    loss::{Loss, Margin},
};

const KEEP: u64 = 700 * MS;
const MAX_KEPT_BYTES: usize = 32 << 20;
/// Whatever a peer asks for, the top-ups of a block come to no more than its data and this many symbols.
const SPARE_SYMBOLS: usize = 16;

/// Who gets a parcel, and how much it is worth to get it there without a top-up.
#[derive(Clone, Copy)]
pub(crate) struct Recipient {
    pub key: PublicKey,
    pub margin: Margin,
}

/// What one recipient may still ask of one block.
struct Credit {
    to: PublicKey,
    block: u8,
    symbols: usize,
    last_attempt: u8,
}

struct Kept {
    sent_at: u64,
    /// Without its runs.
    parcel: Parcel,
    credits: Vec<Credit>,
}

pub(crate) struct Outbox {
    room: usize,
    next_serial: u16,
    /// Oldest first.
    kept: VecDeque<Kept>,
    bytes: usize,
}

impl Outbox {
    /// A plain datagram has `room` for so many bytes.
    pub fn new(room: usize, first_serial: u16) -> Outbox {
        Outbox { room, next_serial: first_serial, kept: VecDeque::new(), bytes: 0 }
    }

    /// A parcel that nobody gets yet.
    pub fn wrap(&mut self, message: Bytes, topic: Topic, for_gateways: bool, is_spare: bool) -> Parcel {
        self.next_serial = self.next_serial.wrapping_add(1);
        let (message_bytes, symbol_bytes) = (message.len() as u32, Label::symbol_bytes_for(message.len(), self.room));
        let label = Label { serial: self.next_serial, topic, is_spare, message_bytes, symbol_bytes };
        Parcel { message, for_gateways, label, first: 0, runs: Vec::new() }
    }

    pub fn send(&mut self, io: &mut Io, loss: &Loss, parcel: Parcel, recipients: &[Recipient]) {
        let (mut runs, mut credits) = (Vec::new(), Vec::new());
        for &Recipient { key: to, margin } in recipients {
            for block in 0..parcel.label.blocks() as u8 {
                let needed = parcel.label.symbols_of(block).len();
                runs.push(Run { to, block, count: loss.enough_for(needed, margin) });
                credits.push(Credit { to, block, symbols: needed + SPARE_SYMBOLS, last_attempt: 0 });
            }
        }
        io.stats.bytes_sent += (parcel.message.len() * recipients.len()) as u64;
        io.outputs.push_back(Output::Parcel(Parcel { runs, ..parcel.clone() }));
        self.bytes += parcel.message.len();
        self.kept.push_back(Kept { sent_at: io.now, parcel, credits });
        self.expire(io.now);
    }

    pub fn top_up(&mut self, io: &mut Io, to: PublicKey, request: TopUp) {
        let TopUp { serial, block, first, count, attempt } = request;
        if let Some(kept) = self.kept.iter_mut().rfind(|kept| kept.parcel.label.serial == serial)
            && let Some(credit) = kept.credits.iter_mut().find(|credit| credit.to == to && credit.block == block)
            && attempt > credit.last_attempt
            && let count @ 1.. = credit.symbols.min(count.into())
        {
            credit.symbols -= count;
            credit.last_attempt = attempt;
            let runs = vec![Run { to, block, count }];
            io.outputs.push_back(Output::Parcel(Parcel { first, runs, ..kept.parcel.clone() }));
        }
    }

    pub fn expire(&mut self, now: u64) {
        while let Some(old) = self.kept.pop_front_if(|old| old.sent_at + KEEP <= now || self.bytes > MAX_KEPT_BYTES) {
            self.bytes -= old.parcel.message.len();
        }
    }
}
