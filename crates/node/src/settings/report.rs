//! Asks running nodes for their settings, which each serves as JSON at `/settings` on its HTTP port.

use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use reqwest::Client;
use silt_core::settings::ReportedSetting;
use silt_query::FetchSettings;

const TIMEOUT: Duration = Duration::from_secs(2);

pub fn client() -> Result<Client> {
    Ok(Client::builder().no_proxy().timeout(TIMEOUT).pool_max_idle_per_host(0).build()?)
}

/// The settings of the node with this HTTP address.
pub async fn fetch(client: Client, address: String) -> Result<Vec<ReportedSetting>> {
    Ok(client.get(format!("http://{address}/settings")).send().await?.error_for_status()?.json().await?)
}

/// What fills `silt.node_settings`. Its requests run on the runtime that calls this, and not on a query's threads.
pub fn fetcher() -> Result<FetchSettings> {
    let client = client()?;
    let network = tokio::runtime::Handle::current();
    Ok(Box::new(move |member| {
        let request = network.spawn(fetch(client.clone(), member.http.clone()));
        request.map(|reply| if let Ok(Ok(settings)) = reply { settings } else { Vec::new() }).boxed()
    }))
}
