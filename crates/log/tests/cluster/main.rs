//! Three real log nodes on simulated machines, with time paused. Times here are simulated, and so exact.

mod admission;
mod copies;
mod failover;
mod harness;
mod losses;
mod many_clients;
mod pledges;
mod random_faults;
mod recovery;
mod replacements;
mod replication;
mod serving;
