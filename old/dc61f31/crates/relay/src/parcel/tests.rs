//! One sender and one receiver, and a link between them that loses datagrams.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};

use super::*;
use crate::{MS, Output, io::Io};

const SENDER: PublicKey = PublicKey([1; 32]);
const RECEIVER: PublicKey = PublicKey([2; 32]);

struct Link {
    io: Io,
    outbox: Outbox,
    inbox: Inbox,
    rng: Xoshiro256PlusPlus,
    /// The chance of a loss after an arrival, and after a loss.
    loss: [f64; 2],
    is_losing: bool,
    sent_bytes: usize,
    delivered: Vec<Bytes>,
}

impl Link {
    fn new(room: usize, loss: [f64; 2]) -> Link {
        let (io, rng) = (Io::new(SENDER, 1, 0), SeedableRng::seed_from_u64(1));
        let (outbox, inbox) = (Outbox::new(room, u16::MAX - 2), Inbox::new());
        Link { io, outbox, inbox, rng, loss, is_losing: false, sent_bytes: 0, delivered: Vec::new() }
    }

    fn send(&mut self, bytes: usize) -> Bytes {
        let mut message = vec![0; bytes];
        self.rng.fill(&mut message[..]);
        let parcel = self.outbox.wrap(message.clone().into(), [0; 4], false, false);
        let recipient = Recipient { key: RECEIVER, margin: self.inbox.loss.thrifty_margin() };
        self.outbox.send(&mut self.io, &self.inbox.loss, parcel, &[recipient]);
        message.into()
    }

    fn carry(&mut self, Datagrams { to, contents, each_bytes }: Datagrams) {
        self.sent_bytes += contents.len();
        for mut datagram in contents.chunks(each_bytes) {
            self.is_losing = self.rng.random_bool(self.loss[usize::from(self.is_losing)]);
            while let Some(record) = Record::take(&mut datagram).filter(|_| !self.is_losing) {
                match record {
                    (Record::Symbol { label, block, index }, symbol) if to == RECEIVER => {
                        self.delivered.extend(self.inbox.add(self.io.now, SENDER, label, block, index, symbol));
                    }
                    (Record::TopUp(request), _) => self.outbox.top_up(&mut self.io, RECEIVER, request),
                    _ => {}
                }
            }
        }
    }

    /// Carries datagrams until nothing more is due.
    fn settle(&mut self) {
        loop {
            match (self.io.outputs.pop_front(), self.inbox.deadline()) {
                (Some(Output::Parcel(parcel)), _) => parcel.code().into_iter().for_each(|run| self.carry(run)),
                (Some(Output::Plain(requests)), _) => self.carry(requests),
                (_, Some(due)) => {
                    self.io.now = due;
                    self.inbox.ask_for_top_ups(&mut self.io, |_| false);
                }
                (_, None) => break,
            }
        }
        self.io.now += 25 * MS;
        self.inbox.expire(self.io.now);
    }
}

#[test]
fn parcels_of_every_size_arrive_whole_in_datagrams_of_every_size() {
    for room in [482, 1_170, 15_970, 59_970] {
        let mut link = Link::new(room, [0.1, 0.1]);
        for bytes in [1_500, 1_152, 1_153, 73_728, 73_729, 300_000, MAX_PARCEL_BYTES] {
            let message = link.send(bytes);
            link.settle();
            assert!(std::mem::take(&mut link.delivered) == [message], "{bytes} bytes in datagrams of {room}");
        }
    }
}

/// A fifth is lost, so nothing could do with less than 1.25.
#[test]
fn top_ups_keep_the_bytes_near_what_the_loss_demands() {
    for (loss, most) in [([0.0, 0.0], 1.03), ([0.2, 0.2], 1.41), ([0.0625, 0.75], 1.48)] {
        let mut link = Link::new(1_170, loss);
        for _ in 0..500 {
            link.send(55_000);
            link.settle();
        }
        let ratio = link.sent_bytes as f64 / (500.0 * 55_000.0);
        assert!(link.delivered.len() >= 497 && ratio <= most, "{} arrived for {ratio}", link.delivered.len());
    }
}

#[test]
fn a_greedy_peer_gets_a_bounded_top_up_and_a_stranger_none() {
    let mut link = Link::new(1_170, [0.0, 0.0]);
    link.send(55_000);
    link.io.outputs.clear();
    let mut symbols_for = |peer, attempt, count| {
        let request = TopUp { serial: u16::MAX - 1, block: 0, first: 250, count, attempt };
        link.outbox.top_up(&mut link.io, peer, request);
        let Some(Output::Parcel(parcel)) = link.io.outputs.pop_front() else { return 0 };
        parcel.code().iter().map(|run| run.contents.len() / run.each_bytes).sum()
    };
    assert_eq!([symbols_for(SENDER, 1, 10), symbols_for(RECEIVER, 1, 10), symbols_for(RECEIVER, 1, 10)], [0, 10, 0]);
    assert_eq!((2..=255).map(|attempt| symbols_for(RECEIVER, attempt, 255)).sum::<usize>(), 48 + 16 - 10);
}

#[test]
fn a_sender_of_unfinished_parcels_displaces_only_its_own() {
    let mut inbox = Inbox::new();
    let label =
        |serial, message_bytes| Label { serial, topic: [0; 4], is_spare: false, message_bytes, symbol_bytes: 256 };
    let mut add = |from, label, index| inbox.add(0, from, label, 0, index, &[7; 256]);
    for sender in [SENDER, RECEIVER] {
        assert_eq!(add(sender, label(0, 512), 0), None);
    }
    (1..100).for_each(|serial| drop(add(SENDER, label(serial, 1 << 20), 0)));
    assert_eq!([SENDER, RECEIVER].map(|sender| add(sender, label(0, 512), 1).is_some()), [false, true]);
}

/// Takes one symbol of a parcel that claims to be so long, and gives how many datagrams then ask for the rest.
fn requests_for_lone_symbol(link: &mut Link, serial: u16, message_bytes: usize, index: u8) -> usize {
    let label =
        Label { serial, topic: [0; 4], is_spare: false, message_bytes: message_bytes as u32, symbol_bytes: 256 };
    link.inbox.add(link.io.now, SENDER, label, 0, index, &[7; 256]);
    while let Some(due) = link.inbox.deadline() {
        link.io.now = due;
        link.inbox.ask_for_top_ups(&mut link.io, |_| false);
    }
    let datagrams = |output| match output {
        Output::Plain(Datagrams { contents, each_bytes, .. }) if each_bytes <= 300 => contents.len() / each_bytes,
        other => panic!("{other:?} is no request that fits the smallest datagram"),
    };
    link.io.outputs.drain(..).map(datagrams).sum()
}

#[test]
fn a_label_that_claims_many_blocks_draws_no_more_requests_than_one() {
    let requests = |bytes| requests_for_lone_symbol(&mut Link::new(1_170, [0.0, 0.0]), 0, bytes, 0);
    assert!(requests(512) > 0);
    assert_eq!(requests(MAX_PARCEL_BYTES), requests(512));
}

#[test]
fn a_few_symbols_with_high_indices_hardly_move_the_parity() {
    let mut link = Link::new(1_170, [0.0, 0.0]);
    for _ in 0..200 {
        link.send(55_000);
        link.settle();
    }
    (0..20).for_each(|serial| _ = requests_for_lone_symbol(&mut link, serial, 16_000, u8::MAX));
    let symbols = link.inbox.loss.enough_for(48, link.inbox.loss.thrifty_margin());
    assert!(symbols <= 52, "{symbols}");
}

#[test]
fn a_parcel_and_its_top_ups_each_say_how_much_they_send() {
    let mut link = Link::new(1_170, [0.2, 0.2]);
    (0..20).for_each(|_| _ = link.send(100_000));
    let mut sizes = Vec::new();
    while let Some(output) = link.io.outputs.pop_front() {
        if let Output::Plain(requests) = output {
            link.carry(requests);
        } else if let Output::Parcel(parcel) = output {
            let before = link.sent_bytes;
            parcel.code().into_iter().for_each(|run| link.carry(run));
            let sent_bytes = link.sent_bytes - before;
            assert!((sent_bytes * 9 / 10..=sent_bytes).contains(&parcel.coded_bytes()));
            sizes.push(parcel.coded_bytes());
            link.io.now = link.inbox.deadline().unwrap_or(link.io.now);
            link.inbox.ask_for_top_ups(&mut link.io, |_| false);
        }
    }
    assert!(sizes[0] >= 100_000 && sizes.iter().any(|bytes| *bytes < 50_000), "{sizes:?}");
}
