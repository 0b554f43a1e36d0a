//! An experiment: stamps every datagram, to time each hop on real machines.

use std::{
    collections::HashMap,
    fmt::Write as _,
    io::{self, Write},
    net::SocketAddr,
    os::fd::{AsRawFd, BorrowedFd},
    sync::{Arc, Mutex},
    time::Duration,
};

use tidewater_net::Socket;

use crate::clock::unix_micros;

const STAMP: usize = 12;
static OFF: i32 = 0;

#[derive(Default)]
struct State {
    next: HashMap<SocketAddr, u16>,
    expected: HashMap<SocketAddr, u16>,
    /// Sends, datagrams, bytes, µs in sends; reads, datagrams, lost, µs in the handler.
    counts: [i64; 8],
    text: String,
}

pub struct Hops(Arc<dyn Socket>, Arc<Mutex<State>>);

impl Hops {
    pub fn wrap(socket: Arc<dyn Socket>) -> Arc<dyn Socket> {
        let Ok(path) = std::env::var("HOPS") else { return socket };
        let mut file = std::fs::File::options().create(true).append(true).open(path).unwrap();
        // SAFETY: the kernel reads one integer. SIOCGSTAMP works only while SO_TIMESTAMPNS is off.
        unsafe {
            libc::setsockopt(
                socket.descriptor().unwrap().as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_TIMESTAMPNS,
                (&raw const OFF).cast(),
                4,
            )
        };
        let state = Arc::<Mutex<State>>::default();
        let shared = state.clone();
        let write = move || {
            loop {
                std::thread::sleep(Duration::from_micros(500_000 - unix_micros() % 500_000));
                let mut state = shared.lock().unwrap();
                let (text, counts) = (std::mem::take(&mut state.text), std::mem::take(&mut state.counts));
                drop(state);
                let counts = counts.map(|count| count.to_string()).join(" ");
                _ = file.write_all(format!("{text}c {} {counts}\n", unix_micros() / 1000).as_bytes());
            }
        };
        std::thread::Builder::new().name("hops".into()).spawn(write).unwrap();
        Arc::new(Hops(socket, state))
    }
}

impl Socket for Hops {
    fn send(&self, to: SocketAddr, batch: &[u8], segment: usize) -> io::Result<()> {
        let (now, count) = (unix_micros(), batch.len().div_ceil(segment));
        let first = {
            let mut state = self.1.lock().unwrap();
            let next = state.next.entry(to).or_default();
            std::mem::replace(next, next.wrapping_add(count as u16))
        };
        thread_local!(static PUNCTUAL: () = if std::env::var("PUNCTUAL").is_ok() && std::thread::current().name() == Some("netem") { crate::system::make_thread_punctual() });
        PUNCTUAL.with(|()| ());
        let late = (tidewater_netem::LATE.get() / 10).min(65_535) as u16;
        let mut stamped = Vec::with_capacity(batch.len() + count * STAMP);
        for (index, datagram) in batch.chunks(segment).enumerate() {
            stamped.extend((now as u32).to_le_bytes());
            stamped.extend(first.wrapping_add(index as u16).to_le_bytes());
            stamped.extend(late.to_le_bytes());
            stamped.extend([u8::from(index + 1 == count), count.min(255) as u8, 0, 0]);
            stamped.extend_from_slice(datagram);
        }
        let result = self.0.send(to, &stamped, segment + STAMP);
        let counts = &mut self.1.lock().unwrap().counts;
        let more = [1, count as i64, batch.len() as i64, (unix_micros() - now) as i64];
        counts.iter_mut().zip(more).for_each(|(count, more)| *count += more);
        result
    }

    fn receive(&self, each: &mut dyn FnMut(SocketAddr, &mut [u8], usize)) -> io::Result<()> {
        let mut began = 0;
        self.0.receive(&mut |from, batch, segment| {
            for datagram in batch.chunks_mut(segment.max(1)).filter(|datagram| datagram.len() > STAMP) {
                let (stamp, datagram) = datagram.split_at_mut(STAMP);
                let (now, length) = (unix_micros(), datagram.len());
                if began == 0 {
                    began = now;
                }
                let sent = u32::from_le_bytes(stamp[..4].try_into().unwrap());
                let [number, late] = [4, 6].map(|at| u16::from_le_bytes([stamp[at], stamp[at + 1]]));
                let mut state = self.1.lock().unwrap();
                let gap = state
                    .expected
                    .insert(from, number.wrapping_add(1))
                    .map_or(0, |expected| number.wrapping_sub(expected) as i16);
                state.counts[5] += 1;
                state.counts[6] += if number == 0 { 0 } else { i64::from(gap) };
                if stamp[8] == 1
                    && sent.wrapping_mul(0x9e37_79b1) >> 16 < if stamp[9] > 8 { 65_536 / 12 } else { 65_536 / 48 }
                {
                    let mut kernel = libc::timeval { tv_sec: 0, tv_usec: 0 };
                    // SAFETY: SIOCGSTAMP writes one timeval.
                    unsafe { libc::ioctl(self.0.descriptor().unwrap().as_raw_fd(), 0x8906, &mut kernel) };
                    let in_socket = now as i64 - (kernel.tv_sec * 1_000_000 + kernel.tv_usec);
                    let wire = (now as u32).wrapping_sub(sent) as i32;
                    _ = writeln!(
                        state.text,
                        "h {} {} {} {} {late} {}",
                        now / 1000 % 1_000_000,
                        from.ip(),
                        wire / 10,
                        in_socket / 10,
                        stamp[9]
                    );
                }
                drop(state);
                each(from, datagram, length);
            }
        })?;
        if began > 0 {
            let counts = &mut self.1.lock().unwrap().counts;
            counts[4] += 1;
            counts[7] += (unix_micros() - began) as i64;
        }
        Ok(())
    }

    fn overflows(&self) -> u32 {
        self.0.overflows()
    }

    fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.0.descriptor()
    }

    fn close(&self) {
        self.0.close();
    }
}
