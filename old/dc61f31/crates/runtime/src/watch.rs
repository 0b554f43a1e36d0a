//! How one thread sleeps on several things.

use std::{os::fd::AsFd, sync::Arc, task::Waker, time::Duration};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Something that a loop reads, such as a socket.
pub trait Source: Send + 'static {
    /// Takes a bounded amount of what has come, without waiting, and hands it on.
    fn read(&mut self);
    /// Says what must end the loop's next sleep.
    fn watch(&mut self, watch: &mut Watch);
}

/// What ends a sleep.
pub struct Watch {
    descriptors: Vec<Arc<dyn AsFd + Send + Sync>>,
    longest: Option<Duration>,
    waker: Waker,
}

impl Watch {
    pub fn new(waker: Waker) -> Watch {
        Watch { descriptors: Vec::new(), longest: None, waker }
    }

    pub fn until_readable(&mut self, descriptor: Arc<dyn AsFd + Send + Sync>) {
        self.descriptors.push(descriptor);
    }

    pub fn at_most(&mut self, time: Duration) {
        self.longest = Some(self.longest.map_or(time, |longest| longest.min(time)));
    }

    /// Ends this sleep or the next, for a source that has no descriptor.
    pub fn waker(&self) -> &Waker {
        &self.waker
    }

    /// Takes the time limit out, for a sleeper that has a timer of its own.
    pub fn take_limit(&mut self) -> Option<Duration> {
        self.longest.take()
    }

    /// Returns whether the descriptor that was added last can be read. The waker is the caller's to arrange.
    pub fn sleep(&self) -> bool {
        let polled = self.descriptors.iter().map(|watched| PollFd::from_borrowed_fd(watched.as_fd(), PollFlags::IN));
        let (mut polled, timeout) =
            (Vec::from_iter(polled), self.longest.and_then(|time| Timespec::try_from(time).ok()));
        rustix::io::retry_on_intr(|| poll(&mut polled, timeout.as_ref())).expect("the descriptors are open");
        polled.last().is_some_and(|last| !last.revents().is_empty())
    }
}
