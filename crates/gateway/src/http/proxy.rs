//! A player's address, as a proxy in front of the public port reports it.

use crate::Gateway;
use axum::http::HeaderMap;
use std::{net::IpAddr, sync::atomic::Ordering::Relaxed};

/// `None` if the request counts as the connection's own, like a load balancer's health check.
pub fn forwarded_for(gateway: &Gateway, headers: &HeaderMap) -> Option<IpAddr> {
    let list = headers.get_all("x-forwarded-for").iter().next_back();
    let list = list.filter(|_| gateway.config.limits.trust_forwarded_for)?;
    let address = last_address(list.as_bytes());
    if address.is_none() {
        gateway.counters.bad_forwarded_for.fetch_add(1, Relaxed);
    }
    address
}

/// A proxy appends the address that it saw, some with its port. All before is the sender's own claim.
fn last_address(list: &[u8]) -> Option<IpAddr> {
    let last = str::from_utf8(list.rsplit(|&byte| byte == b',').next()?).ok()?.trim();
    let parse = |text: &str| text.trim_matches(['[', ']']).parse().ok();
    parse(last).or_else(|| parse(last.rsplit_once(':')?.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_read_in_each_form_that_proxies_write() {
        for (list, address) in [
            ("192.0.2.1", "192.0.2.1"),
            ("192.0.2.9, 192.0.2.1:50000", "192.0.2.1"),
            ("::ffff:192.0.2.1", "::ffff:192.0.2.1"),
            ("2001:db8::1", "2001:db8::1"),
            ("[2001:db8::1]", "2001:db8::1"),
            ("[2001:db8::1]:443", "2001:db8::1"),
            ("2001:db8::1:50000", "2001:db8::1"),
        ] {
            assert_eq!(last_address(list.as_bytes()), Some(address.parse().unwrap()), "{list}");
        }
        assert_eq!(last_address(b"192.0.2.9, unknown"), None, "the sender's claim is never taken");
    }
}
