//! Maps the program's code in huge pages.
//!
//! A thread that has just woken runs through hundreds of small pages of code, and has to translate the address of each anew.
//! The program's build script aligns the code. See journal/pages.md.

use std::{fs, io, ops::Range, thread};

/// The first process to ask after the program was installed takes about 100 ms, so a thread does it aside. Older kernels and some
/// file systems refuse, which costs only speed.
pub fn use_huge_pages() -> io::Result<()> {
    let collapse = || {
        let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
        if let Some(code) = mapping_of(&maps, use_huge_pages as *const () as usize) {
            // SAFETY: this advice changes no contents, and the code stays mapped.
            unsafe { libc::madvise(code.start as *mut _, code.len(), libc::MADV_COLLAPSE) };
        }
    };
    thread::Builder::new().name("code".into()).spawn(collapse).map(drop)
}

fn mapping_of(maps: &str, address: usize) -> Option<Range<usize>> {
    let range = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    maps.lines().filter_map(range).find(|range| range.contains(&address))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mapping_that_holds_an_address_is_found() {
        let maps =
            "5500-7a00 r--p 00000000 fe:00 53 /bin/tide-water\n7c00-9f00 r-xp 00002500 fe:00 53 /bin/tide-water\n";
        assert_eq!([0x7b00, 0x7c00].map(|address| mapping_of(maps, address)), [None, Some(0x7c00..0x9f00)]);
    }
}
