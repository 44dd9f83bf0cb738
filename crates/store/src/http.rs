//! The HTTP client for every bucket. It is the library's, but follows no redirect.
//!
//! A redirect could lead `COPY` to a place that it may not use. And a `PUT` that is answered with `303` would be followed
//! with a `GET`, whose success would be taken for that of the put.

use std::time::Duration;

use object_store::client::{HttpClient, HttpConnector};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::{Certificate, Client, NoProxy, Proxy, redirect};
use silt_core::settings::parse_duration;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(crate) struct NoRedirects;

impl HttpConnector for NoRedirects {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = client(options).map(HttpClient::new);
        client.map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })
    }
}

/// It heeds the `AWS_*` variables that say how to reach the store. The deadlines of requests are ours.
fn client(options: &ClientOptions) -> reqwest::Result<Client> {
    let option = |key| options.get_config_value(&key);
    let is_on = |text: String| ["1", "true", "on", "yes", "y"].contains(&text.to_lowercase().as_str());
    let connect_timeout = option(ClientConfigKey::ConnectTimeout).and_then(|text| parse_duration(&text).ok());
    let mut builder = Client::builder()
        .redirect(redirect::Policy::none())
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
