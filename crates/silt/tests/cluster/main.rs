//! The real binary, through a real client. All such tests share this one program, because each link is slow.

mod harness;
mod wire;

mod benchmark;
mod commands;
mod durability;
mod protocol;
mod races;
mod scans;
mod sql;
mod tpch;
mod workers;
mod writes;
