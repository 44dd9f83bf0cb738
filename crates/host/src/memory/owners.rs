//! Remembers which account each large block was charged to.
//!
//! A header in the block would push a vector of exactly 64 KiB into the allocator's next size class. So the owners are in
//! a table beside the heap, indexed by address like a page table. Two large blocks cannot start within
//! [`LARGE_BLOCK_BYTES`] of each other, so each has a slot to itself.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use super::account::{Account, MemoryAccount};

/// A column of one batch is at least this large, unless its values are narrower than four bytes.
pub(super) const LARGE_BLOCK_BYTES: usize = 32 << 10;
/// A leaf covers 8 GiB of addresses, and the root 256 TiB. A block beyond that is charged to nobody.
const LEAF_SLOTS: usize = 1 << 18;
const ROOT_SLOTS: usize = 1 << 15;

type Leaf = [AtomicPtr<Account>; LEAF_SLOTS];

static ROOT: [AtomicPtr<Leaf>; ROOT_SLOTS] = [const { AtomicPtr::new(null_mut()) }; ROOT_SLOTS];

/// Charges a large block that has just been allocated.
pub(super) fn charge(block: *mut u8, bytes: usize, account: &MemoryAccount) {
    if let Some(slot) = slot_of(block, true) {
        account.0.large_bytes.fetch_add(bytes as i64, Relaxed);
        account.note_growth();
        slot.store(Arc::into_raw(account.0.clone()).cast_mut(), Release);
    }
}

/// Credits a large block to its owner, if it has one. Call it before the block is freed, while its address is still ours.
pub(super) fn credit(block: *mut u8, bytes: usize) {
    let Some(slot) = slot_of(block, false) else { return };
    let owner = slot.load(Acquire);
    if !owner.is_null() {
        slot.store(null_mut(), Release);
        // SAFETY: `charge` left this reference in the slot, and only the thread that frees the block takes it out.
        let owner = unsafe { Arc::from_raw(owner) };
        owner.large_bytes.fetch_sub(bytes as i64, Relaxed);
    }
}

fn slot_of(block: *mut u8, may_add_leaf: bool) -> Option<&'static AtomicPtr<Account>> {
    let index = block.addr() / LARGE_BLOCK_BYTES;
    let root_slot = ROOT.get(index / LEAF_SLOTS)?;
    let mut leaf = root_slot.load(Acquire);
    if leaf.is_null() && may_add_leaf {
        leaf = add_leaf(root_slot);
    }
    // SAFETY: a leaf is never freed, and zeroes are null pointers.
    Some(&unsafe { leaf.as_ref() }?[index % LEAF_SLOTS])
}

/// Leaves come from the system's allocator, because this runs inside the global one.
#[cold]
fn add_leaf(root_slot: &AtomicPtr<Leaf>) -> *mut Leaf {
    let layout = Layout::new::<Leaf>();
    // SAFETY: the layout is not empty.
    let ours = unsafe { System.alloc_zeroed(layout) };
    match root_slot.compare_exchange(null_mut(), ours.cast(), AcqRel, Acquire) {
        Ok(_) => ours.cast(),
        Err(theirs) => {
            if !ours.is_null() {
                // SAFETY: it was allocated just above, and nobody else has seen it.
                unsafe { System.dealloc(ours, layout) };
            }
            theirs
        }
    }
}
