//! `seeds FIRST COUNT` runs a campaign, and `seeds SEED` traces one run.

use tidewater_sim::{Campaign, Plan, run};

fn main() {
    let numbers: Vec<u64> = std::env::args().skip(1).map(|number| number.parse().expect("a number")).collect();
    match numbers[..] {
        [first, count] => println!("{}", Campaign::run(first..first + count)),
        [seed] => println!("{:?}\n{:#?}", Plan::random(seed), run(&Plan::random(seed), true)),
        _ => eprintln!("usage: seeds FIRST COUNT, or seeds SEED"),
    }
}
