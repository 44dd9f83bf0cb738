//! Tablets: apply, key index, tombstones, packs, and the feed to readers.
