//! Printing that cannot end the process, as `println!` does on a full disk or a closed pipe.

use std::{
    fmt::Arguments,
    io::{self, Write},
};

/// Prints a line that the command was asked for, and gives the write's result.
macro_rules! show {
    ($($line:tt)*) => { $crate::output::to_stdout(format_args!($($line)*)) };
}

/// Tells what the command has done. That stands whether or not it can be told, so it never fails the command.
macro_rules! say {
    ($($line:tt)*) => { $crate::output::to_either(format_args!($($line)*)) };
}

/// Prints a line to standard error, if it can.
macro_rules! remark {
    ($($line:tt)*) => { $crate::output::to_stderr(format_args!($($line)*)) };
}

pub fn to_stdout(line: Arguments) -> io::Result<()> {
    writeln!(io::stdout(), "{line}")
}

pub fn to_stderr(line: Arguments) {
    _ = writeln!(io::stderr(), "{line}");
}

pub fn to_either(line: Arguments) {
    to_stdout(line).unwrap_or_else(|_| to_stderr(line));
}
