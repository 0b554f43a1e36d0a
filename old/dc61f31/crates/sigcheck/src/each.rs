//! Loops that are unrolled whatever the optimiser thinks, so that arrays of registers never go through memory.

/// The array of `$body` for each `$n` below `$count`, as straight-line code.
macro_rules! each {
    ($n:ident < 2 => $body:expr) => { $crate::each::each!($n in 0 1 => $body) };
    ($n:ident < 4 => $body:expr) => { $crate::each::each!($n in 0 1 2 3 => $body) };
    ($n:ident < 5 => $body:expr) => { $crate::each::each!($n in 0 1 2 3 4 => $body) };
    ($n:ident < 10 => $body:expr) => { $crate::each::each!($n in 0 1 2 3 4 5 6 7 8 9 => $body) };
    ($n:ident < 8 => $body:expr) => { $crate::each::each!($n in 0 1 2 3 4 5 6 7 => $body) };
    ($n:ident in $($value:literal)* => $body:expr) => { [$({ let $n: usize = $value; $body }),*] };
}
pub(crate) use each;
