//! The values of hidden keys, which tell apart the rows of a table that has no primary key.
//!
//! A key is 128 bits. A statement starts from the present microsecond followed by 72 random bits, and counts up from there.
//! So two statements can meet only if they start in the same microsecond and draw nearly the same 72 bits. Nothing is stored
//! or agreed on, so no restart or restore can make a key come again. The time also keeps rows in the order of their insertion,
//! which lets files be sorted cheaply and compress well.
//!
//! A row gets its key once, when it is encoded. However often the commit is then sent, it upserts the same keys.

use silt_host::Host;

const RANDOM_BITS: u32 = 72;

pub struct HiddenKeys {
    next: u128,
}

impl HiddenKeys {
    pub fn new(host: &Host) -> Self {
        let random = u128::from(host.random.next_u64()) << 64 | u128::from(host.random.next_u64());
        Self { next: (host.clock.now_micros() as u128) << RANDOM_BITS | random >> (128 - RANDOM_BITS) }
    }

    pub fn take(&mut self) -> [u8; 16] {
        self.next = self.next.wrapping_add(1);
        self.next.to_be_bytes()
    }
}
