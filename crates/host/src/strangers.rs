//! Which connection gives way, when too many have proved nothing yet.
//!
//! The caller that has the most gives up its oldest. So a flood closes only its own connections, however slow another's login is.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};

/// Given each such connection's address and key, oldest first, returns the key of the one to close.
pub fn first_to_close<K>(mut strangers: impl Iterator<Item = (IpAddr, K)> + Clone) -> Option<K> {
    let mut counts = BTreeMap::<IpAddr, usize>::new();
    strangers.clone().for_each(|(address, _)| *counts.entry(caller_at(address)).or_default() += 1);
    let most = counts.values().max();
    strangers.find(|(address, _)| counts.get(&caller_at(*address)) == most).map(|(_, key)| key)
}

/// One machine may use all the addresses of an IPv6 subnet.
fn caller_at(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_caller_with_the_most_loses_its_oldest() {
        for (addresses, closed) in [
            ("", None),
            ("10.0.0.1 10.0.0.2", Some(0)),
            ("10.0.0.1 10.0.0.2 10.0.0.2", Some(1)),
            ("::ffff:10.0.0.1 ::ffff:10.0.0.2 ::ffff:10.0.0.2", Some(1)),
            ("fd00:0:0:1::1 fd00:0:0:2::1 fd00:0:0:2::2", Some(1)),
        ] {
            let strangers = addresses.split_whitespace().map(|address| address.parse().unwrap()).zip(0..);
            assert_eq!(first_to_close(strangers), closed, "{addresses}");
        }
    }
}
