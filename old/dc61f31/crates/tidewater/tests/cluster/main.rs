//! The `tidewater` program, run as real processes on loopback.

mod admission;
mod attendance;
mod devnet;
mod disks;
mod doctor;
mod harness;
mod hosts;
mod joining;
mod operators;
mod ordered;
mod orders;
mod owners;
mod queue;
mod releases;
mod restarts;
mod surroundings;
mod terms;
mod typing;
mod users;
mod victims;
mod waiting;
