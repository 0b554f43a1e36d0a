//! Whole connections over simulated paths. All times are virtual.

mod path;

use std::{io, sync::Arc, time::Duration};

use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_names::Names;
use tidewater_rules::{Replica, SecretKey};
use tokio::time::{Instant, sleep_until, timeout};

use self::path::{Conditions, End};
use super::{Connection, Dial, Listener};
use crate::{PATIENCE, PIECE_BYTES, link::MAX_REQUEST};

const WAIT: Duration = Duration::from_secs(60);
const BLOCK_TIME: Duration = Duration::from_secs(12);
/// The peak load is 8 MB/s.
const PIECE_EVERY: Duration = Duration::from_millis(262);

/// `PATH_SEED` gives the packets other fates.
fn seed() -> u64 {
    std::env::var("PATH_SEED").map_or(1, |seed| seed.parse().unwrap())
}

/// A caller's connection to a replica that answers each frame once it has read it.
struct Rig {
    connection: Connection,
    end: End,
    _listener: Listener,
}

impl Rig {
    async fn new(conditions: Conditions, seed: u64) -> Rig {
        let (key, mut near) = (SecretKey::from_seed([1; 32]), None);
        let listener = Listener::bind_through(([127, 0, 0, 1], 0).into(), &key, |socket| {
            let [caller, replica] = path::ends(conditions, seed, socket.local_addr().unwrap());
            near = Some(caller);
            Arc::new(replica)
        });
        let (listener, end) = (listener.unwrap(), near.unwrap());
        let replica =
            Replica { name: "one".into(), key: key.public(), address: listener.address().unwrap().to_string() };
        let dial = Dial::new(&replica, Names::default(), Some(Arc::new(end.clone())));
        let accept = async { listener.accept().await.unwrap().connect().await };
        let (connection, accepted) = tokio::try_join!(dial.connect(WAIT), accept).unwrap();
        accepted.widen();
        tokio::spawn(async move {
            while let Ok(mut link) = accepted.accept(WAIT).await {
                tokio::spawn(async move {
                    link.receive_telling(WAIT, MAX_REQUEST).await?;
                    link.send(b"done", &[]).await
                });
            }
        });
        Rig { connection, end, _listener: listener }
    }

    async fn call(&self, bytes: usize) -> io::Result<()> {
        let mut link = self.connection.open(WAIT).await?;
        link.send(b"call", &vec![0; bytes]).await?;
        link.receive(WAIT, MAX_REQUEST).await.map(drop)
    }

    /// Sends pieces at the pace of the peak load, sixteen at once at most, as the leading replica does. Gives how late the last arrives.
    async fn send_peak(&self, pieces: u32) -> io::Result<Duration> {
        let began = Instant::now();
        let send = async |piece: u32| {
            sleep_until(began + piece * PIECE_EVERY).await;
            self.call(PIECE_BYTES).await
        };
        stream::iter(1..=pieces).map(send).buffer_unordered(16).try_collect::<()>().await?;
        Ok(began.elapsed() - pieces * PIECE_EVERY)
    }
}

/// Near and far, with and without reordering: 20 s of the peak load arrive no more than a block late.
async fn keeps_pace(jitter_ms: u64, loss: f64) {
    for (delay_ms, reorders) in [(1, false), (1, true), (75, false), (75, true)] {
        let conditions = Conditions { delay_ms, jitter_ms, reorders, loss, ..Conditions::default() };
        let late = timeout(WAIT, Rig::new(conditions, seed()).await.send_peak(76)).await;
        assert!(matches!(late, Ok(Ok(late)) if late < BLOCK_TIME), "{conditions:?}: {late:?}");
    }
}

macro_rules! grid {
    ($($name:ident: $jitter_ms:expr, $loss:expr;)*) => {$(
        #[tokio::test(start_paused = true)]
        async fn $name() {
            keeps_pace($jitter_ms, $loss).await;
        }
    )*};
}

grid! {
    the_peak_passes_5_ms_of_jitter: 5, 0.0;
    the_peak_passes_20_ms_of_jitter: 20, 0.0;
    the_peak_passes_100_ms_of_jitter: 100, 0.0;
    the_peak_passes_heavy_loss: 0, 0.2;
    the_peak_passes_heavy_loss_and_5_ms_of_jitter: 5, 0.2;
    the_peak_passes_heavy_loss_and_20_ms_of_jitter: 20, 0.2;
    the_peak_passes_heavy_loss_and_50_ms_of_jitter: 50, 0.2;
    the_peak_passes_heavy_loss_and_100_ms_of_jitter: 100, 0.2;
}

#[tokio::test(start_paused = true)]
async fn the_peak_passes_loss_reordering_and_duplicates_together() {
    for (delay_ms, jitter_ms, loss, duplicates) in
        [(15, 5, 0.2, 0.02), (15, 15, 0.0, 0.02), (1, 20, 0.05, 0.5), (75, 50, 0.2, 0.1)]
    {
        let conditions = Conditions { delay_ms, jitter_ms, reorders: true, loss, duplicates, bottleneck: None };
        let late = timeout(WAIT, Rig::new(conditions, seed()).await.send_peak(76)).await;
        assert!(matches!(late, Ok(Ok(late)) if late < BLOCK_TIME), "{conditions:?}: {late:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_peak_passes_a_driver_that_cuts_segmented_sends_in_silence() {
    for (passed, delay_ms) in [(1, 1), (0, 1), (1, 8), (0, 8)] {
        let rig = Rig::new(Conditions { delay_ms, ..Conditions::default() }, seed()).await;
        rig.call(PIECE_BYTES).await.unwrap();
        [&rig.end.outgoing, &rig.end.incoming].into_iter().for_each(|way| way.lock().segments_passed = Some(passed));
        let late = timeout(2 * WAIT, rig.send_peak(229)).await;
        assert!(matches!(late, Ok(Ok(late)) if late < BLOCK_TIME), "{passed} passed at {delay_ms} ms: {late:?}");
    }
}

/// Expected to fail. For ten seconds the longer path looks like a queue, and the window is halved again and again.
#[tokio::test(start_paused = true)]
#[should_panic = "over a block late"]
async fn the_peak_passes_a_short_path_that_turns_long_and_lossy_at_once() {
    let rig = Rig::new(Conditions { delay_ms: 1, ..Conditions::default() }, seed()).await;
    rig.call(0).await.unwrap();
    let conditions = Conditions { delay_ms: 75, jitter_ms: 100, reorders: true, loss: 0.2, ..Conditions::default() };
    [&rig.end.outgoing, &rig.end.incoming].into_iter().for_each(|way| way.lock().conditions = conditions);
    let late = rig.send_peak(38).await.unwrap();
    assert!(late < BLOCK_TIME, "it is over a block late: {late:?}");
}

/// Each one that is given up costs its connection, and sends the caller round the leader for half a minute.
#[tokio::test(start_paused = true)]
async fn small_calls_are_not_given_up_while_their_packets_are_repaired() {
    for (delay_ms, jitter_ms) in [(1, 20), (1, 100), (40, 60), (75, 0), (150, 100), (370, 0), (370, 100)] {
        let conditions = Conditions { delay_ms, jitter_ms, reorders: true, loss: 0.2, ..Conditions::default() };
        // A caller begins a lost handshake anew, and the rig does not.
        let (rig, mut failures) = (Rig::new(Conditions { loss: 0.0, ..conditions }, seed()).await, 0);
        [&rig.end.outgoing, &rig.end.incoming].into_iter().for_each(|way| way.lock().conditions = conditions);
        for _ in 0..1_000 {
            let mut link = rig.connection.open(WAIT).await.unwrap();
            link.send(b"call", &[]).await.unwrap();
            failures += u32::from(link.receive(PATIENCE, MAX_REQUEST).await.is_err());
        }
        assert!(failures <= 2, "{conditions:?}: {failures}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_far_connection_outlasts_a_caller_that_loses_interest_but_not_a_silence() {
    let rig = Rig::new(Conditions { delay_ms: 100, ..Conditions::default() }, seed()).await;
    rig.call(0).await.unwrap();
    rig.end.incoming.lock().conditions.loss = 1.0;
    let ask = async |patience| rig.connection.open(WAIT).await?.next(patience).await;
    assert!(timeout(2 * PATIENCE, ask(WAIT)).await.is_err() && rig.connection.is_usable());
    let began = Instant::now();
    assert!(ask(PATIENCE).await.is_err() && !rig.connection.is_usable());
    assert!(began.elapsed() < 2 * PATIENCE);
}

/// A stateless reset looks like these, and quinn sends one for a packet that has outlived its connection's id.
#[tokio::test(start_paused = true)]
async fn stray_packets_do_not_upset_the_order() {
    let rig =
        Rig::new(Conditions { delay_ms: 10, jitter_ms: 50, reorders: true, ..Conditions::default() }, seed()).await;
    rig.call(PIECE_BYTES).await.unwrap();
    (0x40..0x80).for_each(|byte| rig.end.outgoing.lock().carry(&[byte; 60]));
    assert!(timeout(BLOCK_TIME, rig.send_peak(30)).await.is_ok_and(|late| late.is_ok()));
}

/// Keeps a line busy for 15 s or more. Gives the share of it that was filled, the bytes sent for each that had to be, and the
/// median wait in its queue.
async fn fill(conditions: Conditions, mbit: f64, queue_ms: u64) -> (f64, f64, Duration) {
    let rig =
        Rig::new(Conditions { bottleneck: Some((mbit, Duration::from_millis(queue_ms))), ..conditions }, seed()).await;
    let (began, quarter_second) = (Instant::now(), mbit * 1e6 / 8.0 / 4.0);
    let calls = stream::iter(0..60).map(|_| rig.call(quarter_second as usize));
    calls.buffer_unordered(8).try_collect::<()>().await.unwrap();
    let (way, needed_s) = (&mut *rig.end.outgoing.lock(), 15.0 / (1.0 - conditions.loss));
    way.waits.sort();
    let sent = way.sent_bytes as f64 / (4.0 * quarter_second * needed_s);
    (needed_s / began.elapsed().as_secs_f64(), sent, way.waits[way.waits.len() / 2])
}

/// A gateway's line also carries its saving.
#[tokio::test(start_paused = true)]
async fn a_full_line_keeps_a_short_queue_with_jitter_too() {
    for (mbit, delay_ms, jitter_ms) in [(10.0, 1, 0), (50.0, 40, 0), (10.0, 40, 20), (50.0, 1, 20)] {
        let conditions = Conditions { delay_ms, jitter_ms, reorders: true, ..Conditions::default() };
        let (filled, _, wait) = fill(conditions, mbit, 500).await;
        assert!(filled > 0.7 && wait < Duration::from_millis(50), "{conditions:?}: {filled} {wait:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_that_drops_without_a_queue_is_not_flooded_under_jitter() {
    for loss in [0.0, 0.2] {
        let conditions = Conditions { delay_ms: 10, jitter_ms: 20, reorders: true, loss, ..Conditions::default() };
        let (filled, sent, _) = fill(conditions, 50.0, 3).await;
        assert!(filled > 0.6 && sent < 1.3, "{conditions:?}: {filled} {sent}");
    }
}
