//! Large submissions take turns, since a gateway gives up on a body that shares a slow line with too many others.

use std::{sync::Mutex, time::Duration};

use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout_at},
};

/// Each takes a connection, and a gateway allows an address 100.
const MOST_UPLOADS: usize = 48;
/// How many bytes may be on their way. The least is one transaction of the largest size, as hex.
const LEAST_WINDOW: usize = 264 << 10;
const MOST_WINDOW: usize = MOST_UPLOADS * LEAST_WINDOW;
/// The window grows with each upload that is saved within this time, and shrinks with each that takes longer.
const GOOD_TIME: Duration = Duration::from_secs(2);

struct Window {
    bytes: usize,
    saved_at: Instant,
}

pub(crate) struct Uploads {
    connections: Semaphore,
    room: Semaphore,
    window: Mutex<Window>,
}

/// Passes on when it is dropped.
pub(crate) struct Turn<'a> {
    uploads: &'a Uploads,
    _connection: SemaphorePermit<'a>,
    room: SemaphorePermit<'a>,
    began: Instant,
    is_saved: bool,
}

impl Uploads {
    pub fn new() -> Uploads {
        let window = Window { bytes: 2 * LEAST_WINDOW, saved_at: Instant::now() };
        Uploads { connections: Semaphore::new(MOST_UPLOADS), room: Semaphore::new(window.bytes), window: window.into() }
    }

    /// Waits for a turn. Each upload that is saved meanwhile moves `deadline` to `renewal` after it.
    pub async fn turn(&self, bytes: usize, deadline: &mut Instant, renewal: Duration) -> Option<Turn<'_>> {
        let mut permits = std::pin::pin!(async {
            let connection = self.connections.acquire().await.ok()?;
            Some((connection, self.room.acquire_many(bytes.min(LEAST_WINDOW) as u32).await.ok()?))
        });
        loop {
            let permits = timeout_at(*deadline, &mut permits).await;
            *deadline = (self.window.lock().unwrap().saved_at + renewal).max(*deadline);
            match permits {
                Ok(permits) => {
                    let (_connection, room) = permits?;
                    return Some(Turn { uploads: self, _connection, room, began: Instant::now(), is_saved: false });
                }
                Err(_) if *deadline <= Instant::now() => return None,
                Err(_) => {}
            }
        }
    }
}

impl Turn<'_> {
    pub fn note_saved(&mut self) {
        self.is_saved = true;
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let (mut window, bytes) = (self.uploads.window.lock().unwrap(), self.room.num_permits());
        if self.is_saved {
            window.saved_at = Instant::now();
        }
        if self.began.elapsed() > GOOD_TIME {
            let less = bytes.min(window.bytes - LEAST_WINDOW);
            self.room.split(less).expect("the turn has that many").forget();
            window.bytes -= less;
        } else if self.is_saved {
            let more = bytes.min(MOST_WINDOW - window.bytes);
            self.uploads.room.add_permits(more);
            window.bytes += more;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn uploads_fill_any_line_and_none_takes_a_gateway_ten_seconds() {
        for line_time in [2, 450, 2_000].map(Duration::from_millis) {
            let (uploads, line, began) = (Uploads::new(), tokio::sync::Mutex::new(()), Instant::now());
            let (timeout, trip) = (Duration::from_secs(15), Duration::from_millis(50));
            let upload = async |_| {
                let mut turn = uploads.turn(256 << 10, &mut (began + timeout), timeout).await.unwrap();
                let sending = line.lock().await;
                sleep(line_time).await;
                drop(sending);
                sleep(trip).await;
                turn.note_saved();
                turn.began.elapsed()
            };
            let longest = join_all((0..200).map(upload)).await.into_iter().max().unwrap();
            assert!(longest < Duration::from_secs(6) && began.elapsed() < 210 * line_time + 5 * trip, "{longest:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_behind_uploads_that_are_not_saved_ends_at_its_deadline() {
        let (uploads, began, timeout) = (Uploads::new(), Instant::now(), Duration::from_secs(15));
        let turns =
            join_all((0..3).map(async |_| uploads.turn(256 << 10, &mut (began + timeout), timeout).await)).await;
        assert_eq!((turns.iter().flatten().count(), began.elapsed()), (2, timeout));
    }
}
