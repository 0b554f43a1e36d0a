//! The handshakes that this node has started with one peer, and the routes that they take.
//!
//! Hellos leave in rounds, which widen while the peer does not answer: first the likeliest route, then all its addresses,
//! and then those from a spare port too. The first true welcome ends them all.

use std::net::SocketAddr;

use snow::HandshakeState;
use tidewater_rules::PublicKey;

use crate::{
    MS, Micros, SECOND,
    handshake::{Cookie, Handshake, Identity, Keys, NO_COOKIE, replace_cookie},
    on_tick,
    output::Output,
    route::{Local, Route},
    session::persistence,
};

const ROUND_INTERVALS: [Micros; 8] = [20 * MS, 20 * MS, 30 * MS, 50 * MS, 80 * MS, 100 * MS, 200 * MS, 400 * MS];
/// The likeliest route has a start of 120 ms over the other addresses.
const ALL_ADDRESSES_FROM_ROUND: usize = 4;
/// A NAT can hold a stale entry for a flow, which each hello keeps alive. So after 2.5 s some rounds also open new flows.
const SPARE_FROM_ROUND: usize = 12;
const SPARE_EVERY_ROUNDS: usize = 4;
/// A spare port's flows can be stale too, so the next port is taken this often.
const SPARE_PERIOD: Micros = 5 * SECOND;
const DIAL_LIFETIME: Micros = 10 * SECOND;
/// Each welcome costs key exchanges, so a peer cannot make us try many, nor a stranger make us start over often.
const MAX_WELCOMES: u8 = 8;
const STRANGER_DIAL_INTERVAL: Micros = SECOND;

/// Why a handshake is called for.
#[derive(Clone, Copy)]
pub enum Need {
    /// No session is with the process at the peer's addresses.
    Missing,
    /// The session on this route needs new keys, or the peer has forgotten it.
    Worn(Route),
    /// The peer does not answer on this route. Most likely it is just slow, so other routes are tried first.
    Silent(Route),
}

impl Need {
    /// The routes for one round. The listening port comes before a spare one, so that it wins where both work.
    fn routes(self, now: Micros, round: usize, addresses: &[SocketAddr]) -> Vec<Route> {
        let mut listed = addresses.iter().map(|address| Route::from(*address));
        let (mut routes, is_wide) = match self {
            Need::Missing => (Vec::from_iter(listed.next()), round >= ALL_ADDRESSES_FROM_ROUND),
            Need::Worn(used) if used.is_spare() => (vec![used.remote.into(), used], round >= ALL_ADDRESSES_FROM_ROUND),
            Need::Worn(used) => (vec![used], round >= ALL_ADDRESSES_FROM_ROUND),
            Need::Silent(used) if round < SPARE_FROM_ROUND => {
                return listed.filter(|route| route.remote != used.remote || used.is_spare()).collect();
            }
            Need::Silent(used) => (Vec::from_iter(Some(used).filter(|used| !used.is_spare())), true),
        };
        let others = Vec::from_iter(listed.filter(|route| is_wide && !routes.contains(route)));
        routes.extend(others);
        if round >= SPARE_FROM_ROUND && round.is_multiple_of(SPARE_EVERY_ROUNDS) {
            let local = Local::Spare(1 + (now / SPARE_PERIOD) as u32);
            routes.extend(addresses.iter().map(|&remote| Route { remote, local }));
        }
        routes
    }
}

/// Who is dialled.
pub struct Callee<'a> {
    pub key: &'a PublicKey,
    pub addresses: &'a [SocketAddr],
    pub is_stranger: bool,
    /// See [`Keys::is_cold`].
    pub is_cold: bool,
}

struct Dial {
    id: u32,
    route: Route,
    state: HandshakeState,
    hello: Handshake,
    started_at: Micros,
    welcomes: u8,
}

impl Dial {
    fn send(&self, round: usize, out: &mut Output) {
        (0..persistence(round)).for_each(|_| out.datagram(self.route, |wire| wire.extend_from_slice(&self.hello)));
    }
}

#[derive(Default)]
pub struct Dialler {
    dials: Vec<Dial>,
    /// Since the peer last answered in a session. A peer that is full finishes the handshake, then resets.
    rounds: usize,
    /// When the next round is due if there are dials, and if there are none.
    resend_at: Micros,
    start_at: Micros,
    /// Set whenever `ids` changes.
    pub ids_changed: bool,
}

impl Dialler {
    pub fn ids(&self) -> impl Iterator<Item = u32> {
        self.dials.iter().map(|dial| dial.id)
    }

    pub fn due_at(&self) -> Micros {
        if self.dials.is_empty() { self.start_at } else { self.resend_at }
    }

    fn retain(&mut self, keep: impl Fn(&Dial) -> bool) {
        let before = self.dials.len();
        self.dials.retain(keep);
        self.ids_changed |= self.dials.len() != before;
    }

    pub fn stop(&mut self) {
        self.retain(|_| false);
    }

    /// Stops, and starts no round before `time`.
    pub fn pause_until(&mut self, time: Micros) {
        self.stop();
        self.start_at = time;
    }

    /// Begins again with the first round, at once.
    pub fn restart(&mut self) {
        self.pause_until(0);
        self.rounds = 0;
    }

    /// The peer has answered in a session.
    pub fn on_heard(&mut self) {
        if self.dials.is_empty() {
            self.rounds = 0;
        }
    }

    /// Sends a round of hellos.
    pub fn dial(&mut self, now: Micros, identity: &Identity, callee: Callee, need: Need, out: &mut Output) {
        self.retain(|dial| now <= dial.started_at + DIAL_LIFETIME);
        let interval = ROUND_INTERVALS[self.rounds.min(ROUND_INTERVALS.len() - 1)];
        for route in need.routes(now, self.rounds, callee.addresses) {
            if self.dials.iter().all(|dial| dial.route != route) {
                let id = identity.entropy.u64() as u32;
                let dial = |(state, hello)| Dial { id, route, state, hello, started_at: now, welcomes: 0 };
                self.dials.extend(identity.hello(id, callee.key, callee.is_cold).map(dial));
                self.start_at = now + if callee.is_stranger { STRANGER_DIAL_INTERVAL } else { interval };
                self.ids_changed = true;
            }
            self.dials.iter().filter(|dial| dial.route == route).for_each(|dial| dial.send(self.rounds, out));
        }
        self.resend_at = on_tick(now + interval);
        if self.dials.is_empty() {
            self.start_at = self.resend_at;
        }
        self.rounds += 1;
    }

    /// Puts a cookie into a hello. Only the first one hastens it, since cookies are not authenticated.
    pub fn on_cookie(&mut self, id: u32, cookie: Cookie, out: &mut Output) {
        if let Some(dial) = self.dials.iter_mut().find(|dial| dial.id == id && cookie != NO_COOKIE)
            && replace_cookie(&mut dial.hello, cookie) == NO_COOKIE
        {
            dial.send(self.rounds, out);
        }
    }

    /// The route and the keys, if the welcome is from `peer`. A dial that false welcomes have used up is made anew.
    pub fn on_welcome(
        &mut self,
        identity: &Identity,
        peer: &PublicKey,
        id: u32,
        welcome: &Handshake,
    ) -> Option<(Route, Keys)> {
        let dial = self.dials.iter_mut().find(|dial| dial.id == id)?;
        dial.welcomes += 1;
        let keys = identity.finish(&mut dial.state, welcome).filter(|keys| keys.peer == *peer);
        let (route, is_true) = (dial.route, keys.is_some());
        self.retain(|dial| !is_true && dial.welcomes < MAX_WELCOMES && !dial.state.is_handshake_finished());
        Some((route, keys?))
    }
}
