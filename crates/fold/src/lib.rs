//! Planning and running rewrites; checkpoints; garbage collection.
