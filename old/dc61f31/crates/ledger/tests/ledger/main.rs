#[path = "../common/mod.rs"]
mod common;
mod crowd;
mod elections;
mod faults;
mod files;
mod founding;
mod history;
mod late;
mod network;
mod partitions;
mod reach;
mod reads;
mod rejoining;
mod service;
mod uploads;
