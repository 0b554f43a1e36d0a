//! Finds out whether any program has opened a file.

#[cfg(target_os = "linux")]
pub use with_inotify::Watch;

#[cfg(not(target_os = "linux"))]
pub struct Watch;

#[cfg(not(target_os = "linux"))]
impl Watch {
    pub fn new(_: &std::path::Path) -> std::io::Result<Watch> {
        Err(std::io::ErrorKind::Unsupported.into())
    }

    pub fn was_opened(&self) -> bool {
        false
    }
}

#[cfg(target_os = "linux")]
mod with_inotify {
    use std::{collections::BTreeSet, io, mem::MaybeUninit, os::fd::OwnedFd, path::Path};

    use parking_lot::Mutex;
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

    /// As a rule a user may have only 128 instances, so the process shares one.
    static INSTANCE: Mutex<Option<Instance>> = Mutex::new(None);

    struct Instance {
        queue: OwnedFd,
        /// The watches that have had no event.
        quiet: BTreeSet<i32>,
    }

    /// It follows the file, whatever name that gets.
    pub struct Watch(i32);

    impl Watch {
        pub fn new(path: &Path) -> io::Result<Watch> {
            let mut instance = INSTANCE.lock();
            let instance = match &mut *instance {
                Some(instance) => instance,
                none => {
                    let queue = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
                    none.insert(Instance { queue, quiet: BTreeSet::new() })
                }
            };
            let number = inotify::add_watch(&instance.queue, path, WatchFlags::OPEN | WatchFlags::ONESHOT)?;
            instance.quiet.insert(number);
            Ok(Watch(number))
        }

        /// The kernel queues the event before the other program's `open` returns.
        pub fn was_opened(&self) -> bool {
            let Some(Instance { queue, quiet }) = &mut *INSTANCE.lock() else { return true };
            let mut buffer = [MaybeUninit::uninit(); 512];
            let mut events = inotify::Reader::new(&*queue, &mut buffer);
            while let Ok(event) = events.next() {
                if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                    quiet.clear();
                }
                quiet.remove(&event.wd());
            }
            !quiet.contains(&self.0)
        }
    }

    impl Drop for Watch {
        fn drop(&mut self) {
            if let Some(Instance { queue, quiet }) = &mut *INSTANCE.lock() {
                quiet.remove(&self.0);
                // It fails if an event has ended the watch already.
                _ = inotify::remove_watch(&*queue, self.0);
            }
        }
    }
}
