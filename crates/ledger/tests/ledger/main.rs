#[path = "../common/mod.rs"]
mod common;
mod faults;
mod late;
mod reach;
mod service;
