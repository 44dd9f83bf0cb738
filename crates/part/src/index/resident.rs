//! The pages of an index that are in memory. Each hangs from its parent, so reaching one takes no look-up and no lock
//! of its own.
//!
//! All of a node's indexes draw on one [`PageBudget`]. A page that does not fit is used and dropped, so the bound always
//! holds. The owner makes room by the clock algorithm: a use warms a page, and each pass cools it, or drops it if cold.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::sync::{Arc, OnceLock};

use super::page::Page;
use crate::prefetch;

/// How many passes a page that was in heavy use outlives.
const HOTTEST: u8 = 3;

/// The memory that some indexes share for their pages.
#[derive(Debug)]
pub struct PageBudget {
    limit_bytes: u64,
    used_bytes: AtomicU64,
}

impl PageBudget {
    pub fn new(limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self { limit_bytes, used_bytes: AtomicU64::new(0) })
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// Whether it is time to cool some indexes.
    pub fn is_nearly_full(&self) -> bool {
        self.used_bytes() > self.limit_bytes - self.limit_bytes / 8
    }

    pub(super) fn is_half_full(&self) -> bool {
        self.used_bytes() >= self.limit_bytes / 2
    }

    fn reserve(self: &Arc<Self>, bytes: u64) -> Option<PageReservation> {
        let grow = |used: u64| used.checked_add(bytes).filter(|&used| used <= self.limit_bytes);
        self.used_bytes
            .fetch_update(Relaxed, Relaxed, grow)
            .ok()
            .map(|_| PageReservation { budget: self.clone(), bytes })
    }
}

struct PageReservation {
    budget: Arc<PageBudget>,
    bytes: u64,
}

impl Drop for PageReservation {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

pub struct ResidentPage {
    pub page: Page,
    pub children: Children,
    heat: AtomicU8,
    _reservation: PageReservation,
}

impl ResidentPage {
    #[inline]
    pub fn warm(&self) {
        let heat = self.heat.load(Relaxed);
        if heat < HOTTEST {
            self.heat.store(heat + 1, Relaxed);
        }
    }
}

/// A link to each child of a page. It is empty while the child is not in memory.
#[derive(Default)]
pub struct Children {
    links: Box<[ChildLink]>,
    /// The head of each child's first key, which is nearly always enough to choose among them.
    heads: Box<[u64]>,
}
type ChildLink = OnceLock<Box<ResidentPage>>;

impl Children {
    /// A single link, for a root.
    pub fn lone() -> Self {
        Self { links: Box::new([ChildLink::new()]), heads: Box::default() }
    }

    fn of(parent: &Page) -> Self {
        Self { links: (0..parent.len()).map(|_| ChildLink::new()).collect(), heads: parent.heads() }
    }

    #[inline]
    pub fn heads(&self) -> &[u64] {
        &self.heads
    }

    #[inline]
    pub fn prefetch(&self, index: usize) {
        prefetch(&self.links[index]);
    }

    /// Does not read the child, or count as a use of it.
    #[inline]
    pub fn peek(&self, index: usize) -> Option<&ResidentPage> {
        self.links[index].get().map(|child| &**child)
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&ResidentPage> {
        let child = self.peek(index)?;
        child.warm();
        Some(child)
    }

    /// Gives the page back if there is no room for it.
    #[expect(clippy::result_large_err)]
    pub fn keep(
        &self,
        index: usize,
        page: Page,
        is_parent: bool,
        budget: &Arc<PageBudget>,
    ) -> Result<&ResidentPage, Page> {
        let children_bytes = if is_parent { page.len() * size_of::<(ChildLink, u64)>() } else { 0 };
        let bytes = size_of::<ResidentPage>() + page.size_bytes() + children_bytes;
        let Some(_reservation) = budget.reserve(bytes as u64) else { return Err(page) };
        let children = if is_parent { Children::of(&page) } else { Children::default() };
        Ok(self.links[index]
            .get_or_init(|| Box::new(ResidentPage { page, children, heat: AtomicU8::new(0), _reservation })))
    }

    /// One pass of the clock. A branch is used whenever one of its leaves is, so filters are the last to go.
    pub fn cool(&mut self) {
        for link in &mut self.links {
            let Some(child) = link.get_mut() else { continue };
            if let Some(heat) = child.heat.get_mut().checked_sub(1) {
                *child.heat.get_mut() = heat;
                child.children.cool();
            } else {
                link.take();
            }
        }
    }
}
