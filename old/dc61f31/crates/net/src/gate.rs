//! Deals with datagrams from addresses that have proved nothing yet. No answer is larger than what caused it.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    net::SocketAddr,
};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use tidewater_shares::Source;

use crate::{
    MS, Micros, SECOND,
    handshake::{Cookie, Handshake, Keys},
    limits::Bucket,
    output::Output,
    route::Route,
    wire::{Kind, prefix},
};

/// With the rates below, this bounds the number of unconfirmed sessions.
const CONFIRM_WITHIN: Micros = 3 * SECOND;
/// A handshake costs about 0.3 ms.
const STRANGER_HELLOS_PER_S: u64 = 300;
/// Once those are used up, so many more are for addresses that have had none of them for a while.
const SPARE_HELLOS_PER_S: u64 = 50;
const SPARE_HELLO_INTERVAL: Micros = 2 * SECOND;
/// A forger can use those up too. As many again are for hellos with a cookie, for each of these intervals: the first serves a
/// crowd behind one address, and the second takes 3,000 true addresses to use up.
const PROVEN_HELLO_INTERVALS: [Micros; 2] = [100 * MS, 60 * SECOND];
/// As many again are for addresses that have not even asked for those. The last so many that have are remembered.
const REMEMBERED_ASKERS: usize = 100_000;
const PRIORITY_HELLOS_PER_S: u64 = 10;
/// Anybody can put the address of a peer with priority on a hello. Past this rate, such a hello needs a cookie.
const UNPROVEN_HELLOS_PER_S: u64 = 1;
const UNPROVEN_HELLOS_AT_ONCE: u64 = 2;
const RESETS_PER_S: u64 = 5000;

#[derive(Clone, Copy)]
pub struct Hello {
    pub route: Route,
    pub id: u32,
    /// Without its cookie.
    pub datagram: Handshake,
    /// It bears the address of a peer with priority, or has a cookie, and has been admitted for that.
    pub reserved: bool,
}

/// The handshakes of one address of a peer with priority. Only that peer can use up `proven`.
struct Reservation {
    unproven: Bucket,
    proven: Bucket,
}

fn spare_bucket() -> Bucket {
    Bucket::new(SPARE_HELLOS_PER_S, SPARE_HELLOS_PER_S / 5)
}

/// Addresses in order of age and as a set.
#[derive(Default)]
struct Recent {
    by_age: VecDeque<(Micros, Source)>,
    set: HashSet<Source>,
}

impl Recent {
    /// Says whether it is new.
    fn insert(&mut self, now: Micros, source: Source) -> bool {
        let is_new = self.set.insert(source);
        self.by_age.extend(is_new.then_some((now, source)));
        is_new
    }

    /// Forgets the oldest for as long as `is_due` holds for its time and the number of addresses.
    fn forget_while(&mut self, is_due: impl Fn(Micros, usize) -> bool) {
        while let Some((_, source)) = self.by_age.pop_front_if(|(at, _)| is_due(*at, self.set.len())) {
            self.set.remove(&source);
        }
    }
}

/// Handshakes for addresses that have had none of them for an interval.
struct Spare {
    bucket: Bucket,
    interval: Micros,
    /// The rate bounds them.
    served: Recent,
}

impl Spare {
    fn new(interval: Micros) -> Self {
        Self { bucket: spare_bucket(), interval, served: Recent::default() }
    }

    fn admit(&mut self, now: Micros, from: SocketAddr) -> bool {
        self.served.forget_while(|at, _| now >= at + self.interval);
        let source = Source::stranger(from.ip());
        !self.served.set.contains(&source) && self.bucket.admit(now, 1) && self.served.insert(now, source)
    }
}

/// Handshakes for addresses that ask for the first time. A flood's addresses lose this claim even while they are refused.
struct Newcomers {
    bucket: Bucket,
    known: Recent,
}

impl Newcomers {
    fn admit(&mut self, now: Micros, from: SocketAddr) -> bool {
        let is_new = self.known.insert(now, Source::stranger(from.ip()));
        self.known.forget_while(|_, count| count > REMEMBERED_ASKERS);
        is_new && self.bucket.admit(now, 1)
    }
}

/// Tells the sender of a hello what to put into it. These have no limit, or a forger could use that up instead.
pub fn send_cookie(hello: &Hello, cookie: &Cookie, out: &mut Output) {
    out.datagram(hello.route, |wire| wire.extend(prefix(Kind::Cookie, hello.id).iter().chain(cookie)));
}

struct Unconfirmed {
    hello: Hello,
    welcome: Handshake,
    keys: Keys,
}

pub struct Gate {
    unconfirmed: HashMap<u32, Unconfirmed>,
    by_age: VecDeque<(Micros, u32)>,
    strangers: Bucket,
    spare: Spare,
    proven: [Spare; 2],
    newcomers: Newcomers,
    reserved: HashMap<SocketAddr, Reservation>,
    resets: Bucket,
}

impl Gate {
    pub fn new() -> Self {
        Self {
            unconfirmed: HashMap::new(),
            by_age: VecDeque::new(),
            strangers: Bucket::new(STRANGER_HELLOS_PER_S, STRANGER_HELLOS_PER_S / 3),
            spare: Spare::new(SPARE_HELLO_INTERVAL),
            proven: PROVEN_HELLO_INTERVALS.map(Spare::new),
            newcomers: Newcomers { bucket: spare_bucket(), known: Recent::default() },
            reserved: HashMap::new(),
            resets: Bucket::new(RESETS_PER_S, RESETS_PER_S / 5),
        }
    }

    /// Moves a peer's reserved allowances from its old addresses to its new ones.
    pub fn reserve(&mut self, old: &[SocketAddr], new: &[SocketAddr]) {
        old.iter().for_each(|address| _ = self.reserved.remove(address));
        for address in new {
            let unproven = Bucket::new(UNPROVEN_HELLOS_PER_S, UNPROVEN_HELLOS_AT_ONCE);
            let proven = Bucket::new(PRIORITY_HELLOS_PER_S, PRIORITY_HELLOS_PER_S);
            self.reserved.insert(*address, Reservation { unproven, proven });
        }
    }

    pub fn is_reserved(&self, address: SocketAddr) -> bool {
        self.reserved.contains_key(&address)
    }

    /// Repeats the welcome to a copy of a hello, and says whether its id is taken.
    pub fn answer(&mut self, now: Micros, hello: &Hello, out: &mut Output) -> bool {
        while let Some((_, expired)) = self.by_age.pop_front_if(|(at, _)| now > *at + CONFIRM_WITHIN) {
            self.unconfirmed.remove(&expired);
        }
        let known = self.unconfirmed.get(&hello.id);
        if let Some(known) =
            known.filter(|known| (known.hello.route, known.hello.datagram) == (hello.route, hello.datagram))
        {
            out.datagram(hello.route, |wire| wire.extend_from_slice(&known.welcome));
        }
        known.is_some()
    }

    /// Whether a stranger's new hello is worth a key exchange now.
    pub fn admit_stranger(&mut self, now: Micros, from: SocketAddr) -> bool {
        self.strangers.admit(now, 1) || self.spare.admit(now, from)
    }

    /// Whether a stranger's hello may pass those of the others for its `cookie`.
    pub fn admit_proven(&mut self, now: Micros, hello: &Hello, cookie: &Cookie, expected: &Cookie) -> bool {
        verify_slices_are_equal(cookie, expected).is_ok()
            && !self.unconfirmed.contains_key(&hello.id)
            && (self.proven.iter_mut().any(|spare| spare.admit(now, hello.route.remote))
                || self.newcomers.admit(now, hello.route.remote))
    }

    /// Likewise for a hello from a reserved address. If it lacks the `expected` cookie and needs it, that is sent.
    pub fn admit_reserved(
        &mut self,
        now: Micros,
        hello: &Hello,
        cookie: &Cookie,
        expected: &Cookie,
        out: &mut Output,
    ) -> bool {
        if self.answer(now, hello, out) {
            return false;
        }
        let Some(reservation) = self.reserved.get_mut(&hello.route.remote) else { return false };
        if verify_slices_are_equal(cookie, expected).is_ok() {
            return reservation.proven.admit(now, 1);
        }
        let admitted = reservation.unproven.admit(now, 1);
        if !admitted {
            send_cookie(hello, expected, out);
        }
        admitted
    }

    pub fn welcome(&mut self, now: Micros, hello: &Hello, keys: Keys, welcome: Handshake, out: &mut Output) {
        self.unconfirmed.entry(hello.id).or_insert(Unconfirmed { hello: *hello, welcome, keys });
        self.by_age.push_back((now, hello.id));
        self.answer(now, hello, out);
    }

    /// Takes a sealed datagram that belongs to no session. If it proves that the initiator of a handshake has its keys
    /// and hears us at its address, returns both.
    pub fn on_sealed(
        &mut self,
        now: Micros,
        route: Route,
        id: u32,
        datagram: &[u8],
        out: &mut Output,
    ) -> Option<(Keys, Route)> {
        let Some(known) = self.unconfirmed.get(&id) else {
            let reset = prefix(Kind::Reset, id);
            if self.resets.admit(now, 1) {
                out.datagram(route, |wire| wire.extend_from_slice(&reset));
            }
            return None;
        };
        known.keys.cipher.open(Kind::Sealed, &mut datagram.to_vec())?;
        self.unconfirmed.remove(&id).map(|known| (known.keys, known.hello.route))
    }
}
