use rayon::prelude::*;
use tidewater_sim::{Action::*, Target::*, *};
#[global_allocator]
static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
fn start_ahead(seed: u64, gateways: usize, seconds: i32, wrong_ms: u64) -> Plan {
    let plan = Plan { heal_ms: 10_000, ..Plan::calm(seed, gateways) };
    plan.with(2_500, All, PowerLoss, Some(2_550)).with(5_000, All, ClockJump(seconds), Some(wrong_ms))
}
fn main() {
    let a: Vec<String> = std::env::args().collect();
    let n = |i: usize| a.get(i).map_or(0, |s| s.parse::<u64>().unwrap());
    let version = n(2) as u32;
    let plan = |seed: u64| {
        let p = match &*a[1] {
            "destroyed" => Plan { bursts_per_s: 100, heal_ms: 9000, ..Plan::calm(seed, 27) }
                .with(3_000 + 25 * seed, LeaderAndWitnesses(10), Wipe, None)
                .with(8_000, Gateways(27), SignOffAsTold, None),
            "far" => Plan { heal_ms: 48_000, ..start_ahead(seed, 16, 120, 2_000) },
            "farr" => Plan { heal_ms: 48_000, ..start_ahead(seed, 16, 120, 2_000) }.with(
                40_000,
                Bystanders(1),
                PowerLoss,
                Some(500),
            ),
            "head" => {
                let plan = Plan { bursts_per_s: 100, heal_ms: 56_000, ..start_ahead(seed, 8, 60, 2_000) };
                let censor = |plan: Plan, at_ms| plan.with(at_ms, All, Lie(tidewater_sim::Lie::Censor), Some(7_000));
                censor(censor(plan, 38_000).with(45_500, All, PowerLoss, Some(500)), 48_000)
            }
            "long" => {
                let p = Plan { followers: 1, heal_ms: 80_000, bursts_per_s: 1, ..Plan::calm(seed, 16) }.with(
                    2_500,
                    Hosts(&[0, 1, 2, 3, 4, 5]),
                    PowerLoss,
                    Some(77_000),
                );
                p
            }
            "rep" => {
                const D: &[usize] =
                    &[1, 2, 3, 4, 7, 8, 12, 16, 17, 18, 22, 23, 24, 26, 30, 32, 34, 36, 45, 52, 56, 59, 62];
                Plan { heal_ms: 12_000, ..Plan::calm(seed, 64) }
                    .with(3_000, Leader, PowerLoss, None)
                    .with(3_080, Successors(1), PowerLoss, None)
                    .with(3_080, Hosts(D), PowerLoss, None)
            }
            "look" => Plan { seed, lookahead_slots: n(5), ..Plan::recorded(1400009017, Mix::Crashes) },
            "proof" => Plan { seed, heal_ms: 12_000, ..Plan::recorded(1400006363, Mix::Liars) },
            "liars" => return Plan::of(seed, Mix::Liars),
            "stall" => Plan { heal_ms: 7_000, followers: n(5) as usize, loss: 0.02, ..Plan::calm(seed, 8) }
                .with(300, Gateways(2), Isolate, Some(6_500))
                .with(3_026, Leader, Lie(tidewater_sim::Lie::EquivocateOnce), Some(500))
                .with(3_029, Witnesses(4 + seed as usize % 2), Pause, Some(3_500)),
            "fleet" => Plan { heal_ms: 7_000, followers: 2000, ..Plan::calm(seed, 64) }.with(
                3_500,
                Witnesses(5),
                Pause,
                Some(3_000),
            ),
            "leap" => Plan { followers: 1, heal_ms: 49_000, ..Plan::calm(seed, 10) }
                .with(2_000, Hosts(&[9, 10]), PowerLoss, Some(16_000))
                .with(3_000, Hosts(&[0, 1, 2, 3]), Wipe, Some(500))
                .with(8_000, All, SignOffHighest, None)
                .with(17_000, All, LedgerDown, Some(32_000))
                .with(26_000, Hosts(&[10]), ExpectReady(true), None)
                .with(48_000, Hosts(&[9]), ExpectReady(true), None),
            "longs" => {
                let p = |seed| {
                    Plan { followers: 1, heal_ms: 80_000, bursts_per_s: 1, ..Plan::calm(seed, 16) }.with(
                        2_500,
                        Hosts(&[0, 1, 2, 3, 4, 5]),
                        PowerLoss,
                        Some(77_000),
                    )
                };
                let s = (0..)
                    .filter(|s| {
                        let sc = first_schedule(&p(*s));
                        (1..=22).all(|slot| {
                            let d = sc.duty(tidewater_rules::Slot(slot)).unwrap();
                            (d.leader > 5 && d.witnesses.iter().filter(|w| **w > 5).count() >= 7) == (slot == 1)
                        })
                    })
                    .nth(seed as usize)
                    .unwrap();
                eprintln!("seed {s}");
                (5..39).fold(p(s), |plan, slot| plan.with(2_000 * slot + 1_000, All, ExpectReady(true), None))
            }
            _ => panic!(),
        };
        Plan { version, ..p }
    };
    if n(4) == 999 {
        let s = first_schedule(&plan(n(3)));
        let d1 = *s.duty(tidewater_rules::Slot(1)).unwrap();
        for slot in 2..44 {
            let d = s.duty(tidewater_rules::Slot(slot)).unwrap();
            print!(
                "{slot}:{}{} ",
                if d1.involves(d.leader) { "x" } else { "" },
                d.witnesses.iter().filter(|w| !d1.involves(**w)).count()
            );
        }
        return;
    }
    if n(4) == 998 {
        println!("{:?}", first_schedule(&plan(n(3))).duty(tidewater_rules::Slot(n(5))));
        return;
    }
    if n(4) == 0 {
        let o = run(&plan(n(3)), true);
        println!("{o:?}");
        return;
    }
    let all: Vec<_> = (n(3)..n(3) + n(4)).into_par_iter().map(|s| (s, run(&plan(s), false))).collect();
    if std::env::var("S").is_ok() {
        let sum = |k| all.iter().filter_map(|(_, o)| o.counts.get(k)).sum::<u64>();
        let bad = |t| {
            all.iter().filter(|(_, o)| o.violations.iter().any(|v| v.contains(t))).map(|(s, _)| *s).collect::<Vec<_>>()
        };
        println!(
            "exposed {} late {:?} over1s {} again {:?} any {} msgs {} headers {} to gateways {}",
            sum("equivocator exposed"),
            bad("no proof").len(),
            all.iter().filter(|(_, o)| o.slowest_proof_ms > 1000).count(),
            bad("ordered again"),
            bad("").len(),
            sum("H sends"),
            sum("H delivered"),
            sum("H gw")
        );
        return;
    }
    for (s, o) in all {
        println!(
            "{s}: gap {} takeovers {:?} exposed {:?} proof {} opened {:?} {:?}",
            o.longest_gap_ms,
            o.counts.get("takeover"),
            o.counts.get("equivocator exposed"),
            o.slowest_proof_ms,
            &o.opened[..o.opened.len().min(24)],
            o.violations.first()
        );
    }
}
