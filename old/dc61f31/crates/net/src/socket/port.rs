//! One of the kernel's UDP sockets.

use std::{
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr},
    os::fd::{AsFd, AsRawFd, BorrowedFd},
};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, SockRef, Type};

/// What each socket asks the kernel for, each way.
pub const KERNEL_BUFFER_BYTES: usize = 4 << 20;

pub struct Port {
    socket: std::net::UdpSocket,
    state: UdpSocketState,
}

impl Port {
    /// `[::]` takes both IP versions, whatever the system's default is.
    pub fn bind(address: SocketAddr) -> io::Result<Port> {
        Port::open(address, false)
    }

    /// A second socket on this port, which gets the datagrams that begin with `first_byte`. The first was bound alone, so a
    /// port that is in use is still refused.
    pub fn split_off(&self, first_byte: u8) -> io::Result<Port> {
        SockRef::from(&self.socket).set_reuse_port(true)?;
        let second = Port::open(self.local_addr()?, true)?;
        let instruction = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
        let mut choice = [
            instruction(libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, 0, 0),
            instruction(libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K, 1, first_byte.into()),
            instruction(libc::BPF_RET | libc::BPF_K, 0, 1),
            instruction(libc::BPF_RET | libc::BPF_K, 0, 0),
        ];
        let program = libc::sock_fprog { len: choice.len() as u16, filter: choice.as_mut_ptr() };
        let (socket, option) = (second.socket.as_raw_fd(), libc::SO_ATTACH_REUSEPORT_CBPF);
        let (value, bytes) = ((&raw const program).cast(), size_of_val(&program) as libc::socklen_t);
        // SAFETY: the kernel only reads `program` and `choice`, which outlive the call.
        match unsafe { libc::setsockopt(socket, libc::SOL_SOCKET, option, value, bytes) } {
            0 => Ok(second),
            _ => Err(io::Error::last_os_error()),
        }
    }

    fn open(address: SocketAddr, is_second: bool) -> io::Result<Port> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_port(is_second)?;
        socket.bind(&address.into())?;
        let socket = std::net::UdpSocket::from(socket);
        let state = UdpSocketState::new((&socket).into())?;
        state.set_send_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        state.set_recv_buffer_size((&socket).into(), KERNEL_BUFFER_BYTES)?;
        Ok(Port { socket, state })
    }

    pub fn warn_of_small_buffers(&self) -> io::Result<()> {
        let receiving = ("rmem_max", self.state.recv_buffer_size((&self.socket).into())?);
        let sending = ("wmem_max", self.state.send_buffer_size((&self.socket).into())?);
        for (setting, reported) in [receiving, sending] {
            // Linux reports twice what it granted, to cover its own bookkeeping.
            let granted = reported / 2;
            if granted < KERNEL_BUFFER_BYTES {
                tracing::warn!(granted, "small UDP buffer; raise net.core.{setting} to {KERNEL_BUFFER_BYTES}");
            }
        }
        Ok(())
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    pub fn max_segments(&self) -> usize {
        self.state.max_gso_segments()
    }

    pub fn send(&self, from: Option<IpAddr>, to: SocketAddr, contents: &[u8], segment: usize) -> io::Result<()> {
        let segment_size = (contents.len() > segment).then_some(segment);
        let transmit = Transmit { destination: to, ecn: None, contents, segment_size, src_ip: from };
        self.state.try_send((&self.socket).into(), &transmit)
    }

    /// Fills slots with what has come, without waiting, and returns how many.
    pub fn receive(&self, slots: &mut [IoSliceMut], metas: &mut [RecvMeta]) -> io::Result<usize> {
        match self.state.recv((&self.socket).into(), slots, metas) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
            other => other,
        }
    }

    pub fn overflows(&self) -> u32 {
        let mut counters = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let (socket, mut bytes) = (self.socket.as_raw_fd(), size_of_val(&counters) as libc::socklen_t);
        // SAFETY: the kernel writes at most `bytes` bytes to `counters`.
        unsafe {
            libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_MEMINFO, counters.as_mut_ptr().cast(), &mut bytes)
        };
        counters[libc::SK_MEMINFO_DROPS as usize]
    }
}

impl AsFd for Port {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
