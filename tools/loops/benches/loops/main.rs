//! Times each hot loop on one thread, beside its *floor*: a bare loop that gets the same result with none of the generality.
//!
//! ```text
//! make loops LOOPS="apply index" SEED=7
//! ```
//!
//! Each module makes [`orders`], runs the product's own code on them, and checks what comes out. `docs/performance.md` has the method.

mod apply;
mod copy;
mod database;
mod index;
mod orders;
mod rollup;
mod scan;
mod timing;

use anyhow::{Context, Result, bail};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// It takes the seed of its data.
type Loop = fn(u64) -> Result<()>;

const LOOPS: [(&str, Loop); 5] =
    [("copy", copy::run), ("apply", apply::run), ("index", index::run), ("scan", scan::run), ("rollup", rollup::run)];

fn main() -> Result<()> {
    let names = LOOPS.map(|(name, _)| name);
    // Cargo adds `--bench`.
    let wanted = Vec::from_iter(std::env::args().skip(1).filter(|argument| argument != "--bench"));
    if let Some(unknown) = wanted.iter().find(|name| !names.contains(&name.as_str())) {
        bail!("there is no loop {unknown:?}; there are {}", names.join(", "));
    }
    let seed = match std::env::var("SEED") {
        Ok(seed) => seed.parse().context("SEED must be a whole number")?,
        Err(_) => rand::random::<u32>().into(),
    };
    timing::print_heading(seed);
    for (name, run) in LOOPS {
        if wanted.is_empty() || wanted.iter().any(|wanted| wanted == name) {
            run(seed).with_context(|| format!("the loop {name} failed"))?;
        }
    }
    Ok(())
}
