//! Spare memory after a vector's codes, so that a vector which keeps growing is seldom copied.
//!
//! Each longer vector shares the memory of the one that it extends, and sees only its own prefix:
//!
//! ```text
//! first    a b c
//! second   a b c d e
//! room     a b c d e . . . .      only the second may be extended in place
//! ```
//!
//! No byte is written twice, and none is read until it has been written, so every vector stays immutable.

use std::mem::MaybeUninit;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::buffer::{Buffer, ScalarBuffer};

use super::Code;

#[derive(Debug)]
pub(super) struct CodeRoom {
    /// It is made of words so that codes of every width are aligned.
    memory: NonNull<[MaybeUninit<u64>]>,
    /// How many bytes someone has claimed the right to write.
    claimed_bytes: AtomicUsize,
}

// SAFETY: it owns its memory, and each byte is written only by the one thread that has claimed it.
unsafe impl Send for CodeRoom {}
// SAFETY: as above.
unsafe impl Sync for CodeRoom {}

impl CodeRoom {
    pub fn new(size_bytes: usize) -> Arc<Self> {
        let memory = NonNull::from(Box::leak(Box::new_uninit_slice(size_bytes.div_ceil(size_of::<u64>()))));
        Arc::new(Self { memory, claimed_bytes: AtomicUsize::new(0) })
    }

    pub fn size_bytes(&self) -> usize {
        self.memory.len() * size_of::<u64>()
    }

    /// Returns `before` followed by `more`. It is `None` unless `before` is all that has been put here, and `more` fits.
    pub fn append<C: Code>(self: &Arc<Self>, before: &[u8], more: &[C]) -> Option<ScalarBuffer<C>> {
        let start = self.memory.cast::<u8>();
        let more = bytemuck::cast_slice::<C, u8>(more);
        let end = before.len() + more.len();
        let is_ours = before.is_empty() || before.as_ptr() == start.as_ptr().cast_const();
        if !is_ours || end > self.size_bytes() || !before.len().is_multiple_of(size_of::<C>()) {
            return None;
        }
        self.claimed_bytes.compare_exchange(before.len(), end, Ordering::Relaxed, Ordering::Relaxed).ok()?;
        // SAFETY: the bytes from `before.len()` to `end` are within the memory, and this call alone has claimed them. Those before
        // them have been written, since the caller has them as a slice. The buffer keeps the memory alive.
        let buffer = unsafe {
            start.add(before.len()).as_ptr().copy_from_nonoverlapping(more.as_ptr(), more.len());
            Buffer::from_custom_allocation(start, end, self.clone())
        };
        Some(buffer.into())
    }
}

impl Drop for CodeRoom {
    fn drop(&mut self) {
        // SAFETY: it was leaked by `new`, and every buffer that points into it has been dropped.
        drop(unsafe { Box::from_raw(self.memory.as_ptr()) });
    }
}
