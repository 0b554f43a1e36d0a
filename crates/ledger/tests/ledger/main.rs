#[path = "../common/mod.rs"]
mod common;
mod crowd;
mod faults;
mod founding;
mod late;
mod reach;
mod service;
