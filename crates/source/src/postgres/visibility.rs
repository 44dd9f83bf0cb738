//! Which of PostgreSQL's transactions a snapshot sees. The stream and the catalog give only the low 32 bits of their ids.

use silt_core::Result;

use crate::socket::{malformed, number};

pub(crate) struct Visibility {
    /// No transaction from this one on had ended.
    next: u32,
    running: Vec<u32>,
}

impl Visibility {
    /// Reads a `pg_snapshot`.
    pub fn parse(text: &str) -> Result<Self> {
        let ids = text.split([':', ',']).skip(1).filter(|id| !id.is_empty());
        let mut ids = ids.map(|id| number::<u64>(id).map(|id| id as u32));
        Ok(Self { next: ids.next().ok_or_else(malformed)??, running: ids.collect::<Result<_>>()? })
    }

    /// The transaction must have committed, and be one that a slot can still send.
    pub fn sees(&self, transaction: u32) -> bool {
        (transaction.wrapping_sub(self.next) as i32) < 0 && !self.running.contains(&transaction)
    }

    /// Whether the writer of a visible row is `transaction`, or got its id later, as a part of that transaction would.
    pub fn is_since(&self, writer: u32, transaction: u32) -> bool {
        writer.wrapping_sub(transaction) < self.next.wrapping_sub(transaction)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_wrap_around() {
        let visibility = Visibility::parse("4294967290:4294967301:4294967290,4294967299").unwrap();
        assert_eq!([4294967290, 4294967291, 3, 4, 5].map(|id| visibility.sees(id)), [false, true, false, true, false]);
        let is_since = |writer| visibility.is_since(writer, 4294967291);
        assert_eq!([4294967289, 4294967291, 4, 900].map(is_since), [false, true, true, false]);
    }
}
