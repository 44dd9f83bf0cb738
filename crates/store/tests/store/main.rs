//! The object client and the cache, from outside.
#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "these tests use real disks and sockets")]

mod back_ends;
mod cache;
mod requests;
