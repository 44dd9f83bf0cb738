//! Compiles mimalloc without its largest pages. `journal/padding-and-pages.md` has what that saves.
//!
//! `libmimalloc-sys` has no feature for that, and `CFLAGS` would reach every other C library too. So its sources are compiled
//! again here. This library comes first in the link, and has every symbol, so the other is never used. A test in `allocator.rs` checks that.

use std::env;
use std::path::PathBuf;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let headers = PathBuf::from(env::var_os("DEP_MIMALLOC_INCLUDE_DIR").expect("libmimalloc-sys names its headers"));
    cc::Build::new()
        .file(headers.join("../src/static.c"))
        .include(&headers)
        .define("MI_ENABLE_LARGE_PAGES", "0")
        .define("MI_DEBUG", "0")
        .define("MI_BUILD_RELEASE", None)
        .define("NDEBUG", None)
        .flag_if_supported("-ftls-model=initial-exec")
        .opt_level(3)
        .warnings(false)
        .compile("mimalloc_with_small_pages");
}
