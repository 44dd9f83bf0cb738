//! The real binary, through a real client. All such tests share this one program, because each link is slow.

mod damage;
mod harness;
mod load;
mod upkeep;
mod warming;
mod wire;

mod benchmark;
mod chaos;
mod commands;
mod delta_nodes;
mod durability;
mod elastic;
mod fused;
mod hedging;
mod local_files;
mod log_disks;
mod logins;
mod memory;
mod memory_limit;
mod objects;
mod outages;
mod plans;
mod privileges;
mod protocol;
mod query_cost;
mod races;
mod reuse;
mod rosters;
mod scans;
mod sql;
mod tls;
mod tpch;
mod upgrades;
mod workers;
mod writes;
