//! A set of global transaction ids, and how it fits in a position, which is one number.
//!
//! The position counts the transactions in the set. The catalog has the set as it once was, with the origin of the latest transaction
//! first, and all that the position has gained since belongs to that origin. So the catalog changes only when the origin does.
//!
//! ```text
//! in the catalog   b:1-7,a:1-100   is position 108
//! at position 120  b:1-19,a:1-100
//! ```

use bytes::BufMut;
use silt_core::{Error, Result};

use crate::socket::{malformed, number};

/// Every transaction of one origin, up to the last.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Gtid {
    /// A server's UUID in MySQL, and a domain in MariaDB.
    pub origin: u128,
    /// In MariaDB, the server that wrote the last.
    pub server: Option<u32>,
    pub last: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct GtidSet(Vec<Gtid>);

impl GtidSet {
    pub fn parse(text: &str) -> Result<Self> {
        let one = |text: &str| match (text.split_once(':'), &Vec::from_iter(text.split('-'))[..]) {
            (Some((uuid, range)), _) => {
                let last =
                    if range == "1" { Some(1) } else { range.strip_prefix("1-").and_then(|last| last.parse().ok()) };
                let last = last.ok_or_else(|| {
                    Error::retry(format!("the server's GTIDs have a gap or a tag, which is not supported: {text}"))
                })?;
                Ok(Gtid {
                    origin: u128::from_str_radix(&uuid.replace('-', ""), 16).map_err(|_| malformed())?,
                    server: None,
                    last,
                })
            }
            (None, [domain, server, last]) => {
                Ok(Gtid { origin: number(domain)?, server: Some(number(server)?), last: number(last)? })
            }
            _ => Err(malformed()),
        };
        text.split(',').map(str::trim).filter(|text| !text.is_empty()).map(one).collect::<Result<_>>().map(Self)
    }

    pub fn position(&self) -> u64 {
        self.0.iter().fold(1, |sum, gtid| sum.saturating_add(gtid.last))
    }

    pub fn advanced_to(mut self, position: u64) -> Self {
        let gained = position.saturating_sub(self.position());
        self.0.iter_mut().take(1).for_each(|first| first.last += gained);
        self
    }

    /// The last transaction of each origin.
    pub fn lasts(&self) -> &[Gtid] {
        &self.0
    }

    /// The set in which this is the next transaction of its origin.
    pub fn before(&self, gtid: &Gtid) -> Self {
        let others = self.0.iter().filter(|own| own.origin != gtid.origin).cloned();
        Self(others.chain((gtid.last > 1).then(|| Gtid { last: gtid.last - 1, ..*gtid })).collect())
    }

    pub fn has_gap_before(&self, gtid: &Gtid) -> bool {
        gtid.last > 1 && !self.has(&Gtid { last: gtid.last - 1, ..*gtid })
    }

    pub fn has(&self, gtid: &Gtid) -> bool {
        self.0.iter().any(|own| own.origin == gtid.origin && own.last >= gtid.last)
    }

    /// A replica of MariaDB that logs anything itself gives that the number of one of its primary's transactions.
    pub fn covers(&self, other: &Self) -> bool {
        other
            .0
            .iter()
            .all(|gtid| self.0.iter().any(|own| own == gtid || (own.origin == gtid.origin && own.last > gtid.last)))
    }

    /// Returns whether the origin has changed, or `None` if the transaction is out of order. Only MariaDB may skip numbers.
    pub fn add(&mut self, gtid: Gtid) -> Option<bool> {
        if self.has(&gtid) || (gtid.server.is_none() && self.has_gap_before(&gtid)) {
            return None;
        }
        let has_changed = self.0.first().is_none_or(|first| (first.origin, first.server) != (gtid.origin, gtid.server));
        self.0.retain(|own| own.origin != gtid.origin);
        self.0.insert(0, gtid);
        Some(has_changed)
    }

    /// As MySQL's request for its log has it.
    pub fn encoded(&self) -> Vec<u8> {
        let mut out = (self.0.len() as u64).to_le_bytes().to_vec();
        for gtid in &self.0 {
            out.put_u128(gtid.origin);
            [1, 1, gtid.last.saturating_add(1)].into_iter().for_each(|field| out.put_u64_le(field));
        }
        out
    }

    pub fn text(&self) -> String {
        let one = |Gtid { origin, server, last }: &Gtid| match server {
            Some(server) => format!("{origin}-{server}-{last}"),
            None => format!("{origin:032x}:1-{last}"),
        };
        Vec::from_iter(self.0.iter().map(one)).join(",")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_and_the_set_at_the_last_change_of_origin_give_the_whole_set() {
        let (mut set, of_b) = (GtidSet::parse("a:1-100").unwrap(), |last| Gtid { origin: 0xb, server: None, last });
        assert_eq!(set.add(of_b(1)), Some(true));
        let saved = set.text();
        assert_eq!([2, 3, 3, 5].map(|last| set.add(of_b(last))), [Some(false), Some(false), None, None]);
        assert_eq!(GtidSet::parse(&saved).unwrap().advanced_to(set.position()), set);
    }
}
