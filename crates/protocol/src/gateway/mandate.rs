//! Raises an operator's order for a sign-off, if that turns out too low to end the wait for which it was given.
//!
//! Operators name the slot that their gateways know of at that moment, and a partition can hide how far the damage goes. So an
//! order stands for every slot below the first that its gateway arms afterwards. No slot that a quorum arms after the orders is
//! then signed off without new ones, since any two quorums share an honest gateway.

use tidewater_rules::{Board, Errand, GatewayId, Slot};

use super::{Gateway, Standing, roster::ALIVE_FOR};
use crate::{
    Moment, Output,
    node::{BEHIND, Base},
};

#[derive(Default)]
pub(super) struct Mandate {
    /// The last slot that it had armed when the board last had no order of its operator's. A gateway that starts after the
    /// order cannot tell what it has armed since, and raises nothing.
    armed_before: Option<Slot>,
    /// The order as the board last showed it, and the first slot that it has armed since.
    ordered: Option<Slot>,
    armed_after: Option<Slot>,
    /// The higher slot that seems to be needed, and since when.
    needed: Option<(Slot, Moment)>,
}

impl Mandate {
    fn follow(&mut self, board: &Board, me: GatewayId, armed: &[Slot]) {
        let shown = board.orders.iter().find(|(id, _)| *id == me).map(|(_, slot)| *slot);
        // A sign-off takes the orders off the board, but they have done their work only once the chain has gone on.
        let is_unfinished = |slot: &Slot| !board.sign_offs.is_empty() && board.accepted.slot <= *slot;
        self.ordered = shown.or(self.ordered.filter(is_unfinished));
        if self.ordered.is_none() {
            *self = Mandate { armed_before: Some(armed.last().copied().unwrap_or_default()), ..Mandate::default() };
        }
        let is_later = |slot: &Slot| self.armed_before.is_some_and(|before| *slot > before);
        self.armed_after = self.armed_after.or(armed.iter().copied().find(is_later));
    }

    fn may_raise_to(&self, slot: Slot) -> bool {
        self.armed_before.is_some()
            && self.ordered.is_some_and(|ordered| ordered <= slot)
            && self.armed_after.is_none_or(|armed| slot < armed)
    }
}

impl Gateway {
    pub(super) fn raise_order(&mut self, base: &mut Base) {
        let (board, Some(me)) = (base.ctx.board.clone(), base.ctx.me) else { return };
        let votes = match &self.standing {
            Standing::Voting(voter) => Some(voter.votes()),
            Standing::Rejoining { votes, .. } => votes.as_ref(),
        };
        self.mandate.follow(&board, me, votes.map_or(&[], |votes| &votes.armed));
        let still_waits = board.ordered_below() > Slot(0) && base.ctx.since(base.chain.progress_at) > BEHIND;
        let is_new = |slot: &Slot| *slot >= board.ordered_below() && !board.orders.contains(&(me, *slot));
        let needed = still_waits.then(|| self.slot_to_sign_off(base)).flatten();
        let needed = needed.filter(|slot| is_new(slot) && self.mandate.may_raise_to(*slot));
        self.mandate.needed.take_if(|(slot, _)| Some(*slot) != needed);
        let Some(slot) = needed else { return };
        // Within this time it hears every gateway that is up, so a peer that is just coming back causes no further sign-off.
        if base.ctx.since(self.mandate.needed.get_or_insert((slot, base.ctx.now)).1) >= ALIVE_FOR {
            base.ctx.outputs().push(Output::Errand(Errand::Order { slot, round: board.round }));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_rules::{FragmentId, Hash, Position, SignOff};

    use super::*;

    fn ordered_by(id: GatewayId) -> Board {
        Board { orders: vec![(id, Slot(4))], ordered: Some(Slot(4)), ..Board::default() }
    }

    fn signed_off(accepted: u64) -> Board {
        let accepted = Position { slot: Slot(accepted), sequence: 0 };
        let sign_off = SignOff { below: accepted.slot + 2, floor: FragmentId { position: accepted, hash: Hash::ZERO } };
        Board { sign_offs: vec![sign_off], accepted, ..Board::default() }
    }

    /// The highest slot up to 20 to which gateway 0 may raise its order after these readings, each with the slots that it has armed.
    fn reach(readings: &[(Board, &[u64])]) -> Option<u64> {
        let mut mandate = Mandate::default();
        for (board, armed) in readings {
            mandate.follow(board, 0, &Vec::from_iter(armed.iter().copied().map(Slot)));
        }
        (0..=20).rfind(|slot| mandate.may_raise_to(Slot(*slot)))
    }

    #[test]
    fn an_order_reaches_no_slot_that_its_gateway_arms_afterwards() {
        let before = || (Board::default(), &[3, 6][..]);
        assert_eq!(reach(&[before(), (ordered_by(0), &[3, 6]), (signed_off(3), &[3, 6])]), Some(20));
        assert_eq!(reach(&[before(), (ordered_by(0), &[3, 6, 9]), (signed_off(3), &[12])]), Some(8));
    }

    #[test]
    fn only_a_standing_order_that_the_gateway_saw_its_own_operator_give_is_raised() {
        let reach_after =
            |boards: &[Board]| reach(&Vec::from_iter(boards.iter().map(|board| (board.clone(), &[][..]))));
        let empty = Board::default;
        assert_eq!(reach_after(&[empty(), ordered_by(1), signed_off(3)]), None);
        assert_eq!(reach_after(&[ordered_by(0)]), None);
        assert_eq!(reach_after(&[empty(), ordered_by(0), empty(), signed_off(3)]), None);
        assert_eq!(reach_after(&[empty(), ordered_by(0), signed_off(7)]), None);
    }
}
