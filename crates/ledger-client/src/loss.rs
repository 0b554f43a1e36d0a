//! Keeping TCP going on a line that loses many packets.
//!
//! Requests and answers are short, so nothing follows a lost packet to show the loss, and only a timeout repairs it. By default
//! that takes at least 200 ms, and doubles. Settling one piece takes some ten exchanges in a row.

use std::os::fd::AsRawFd;

use libc::c_int;
use tokio::net::TcpStream;

/// Since Linux 6.15. The kernel adds the round trip's time to it.
const TCP_RTO_MIN_US: c_int = 45;
const LEAST_TIMEOUT_US: c_int = 20_000;

/// A kernel that lacks one of the options works without it.
pub fn prepare_for(stream: &TcpStream) {
    set(stream, TCP_RTO_MIN_US, &LEAST_TIMEOUT_US.to_ne_bytes());
    set(stream, libc::TCP_THIN_LINEAR_TIMEOUTS, &c_int::from(true).to_ne_bytes());
    // It does not take loss for a full line.
    set(stream, libc::TCP_CONGESTION, b"bbr");
}

fn set(stream: &TcpStream, option: c_int, value: &[u8]) {
    let (socket, length) = (stream.as_raw_fd(), value.len() as libc::socklen_t);
    // SAFETY: the kernel reads at most `length` bytes of `value`.
    unsafe { libc::setsockopt(socket, libc::IPPROTO_TCP, option, value.as_ptr().cast(), length) };
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::net::TcpListener;

    use super::*;
    use crate::link::Link;

    fn get(socket: &impl AsRawFd, option: c_int) -> Option<c_int> {
        let (mut value, mut length): (c_int, _) = (0, size_of::<c_int>() as libc::socklen_t);
        // SAFETY: the kernel writes at most `length` bytes to `value`.
        let code = unsafe {
            libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, (&raw mut value).cast(), &mut length)
        };
        (code == 0).then_some(value)
    }

    #[tokio::test]
    async fn a_link_repairs_a_loss_soon_and_without_backing_off() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = stream.as_raw_fd();
        let _link = Link::new(stream, Duration::ZERO).unwrap();
        assert_eq!(get(&socket, libc::TCP_THIN_LINEAR_TIMEOUTS), Some(1));
        assert!(get(&socket, TCP_RTO_MIN_US).is_none_or(|micros| micros < 2 * LEAST_TIMEOUT_US));
    }
}
