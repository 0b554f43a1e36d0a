#[path = "../common/mod.rs"]
mod common;
mod crowd;
mod faults;
mod late;
mod reach;
mod service;
