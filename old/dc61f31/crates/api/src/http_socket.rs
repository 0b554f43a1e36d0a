//! The socket under HTTP. It notices what the HTTP library does not: a head that stalls, and a client that has gone.

use std::{
    io::{self, IoSlice},
    mem::MaybeUninit,
    os::fd::AsFd,
    pin::Pin,
    sync::{Arc, Mutex},
    task::{Context, Poll, ready},
    time::Duration,
};

use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Sleep, sleep, timeout},
};

/// How often a client whose call is waiting, or whose socket is full, is looked at.
pub(crate) const PROBE_EVERY: Duration = Duration::from_secs(1);
/// How every response begins.
const RESPONSE_START: &[u8] = b"HTTP/1.";
/// How long input is read past after a refusal.
const LINGER: Duration = Duration::from_secs(2);

/// Clones share one connection.
#[derive(Clone)]
pub(crate) struct HttpSocket(Arc<Mutex<State>>);

struct State {
    stream: TcpStream,
    stall: Duration,
    awaits_head: bool,
    /// Runs from the first byte of a head.
    head_timer: Option<Pin<Box<Sleep>>>,
    /// An earlier response may not have been written in full.
    is_writing: bool,
    /// How much of the next response has been sent ahead of it.
    sent_ahead: usize,
    /// Runs while a write waits for room.
    room_timer: Option<Pin<Box<Sleep>>>,
}

/// The error of a read, if a head has begun and not ended in time.
#[derive(Debug, thiserror::Error)]
#[error("the request's head came too slowly")]
pub(crate) struct SlowHead;

impl HttpSocket {
    pub fn new(stream: TcpStream, stall: Duration) -> HttpSocket {
        let state = State {
            stream,
            stall,
            awaits_head: true,
            head_timer: None,
            is_writing: false,
            sent_ahead: 0,
            room_timer: None,
        };
        HttpSocket(Arc::new(Mutex::new(state)))
    }

    /// Notes whether what comes next is the head of a request.
    pub fn await_head(&self, awaits_head: bool) {
        let state = &mut *self.0.lock().unwrap();
        (state.awaits_head, state.head_timer) = (awaits_head, None);
    }

    pub fn has_slow_head(&self) -> bool {
        self.0.lock().unwrap().head_timer.as_ref().is_some_and(|timer| timer.is_elapsed())
    }

    /// A second handle, which Tokio does not watch.
    pub fn duplicate(&self) -> io::Result<std::net::TcpStream> {
        Ok(self.0.lock().unwrap().stream.as_fd().try_clone_to_owned()?.into())
    }

    /// Ends once the client has gone, while it waits for a response.
    ///
    /// One that has closed the connection looks like one that has closed only its sending half, until it is sent a byte and
    /// resets the connection. So the response's first bytes go ahead of it, one at a time and ever less often.
    pub async fn departure(&self) -> io::Error {
        let mut closed_looks = 0u32;
        loop {
            sleep(PROBE_EVERY).await;
            let state = &mut *self.0.lock().unwrap();
            let socket = SockRef::from(&state.stream);
            if let Ok(Some(error)) | Err(error) = socket.take_error() {
                return error;
            }
            closed_looks += u32::from(matches!(socket.peek(&mut [MaybeUninit::uninit()]), Ok(0)));
            if closed_looks.is_power_of_two()
                && !state.is_writing
                && let Some(byte) = RESPONSE_START.get(state.sent_ahead)
            {
                match state.stream.try_write(&[*byte]) {
                    Ok(written) => state.sent_ahead += written,
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                    Err(error) => return error,
                }
            }
        }
    }

    /// Closing over unread input would reset the connection, and a client that is still sending might never see why.
    pub async fn linger(mut self) {
        self.await_head(false);
        _ = timeout(LINGER, tokio::io::copy(&mut self, &mut tokio::io::sink())).await;
    }
}

impl AsyncRead for HttpSocket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (state, before) = (&mut *self.0.lock().unwrap(), buffer.filled().len());
        let read = Pin::new(&mut state.stream).poll_read(context, buffer);
        if read.is_pending()
            && let Some(timer) = &mut state.head_timer
        {
            ready!(timer.as_mut().poll(context));
            return Poll::Ready(Err(io::Error::other(SlowHead)));
        }
        if state.awaits_head && buffer.filled().len() > before {
            state.head_timer.get_or_insert_with(|| Box::pin(sleep(state.stall)));
        }
        read
    }
}

impl AsyncWrite for HttpSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        let state = &mut *self.0.lock().unwrap();
        state.is_writing = true;
        let skipped = state.sent_ahead.min(parts.iter().map(|part| part.len()).sum());
        if skipped > 0 {
            state.sent_ahead -= skipped;
            return Poll::Ready(Ok(skipped));
        }
        loop {
            if let Poll::Ready(written) = Pin::new(&mut state.stream).poll_write_vectored(context, parts) {
                state.room_timer = None;
                return Poll::Ready(written);
            }
            // The kernel calls a socket writable only once a third of its buffer is free, which can take a slow reader minutes.
            // It takes a write as soon as the reader has taken anything.
            ready!(state.room_timer.get_or_insert_with(|| Box::pin(sleep(PROBE_EVERY))).as_mut().poll(context));
            state.room_timer = None;
            match SockRef::from(&state.stream).send_vectored(parts) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => return Poll::Ready(written),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// The library flushes once it has written all that it had.
    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.0.lock().unwrap().is_writing = false;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().unwrap().stream).poll_shutdown(context)
    }
}
