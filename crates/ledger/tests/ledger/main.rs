#[path = "../common/mod.rs"]
mod common;
mod crowd;
mod elections;
mod faults;
mod files;
mod founding;
mod history;
mod last_blocks;
mod late;
mod network;
mod partitions;
mod reach;
mod reads;
mod rejoining;
mod restoring;
mod service;
mod uploads;
