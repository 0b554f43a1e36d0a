//! Times the stage of admission at 10,000 transactions a second, against the application at `ADMISSION_URL`.

use std::{
    sync::mpsc,
    thread::sleep,
    time::{Duration, Instant},
};

use tidewater_api::admission::{Admission, Judged, Settings, Verdict};
use tidewater_protocol::{Client, Submission};
use tidewater_rules::{ChainId, Hash, SecretKey, Slot, Transaction};

const COUNT: u64 = 100_000;
const GAP: Duration = Duration::from_micros(100);

fn main() {
    let url = std::env::var("ADMISSION_URL").expect("ADMISSION_URL names a running application");
    let (began, (judged, verdicts)) = (Instant::now(), mpsc::channel());
    let deliver = move |all: Judged| _ = judged.send((began.elapsed(), all));
    let admission = Admission::start(&Settings { url, ..Settings::default() }, deliver).unwrap().unwrap();
    sleep(Duration::from_secs(1));
    assert_eq!(admission.trouble(), None);
    let (chain, key) = (ChainId::new(Hash::ZERO), SecretKey::from_seed([1; 32]));
    let transaction = Transaction::sign(&chain, &key, 0, Slot(20), &[0; 110]).unwrap();
    for together in [1, 10, 40] {
        let start = Instant::now();
        for sent in (0..COUNT as u32).step_by(together) {
            sleep((sent * GAP).saturating_sub(start.elapsed()));
            let (ticket, client) = (began.elapsed().as_nanos() as u64, Client::Trusted(0));
            admission
                .offer(vec![Submission { ticket, client, connection: 0, transaction: transaction.clone() }; together])
                .unwrap();
        }
        let waits = verdicts.iter().flat_map(|(at, all)| {
            all.into_iter().map(move |(submission, verdict)| {
                assert!(!matches!(verdict, Verdict::Refused(_)));
                at - Duration::from_nanos(submission.ticket)
            })
        });
        let mut waits = Vec::from_iter(waits.take(COUNT as usize));
        waits.sort();
        let [p50, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
        println!("arriving {together} at a time: p50 {p50:.2?}, p99 {p99:.2?}");
    }
}
