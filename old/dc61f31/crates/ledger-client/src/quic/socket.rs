//! The UDP socket under a QUIC endpoint. Unlike quinn's own, it tells when the port that it calls is closed, and gives its
//! own port up when told to.

use std::{
    io::{self, IoSliceMut},
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use parking_lot::RwLock;
use quinn::{
    AsyncUdpSocket, UdpPoller,
    udp::{RecvMeta, Transmit, UdpSocketState},
};
use tokio::{io::Interest, net::UdpSocket};
use tokio_util::sync::CancellationToken;

use super::{Line, PACKET_BYTES};

/// The system may grant less.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// The bit of a packet's first byte that only a handshake sets.
pub const LONG_HEADER: u8 = 0x80;

#[derive(Debug)]
pub struct Socket {
    io: RwLock<Option<Arc<UdpSocket>>>,
    state: UdpSocketState,
    local: SocketAddr,
    refused: CancellationToken,
    line: Line,
}

impl Socket {
    pub fn bind(local: SocketAddr, remote: Option<SocketAddr>, line: Line) -> io::Result<Arc<Socket>> {
        let socket = std::net::UdpSocket::bind(local)?;
        remote.map_or(Ok(()), |remote| socket.connect(remote))?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_send_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        state.set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        let (local, io) = (socket.local_addr()?, Arc::new(UdpSocket::from_std(socket)?));
        Ok(Arc::new(Socket { io: RwLock::new(Some(io)), state, local, refused: CancellationToken::new(), line }))
    }

    /// Returns once the other host has said that nothing listens there.
    pub async fn refusal(&self) -> io::Error {
        let io = self.io.read().clone();
        let watch = async {
            while let Some(io) = &io {
                let take = || io.take_error()?.ok_or(io::ErrorKind::WouldBlock.into());
                io.async_io(Interest::ERROR, take).await.inspect(|error| self.note(error))?;
                tokio::task::yield_now().await;
            }
            io::Result::Ok(())
        };
        self.refused.run_until_cancelled(watch).await;
        io::Error::new(io::ErrorKind::ConnectionRefused, "connection refused")
    }

    /// The kernel reports it once, to whichever call comes next.
    fn note(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::ConnectionRefused {
            self.refused.cancel();
        }
    }

    pub fn close(&self) {
        self.io.write().take();
    }
}

/// What the kernel has no room for is lost like any packet, so a send never waits.
#[derive(Debug)]
pub struct NeverFull;

impl UdpPoller for NeverFull {
    fn poll_writable(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl AsyncUdpSocket for Socket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        Box::pin(NeverFull)
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        let (mut contents, size) = (transmit.contents, transmit.segment_size.unwrap_or(transmit.contents.len()));
        if size >= PACKET_BYTES as usize && contents[0] & LONG_HEADER != 0 {
            match self.line.admit(contents.len().div_ceil(size)) {
                0 => return Ok(()),
                packets => contents = &contents[..contents.len().min(packets * size)],
            }
        }
        // The library takes the kernel's refusal of port 0 for one of segmentation offload, and gives that up for good.
        if let Some(io) = self.io.read().as_deref().filter(|_| transmit.destination.port() != 0) {
            _ = self
                .state
                .try_send(io.into(), &Transmit { ecn: None, contents, ..*transmit })
                .inspect_err(|error| self.note(error));
        }
        Ok(())
    }

    fn poll_recv(&self, cx: &mut Context, slots: &mut [IoSliceMut], metas: &mut [RecvMeta]) -> Poll<io::Result<usize>> {
        let io = self.io.read();
        let Some(io) = io.as_deref() else { return Poll::Pending };
        loop {
            ready!(io.poll_recv_ready(cx))?;
            match io.try_io(Interest::READABLE, || self.state.recv(io.into(), slots, metas)) {
                Ok(count) => return Poll::Ready(Ok(count)),
                Err(error) => self.note(&error),
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.local)
    }

    fn max_transmit_segments(&self) -> usize {
        self.state.max_gso_segments()
    }

    fn max_receive_segments(&self) -> usize {
        self.state.gro_segments()
    }
}
