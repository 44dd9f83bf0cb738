//! Feeds damaged input to decoders. None may panic, hang, or allocate out of all proportion to its input.
//!
//! A fuzz target is a unit test whose name starts with `fuzz_`, or one in a `formats` module, so it can reach private
//! code. In `make test` it tries a fixed series of mutations of its examples. In `make fuzz` the same test is driven by
//! libFuzzer, guided by coverage.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

const MOST_ALLOCATED_BYTES: usize = 64 << 20;

/// Calls `decode` on the valid `examples`, and then on damaged ones.
pub fn fuzz(examples: &[Vec<u8>], mut decode: impl FnMut(&[u8])) {
    let mut bounded = |input: &[u8]| {
        LARGEST.set(0);
        decode(input);
        assert!(LARGEST.get() <= MOST_ALLOCATED_BYTES, "{} bytes were allocated for {input:?}", LARGEST.get());
    };
    examples.iter().for_each(|example| bounded(example));
    explore(examples, &mut bounded);
}

/// Mends the checksum that ends an envelope, so that damage gets past it and reaches the decoder behind.
pub fn reseal(envelope: &[u8]) -> Vec<u8> {
    let summed = &envelope[..envelope.len().saturating_sub(4)];
    [summed, &crc32fast::hash(summed).to_le_bytes()].concat()
}

#[cfg(not(feature = "libfuzzer"))]
fn explore(examples: &[Vec<u8>], decode: &mut dyn FnMut(&[u8])) {
    use rand::{Rng, SeedableRng};
    const MUTATIONS: usize = 20_000;
    const EXTREMES: [&[u8]; 5] =
        [&[0], &[0xff; 4], &[0x7f, 0xff, 0xff, 0xff], &[0xff, 0xff, 0xff, 0xff, 0x07], &[0xff; 9]];
    let mut random = rand::rngs::StdRng::seed_from_u64(0);
    for example in examples.iter().cycle().take(MUTATIONS) {
        let mut input = example.clone();
        for _ in 0..random.random_range(1..4) {
            let start = random.random_range(0..=input.len());
            let end = input.len().min(start + random.random_range(0..5));
            let replacement = match random.random_range(0..4) {
                0 => Vec::new(),
                1 => EXTREMES[random.random_range(0..EXTREMES.len())].to_vec(),
                2 => example.iter().copied().skip(random.random_range(0..=example.len())).take(end - start).collect(),
                _ => (start..end).map(|_| random.random()).collect(),
            };
            input.splice(start..end, replacement);
        }
        decode(&input);
    }
}

/// Ends the process. `FUZZ_ARGUMENTS` are libFuzzer's, and begin with the corpus folder.
#[cfg(feature = "libfuzzer")]
fn explore(examples: &[Vec<u8>], decode: &mut dyn FnMut(&[u8])) {
    use std::ffi::{CString, c_char, c_int};

    use libfuzzer_sys as _;

    type Callback = extern "C" fn(*const u8, usize) -> c_int;
    unsafe extern "C" {
        fn LLVMFuzzerRunDriver(count: *mut c_int, arguments: *mut *const *const c_char, callback: Callback) -> c_int;
    }
    thread_local!(static DECODE: Cell<*mut ()> = const { Cell::new(std::ptr::null_mut()) });
    extern "C" fn callback(data: *const u8, len: usize) -> c_int {
        // SAFETY: libFuzzer calls this on the thread that `explore` is blocked on, with `len` bytes at `data`.
        unsafe { (*DECODE.get().cast::<&mut dyn FnMut(&[u8])>())(std::slice::from_raw_parts(data, len)) };
        0
    }

    let line = format!("fuzz {}", std::env::var("FUZZ_ARGUMENTS").expect("`make fuzz` sets it"));
    let words: Vec<_> = line.split_whitespace().collect();
    for (index, example) in examples.iter().enumerate() {
        std::fs::write(format!("{}/example-{index}", words[1]), example).expect("the corpus folder exists");
    }
    let words: Vec<_> = words.into_iter().map(|word| CString::new(word).expect("it has no NUL")).collect();
    let pointers: Vec<_> = words.iter().map(|word| word.as_ptr()).chain([std::ptr::null()]).collect();
    let mut decode = decode;
    DECODE.set((&raw mut decode).cast());
    // SAFETY: the arguments are C strings in a null-ended array, and all outlive the call.
    unsafe { LLVMFuzzerRunDriver(&mut (words.len() as c_int), &mut pointers.as_ptr(), callback) };
}

thread_local!(static LARGEST: Cell<usize> = const { Cell::new(0) });

/// Notes each thread's largest allocation. One that is never touched would otherwise go unnoticed.
struct Watchful;

#[global_allocator]
static ALLOCATOR: Watchful = Watchful;

// SAFETY: the system's allocator does all the work.
unsafe impl GlobalAlloc for Watchful {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST.set(LARGEST.get().max(layout.size()));
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[cfg(all(test, not(feature = "libfuzzer")))]
mod tests {
    #[test]
    #[should_panic = "bytes were allocated"]
    fn a_trusted_length_is_caught() {
        super::fuzz(&[vec![0, 0, 0, 1]], |input| {
            let length = input.first_chunk().map_or(0, |length| u32::from_be_bytes(*length));
            std::hint::black_box(Vec::<u8>::with_capacity(length as usize / 16));
        });
    }
}
