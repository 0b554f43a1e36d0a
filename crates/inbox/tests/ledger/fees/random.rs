//! Seeded runs in which a coalition lies, while honest gateways crash, see their slots rewound and replace their keys, and
//! the ledger restarts. Each is run twice, with and without the coalition's traffic to itself. `SEEDS=N` runs more.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tidewater_rules::Offence;

use super::*;

const GATEWAYS: GatewayId = 12;
/// The most that a gateway leaves unsigned in a slot before its leader stops serving it.
const MARGIN: u64 = 2 * MIB;
/// The gateway whose key is replaced, by that of the id [`GATEWAYS`].
const MOVER: GatewayId = GATEWAYS - 1;

struct Run {
    world: World,
    random: StdRng,
    /// The ids below this lie.
    liars: GatewayId,
    /// Whether they send traffic to themselves. The same numbers are drawn either way.
    floods: bool,
    price: u64,
    /// By stake: what the bytes that it has brought, and those left unsigned in its slots, cost at most.
    bounds: BTreeMap<GatewayId, u64>,
    /// What the liars' own traffic costs at least, but for allowances.
    flood_cost: u64,
    /// Every total that was ever signed.
    signed: Vec<Total>,
}

impl Run {
    fn may_owe(&mut self, id: GatewayId, bytes: u64) {
        *self.bounds.entry(id.min(MOVER)).or_default() += Fees::cost(bytes, self.price);
    }

    fn slot(&mut self) {
        let (slot, liars, random) = (self.world.now + 1, self.liars, &mut self.random);
        let members = Vec::from_iter(self.world.schedule().epoch(slot).unwrap().members.iter().map(|member| member.id));
        let (leader, scale) = (self.world.leader(slot), [MIB / 16, MIB, 4 * MIB][random.random_range(0..3)]);
        let is_barred = |id: &GatewayId| self.world.entry(*id).unwrap().standing == Standing::Slashed;
        // What each has brought, and signed for. An honest one may crash before its last total, and a liar keeps it back.
        let mut shares = Vec::new();
        for id in members {
            let (bytes, lapses, kept_back) =
                (random.random_range(1..scale), random.random_ratio(1, 5), random.random());
            let brought = if id >= liars { bytes } else { u64::from(self.floods && !is_barred(&id)) * 2 * bytes };
            let may_keep_back = if id < liars && leader < liars { brought } else { MARGIN.min(brought) };
            shares.push((id, brought, brought - u64::from(lapses || kept_back && id < liars) * may_keep_back));
        }
        let (is_lost, has_rival, is_reported) =
            (random.random_ratio(1, 12), random.random_ratio(1, 3), random.random_ratio(1, 12));
        let has_rival = has_rival && leader < liars;
        let lost = self.world.fragment(slot, &self.world.head(), &[self.world.transaction(1, 1)]);
        let signed = |covers| shares.iter().map(move |&(gateway, _, bytes)| Total { gateway, slot, covers, bytes });
        // After a sign-off or a rewind, they have signed for a fragment that never settles.
        if is_lost || has_rival {
            self.signed.extend(signed(Covers::Fragment(lost.id().hash)));
        }
        if is_lost || is_barred(&leader) {
            return self.world.idle(1);
        }

        // The branch that wins has only junk, and as much of it as a leader could hope to charge others for.
        let saved: u64 = shares.iter().map(|(_, brought, _)| brought).sum();
        let bytes = if has_rival { u64::from(self.floods) * saved + 1 } else { saved };
        let total = self.world.bill(bytes);
        if has_rival {
            self.flood_cost += 2 * FEES.pay(bytes);
            if is_reported {
                let winner = self.world.log[self.world.log.len() - 1].clone();
                self.world.report(&Offence::ConflictingHeaders(*winner.header(), *lost.header()), leader).unwrap();
            }
        } else {
            for (total, &(id, brought, signed)) in signed(total.covers).zip(&shares) {
                self.may_owe(id, brought);
                self.may_owe(leader, brought - signed);
                self.flood_cost += if id < liars { 2 * FEES.pay(signed) } else { 0 };
                assert_eq!(self.world.hand_in(total).is_ok(), signed > 0);
                self.signed.push(total);
            }
        }
        self.price = FEES.next_price(self.price, bytes, 0);
    }

    fn mischief(&mut self) {
        let (liar, place) = (self.random.random_range(0..self.liars), self.random.random_range(0..u32::MAX) as usize);
        match self.random.random_range(0..20) {
            0 => self.world.restart(),
            // It hides its balance from the bills that are open, or pays in again.
            1 | 2 => {
                let amount = self.world.state.balance(&public(liar));
                _ = self.world.order(liar, Action::Transfer { to: public(REPORTER), amount });
            }
            3 => self.world.fund(liar, FUNDS),
            _ => {
                for total in self.signed.clone().into_iter().skip(place % self.signed.len().max(1)).take(12) {
                    assert_eq!(self.world.hand_in(total), Err(Rejection::NothingNew));
                }
            }
        }
    }

    /// All that the liars have, less what they owe.
    fn wealth(&self) -> i128 {
        let state = &self.world.state;
        let own = |id| i128::from(state.balance(&public(id))) - i128::from(self.world.tab(id).debt);
        (0..self.liars).map(own).sum::<i128>() + i128::from(state.balance(&public(REPORTER)))
    }
}

fn run(seed: u64, floods: bool) -> Run {
    let (mut world, mut random) = (World::new(GATEWAYS).with_money(money(FEES)), StdRng::seed_from_u64(seed));
    world.order(MOVER, Action::NameOwner(Some(public(crate::owners::OWNER)))).unwrap();
    world.run(52);
    (0..GATEWAYS).filter(|_| random.random_ratio(2, 3)).for_each(|id| world.fund(id, FUNDS));
    let (liars, bounds, signed) = (random.random_range(1..=8), BTreeMap::new(), Vec::new());
    let mut run = Run { world, random, liars, floods, price: FEES.least_price, bounds, flood_cost: 0, signed };
    for step in 0..120 {
        if step == 40 {
            run.world.replace(MOVER, GATEWAYS);
        }
        run.slot();
        run.mischief();
    }
    run.world.close_bills();
    for id in (liars..MOVER).chain([GATEWAYS]) {
        let Tab { paid, debt, .. } = run.world.tab(id);
        assert!(
            paid + debt <= run.bounds[&id.min(MOVER)],
            "seed {seed}: gateway {id} pays for more than it has brought"
        );
        assert_eq!(run.world.entry(id).unwrap().standing, Standing::Active);
    }
    run
}

#[test]
fn money_is_conserved_honest_gateways_pay_only_their_own_and_liars_lose_by_flooding() {
    for seed in 0..crate::seeds(6) {
        let (quiet, flooding) = (run(seed, false), run(seed, true));
        let loss = quiet.wealth() - flooding.wealth();
        // Each has an allowance for the 120 slots, and they get at most half of the rest back.
        let allowances = 2 * FEES.pay(u64::from(flooding.liars) * (FREE + 240 * FEES.free_bytes_per_s));
        let least = i128::from(flooding.flood_cost.saturating_sub(allowances) / 2);
        assert!(loss > 0 && loss >= least, "seed {seed}: the flood has cost {loss}, and should cost {least}");
    }
}
