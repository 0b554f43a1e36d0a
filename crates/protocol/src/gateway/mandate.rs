//! Raises an operator's order for a sign-off, if a whole quorum turns out to have lost its records.
//!
//! Any published slot may then have been used, so the sign-off has to reach the end of the schedule. A partition can hide that
//! from the operators. A gateway that has armed a slot above their order raises nothing, since that slot may run at any time.

use tidewater_rules::{Board, Errand, GatewayId, Slot};

use super::{Gateway, Standing, roster::ALIVE_FOR};
use crate::{
    Moment, Output,
    node::{BEHIND, Base},
};

#[derive(Default)]
pub(super) struct Mandate {
    /// It has read a board with no order of its operator's. One that starts after the order may have lost a later slot's record.
    has_read_before: bool,
    /// The slot that its operator named.
    ordered: Option<Slot>,
    /// The higher slot that seems to be needed, and since when.
    needed: Option<(Slot, Moment)>,
}

impl Mandate {
    fn follow(&mut self, board: &Board, me: GatewayId) {
        let shown = board.orders.iter().find(|(id, _)| *id == me).map(|(_, slot)| *slot);
        // A sign-off takes the orders off the board, but they have done their work only once the chain has gone on.
        let stands = |slot: &Slot| shown.is_some() || (!board.sign_offs.is_empty() && board.accepted.slot <= *slot);
        self.ordered = self.ordered.filter(stands).or(shown);
        self.has_read_before |= self.ordered.is_none();
    }

    /// `used` is the highest slot that the gateway has armed, or knows to have run.
    fn may_raise(&self, used: Slot) -> bool {
        self.has_read_before && self.ordered >= Some(used)
    }
}

impl Gateway {
    pub(super) fn raise_order(&mut self, base: &mut Base) {
        let (board, Some(me)) = (base.ctx.board.clone(), base.ctx.me) else { return };
        let votes = match &self.standing {
            Standing::Voting(voter) => Some(voter.votes()),
            Standing::Rejoining { votes, .. } => votes.as_ref(),
        };
        self.mandate.follow(&board, me);
        let used = votes.and_then(|votes| votes.armed.last().copied()).unwrap_or_default().max(base.chain.running());
        let still_waits = board.ordered_below() > Slot(0) && base.ctx.since(base.chain.progress_at) > BEHIND;
        let is_new = |slot: &Slot| {
            *slot >= board.ordered_below() && board.orders.iter().all(|(id, given)| *id != me || given < slot)
        };
        let needed = (still_waits && self.mandate.may_raise(used)).then(|| self.forgotten_by_a_quorum(base));
        let needed = needed.flatten().filter(is_new);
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

    /// Whether gateway 0 may raise its order after these readings, if it has armed that slot last.
    fn may_raise(boards: &[Board], armed: u64) -> bool {
        let mut mandate = Mandate::default();
        boards.iter().for_each(|board| mandate.follow(board, 0));
        mandate.may_raise(Slot(armed))
    }

    #[test]
    fn a_gateway_that_has_armed_a_slot_above_its_operators_order_raises_nothing() {
        let raised = Board { orders: vec![(0, Slot(9))], ..ordered_by(0) };
        let boards = [Board::default(), ordered_by(0), raised, signed_off(3)];
        assert!(may_raise(&boards, 4) && !may_raise(&boards, 5));
    }

    #[test]
    fn only_a_standing_order_that_the_gateway_saw_its_own_operator_give_is_raised() {
        let empty = Board::default;
        assert!(!may_raise(&[empty(), ordered_by(1), signed_off(3)], 0));
        assert!(!may_raise(&[ordered_by(0)], 0));
        assert!(!may_raise(&[empty(), ordered_by(0), empty(), signed_off(3)], 0));
        assert!(!may_raise(&[empty(), ordered_by(0), signed_off(7)], 0));
    }
}
