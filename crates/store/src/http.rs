//! The HTTP client for every bucket. It is the library's, but follows no redirect.
//!
//! A redirect could lead `COPY` to a place that it may not use. And a `PUT` that is answered with `303` would be followed
//! with a `GET`, whose success would be taken for that of the put.

use std::net::SocketAddr;
use std::time::Duration;

use object_store::client::{HttpClient, HttpConnector};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Certificate, Client, NoProxy, Proxy, redirect};
use silt_core::settings::parse_duration;
use silt_host::Random;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct NoRedirects;

impl HttpConnector for NoRedirects {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = client(options).map(HttpClient::new);
        client.map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })
    }
}

/// S3's name has many addresses, each with a bandwidth of its own. Connections that are opened together get the same list, and would
/// all take its first, so that even a hedge would go to the server that is slow.
struct ShuffledAddresses(Random);

impl ShuffledAddresses {
    fn shuffle(random: &Random, addresses: impl Iterator<Item = SocketAddr>) -> Addrs {
        let mut addresses = Vec::from_iter(addresses);
        // The system has put the family that it can reach first.
        let prefers_ipv4 = addresses.first().is_some_and(SocketAddr::is_ipv4);
        addresses.sort_by_cached_key(|address| (address.is_ipv4() != prefers_ipv4, random.next_u64()));
        Box::new(addresses.into_iter())
    }
}

impl Resolve for ShuffledAddresses {
    fn resolve(&self, name: Name) -> Resolving {
        let random = self.0.clone();
        Box::pin(async move { Ok(Self::shuffle(&random, tokio::net::lookup_host((name.as_str(), 0)).await?)) })
    }
}

/// It heeds the `AWS_*` variables that say how to reach the store. The deadlines of requests are ours.
fn client(options: &ClientOptions) -> reqwest::Result<Client> {
    let option = |key| options.get_config_value(&key);
    let is_on = |text: String| ["1", "true", "on", "yes", "y"].contains(&text.to_lowercase().as_str());
    let connect_timeout = option(ClientConfigKey::ConnectTimeout).and_then(|text| parse_duration(&text).ok());
    let mut builder = Client::builder()
        .redirect(redirect::Policy::none())
        .dns_resolver(ShuffledAddresses(Random::from_os()).into())
        .user_agent(option(ClientConfigKey::UserAgent).unwrap_or("silt".into()))
        .connect_timeout(connect_timeout.unwrap_or(CONNECT_TIMEOUT))
        .danger_accept_invalid_certs(option(ClientConfigKey::AllowInvalidCertificates).is_some_and(is_on))
        // The library forbids plain HTTP where it exchanges a token for credentials.
        .https_only(!option(ClientConfigKey::AllowHttp).is_some_and(is_on))
        .http1_only();
    if let Some(url) = option(ClientConfigKey::ProxyUrl) {
        let excluded = option(ClientConfigKey::ProxyExcludes).and_then(|hosts| NoProxy::from_string(&hosts));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
        if let Some(pem) = option(ClientConfigKey::ProxyCaCertificate) {
            builder = builder.add_root_certificate(Certificate::from_pem(pem.as_bytes())?);
        }
    }
    builder.build()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn connections_begin_with_every_address_of_the_preferred_family() {
        let listed = ["127.0.0.1:0", "[::1]:0", "127.0.0.2:0", "127.0.0.3:0"].map(|it| it.parse().unwrap());
        let random = Random::seeded(1);
        let orders =
            Vec::from_iter((0..50).map(|_| Vec::from_iter(ShuffledAddresses::shuffle(&random, listed.into_iter()))));
        assert!(orders.iter().all(|order| order.len() == 4 && order[3] == listed[1]));
        assert_eq!(BTreeSet::from_iter(orders.iter().map(|order| order[0])).len(), 3);
    }
}
