//! Packs the frames of one send into datagrams.

/// The most padding that saves a system call: datagrams leave in one call only if all but the last are equally long.
const MAX_PADDING_BYTES: usize = 1536;
/// Buffers beyond this many bytes are freed after a send.
const KEPT_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Packer {
    /// The frames of each datagram. Those from `used` on are spare buffers.
    datagrams: Vec<Vec<u8>>,
    used: usize,
}

impl Packer {
    pub fn is_empty(&self) -> bool {
        self.used == 0
    }

    /// The first datagram, from number `first` on, that can take `bytes` more within `room`. It may be a new one.
    pub fn find(&self, first: usize, bytes: usize, room: usize) -> usize {
        (first..self.used).find(|at| self.datagrams[*at].len() + bytes <= room).unwrap_or(self.used)
    }

    /// Whether a place that `find` gave would add a datagram.
    pub fn is_new(&self, place: usize) -> bool {
        place == self.used
    }

    /// The frames at a place that `find` gave, to append to.
    pub fn frames(&mut self, place: usize) -> &mut Vec<u8> {
        self.used = self.used.max(place + 1);
        if self.datagrams.len() < self.used {
            self.datagrams.push(Vec::new());
        }
        &mut self.datagrams[place]
    }

    /// Calls `each(frames, padding)` for every datagram, longest first, and forgets them.
    pub fn drain(&mut self, mut each: impl FnMut(&[u8], usize)) {
        let datagrams = &mut self.datagrams[..self.used];
        datagrams.sort_by_key(|frames| std::cmp::Reverse(frames.len()));
        let (mut segment, mut left) = (0, datagrams.len());
        for alike in datagrams.chunk_by(|one, next| one.len() == next.len()) {
            let bytes = alike[0].len();
            if segment < bytes || (segment - bytes) * alike.len() > MAX_PADDING_BYTES {
                segment = bytes;
            }
            for frames in alike {
                left -= 1;
                each(frames, if left == 0 { 0 } else { segment - bytes });
            }
        }
        datagrams.iter_mut().for_each(Vec::clear);
        if datagrams.iter().map(Vec::capacity).sum::<usize>() > KEPT_BYTES {
            self.datagrams.clear();
        }
        self.used = 0;
    }
}
