//! Puts bad frames right from their second copies.
//!
//! They may be of a sync that was torn and never reported. Keeping those is as safe as if that sync had ended.

use std::io;

use crate::{
    Mode,
    disk::{is_damage, is_lack_of_room},
    folder::{Folder, Name, readable},
    frame::Reader,
};

impl Folder {
    pub fn has_copy(&self, name: Name, offset: u32) -> io::Result<bool> {
        Ok(readable(Reader::default().copy(self, name, offset))?.is_some())
    }

    /// Mends the frames from `offset` on, as far as one copy of each is whole. Says whether the first was bad and is no more.
    pub fn mend(&self, name: Name, offset: u32) -> io::Result<bool> {
        let (mut frames, mut copies, mut repairs, mut at) = (Reader::default(), Reader::default(), Vec::new(), offset);
        loop {
            if let Some(frame) = readable(frames.frame(self, name, at))? {
                if at == offset {
                    return Ok(false);
                }
                at = frame.end;
            } else if let Some(copy) = readable(copies.copy(self, name, at))? {
                repairs.push((at, copy.to_vec()));
                at += copy.len() as u32;
            } else if at == offset {
                return Ok(false);
            } else {
                break;
            }
        }
        let path = self.segment(name);
        tracing::warn!(file = %path.display(), offset, "mending a torn or damaged record from its second copy");
        let write = || {
            let file = self.disk.open(&path, Mode::Write)?;
            repairs.iter().try_for_each(|(at, bytes)| file.write_at((*at).into(), bytes))?;
            file.sync()
        };
        match write() {
            Err(error) if is_lack_of_room(&error) || is_damage(&error) => Ok(false),
            Err(error) => Err(error),
            Ok(()) => Ok(readable(Reader::default().frame(self, name, offset))?.is_some()),
        }
    }
}
