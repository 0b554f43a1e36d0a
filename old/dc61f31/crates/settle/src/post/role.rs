//! Who is on duty for settlement. The inbox takes a posting from the leaders of the last two slots, this one and the next.

use std::time::Duration;

use tidewater_ledger_client::turn_shift_slots;
use tidewater_rules::{SLOT_MS, Slot};

use crate::Tasks;

/// How many gateways upload ahead of their turns.
pub const EARLY_UPLOADERS: u64 = 3;
/// How often a gateway off duty looks at the time, which can jump.
const LONGEST_REST: Duration = Duration::from_millis(250);
/// The ledger keeps the epochs of at least so many slots below its log's end, with room to spare.
const LEDGER_KNOWS_SLOTS: u64 = 1_024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It has led the slot before this one. Its link has no room for uploads while it leads.
    Poster,
    /// It has been the poster. It finishes its pieces, and stands in for a successor that is missing.
    Former,
    /// It leads, or has declined to. It only posts what others have uploaded, if nobody else does.
    Signer,
    /// It leads in so many slots. It uploads a share of any backlog, and stands in after the former poster.
    Early(u64),
}

impl Role {
    /// How long it leaves a new checkpoint to others.
    pub fn patience(self) -> Duration {
        Duration::from_millis(match self {
            Role::Poster => 0,
            Role::Former | Role::Signer => 600,
            // The one that is about to lead comes last.
            Role::Early(slots) => 1_000 + 400 * (EARLY_UPLOADERS - slots),
        })
    }

    pub fn may_post(self) -> bool {
        !matches!(self, Role::Early(2..))
    }

    pub fn uploads(self) -> bool {
        self != Role::Signer
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Duty {
    pub role: Role,
    /// The slot whose lead gives it the role.
    pub slot: Slot,
}

impl Tasks<'_> {
    /// By ledger time.
    pub(super) fn duty(&self) -> Option<Duty> {
        let (genesis, ledger_ms, declined) =
            (self.shared.client.genesis(), self.ledger_ms(), *self.shared.declined.lock());
        let reached = self.log.checkpoint().position().slot;
        let (schedule, me) = (&self.shared.epochs.lock().schedule, self.shared.config.key.public());
        // Replicas of 0.4.0 know no shifted turns, so the plain ones are kept for as long as they work.
        let shift_slots = turn_shift_slots(genesis, ledger_ms, reached);
        let is_known = shift_slots < LEDGER_KNOWS_SLOTS && schedule.epoch(genesis.slot_at(ledger_ms)).is_ok();
        let now_ms = if is_known { ledger_ms } else { ledger_ms + shift_slots * SLOT_MS };
        let now = genesis.slot_at(now_ms);
        let early = (1..=EARLY_UPLOADERS).map(|slots| (Role::Early(slots), now + slots));
        let roles = match now_ms < genesis.time_ms {
            // No slot comes due before the genesis time, so until then the checkpoint's counts.
            true => vec![(Role::Poster, reached)],
            false => {
                let past =
                    [(Role::Poster, now.saturating_sub(1)), (Role::Signer, now), (Role::Former, now.saturating_sub(2))];
                past.into_iter().chain(early).collect()
            }
        };
        let leads = |slot| schedule.duty(slot).and_then(|duty| schedule.key(duty.leader)) == Ok(me);
        let (role, slot) = roles.into_iter().find(|(_, slot)| leads(*slot))?;
        Some(Duty { role: if declined == Some(slot) { Role::Signer } else { role }, slot })
    }

    pub(super) fn time_to_next_duty(&self) -> Duration {
        let into_slot_ms = self.ledger_ms().saturating_sub(self.shared.client.genesis().time_ms) % SLOT_MS;
        LONGEST_REST.min(Duration::from_millis(SLOT_MS - into_slot_ms))
    }
}
