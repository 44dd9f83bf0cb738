//! How a client gets the catalog when it starts, or when it lacks more edits than a small reply can carry.
//!
//! One large commit leaves every node behind at once. So a client has only one download under way, however many of its callers
//! wait, and each try is given longer than the last. The log nodes pace them, apart from heartbeats and snapshots.

use std::sync::Arc;
use std::time::Duration;

use silt_core::{Lsn, Result};
use silt_host::Host;
use tokio::time::{Instant, sleep};

use super::link::{CALL_MARGIN, LeaderLink, RETRY_PAUSE};
use crate::messages::{DownloadCatalog, SeenEntry, Witnessed};
use crate::snapshot::CatalogDownload;

const MAX_DOWNLOAD_WAIT: Duration = Duration::from_secs(600);

/// The tries for one download. The catalog may be large, or many nodes may be waiting for it.
pub(super) struct Downloader {
    wait: Duration,
}

impl Downloader {
    pub fn new() -> Self {
        Self { wait: CALL_MARGIN }
    }

    pub async fn try_at(
        &mut self,
        host: &Host,
        address: &str,
        request: &Witnessed<DownloadCatalog>,
    ) -> Result<(CatalogDownload, SeenEntry)> {
        let began = Instant::now();
        let reply = host.rpc.call(address, request, self.wait).await;
        if began.elapsed() >= self.wait {
            self.wait = (2 * self.wait).min(MAX_DOWNLOAD_WAIT);
        }
        let (packed, seen) = reply?;
        Ok((host.cores.foreground(move || packed.unpack()).await?, seen))
    }
}

impl LeaderLink {
    pub async fn keep_catching_up(self: Arc<Self>) {
        let mut wanted = self.wanted.subscribe();
        while wanted.changed().await.is_ok() {
            let (lsn, mut downloader) = (*wanted.borrow_and_update(), Downloader::new());
            while self.known_lsn() < lsn {
                self.download(&mut downloader, lsn).await;
            }
            self.downloaded.send_replace(());
        }
    }

    async fn download(&self, downloader: &mut Downloader, wanted: Lsn) {
        let leader = self.leader_address();
        let address = {
            let routing = self.routing.lock();
            let other = routing.follower(leader.as_deref()).or(routing.stand_in(leader.as_deref()));
            other.map(str::to_owned).or(leader)
        };
        let Some(address) = address else { return self.pause().await };
        let request = self.witnessed(DownloadCatalog { known: Some(self.known_lsn()), wanted });
        let fell_silent = async {
            sleep(CALL_MARGIN).await;
            while self.routing.lock().last_answer(&address).is_some() {
                sleep(5 * RETRY_PAUSE).await;
            }
        };
        tokio::select! {
            biased;
            reply = downloader.try_at(&self.host, &address, &request) => match reply {
                Ok(reply) => return self.learn(self.see(reply)),
                Err(error) => tracing::debug!(%address, %error, "cannot catch up with the catalog"),
            },
            () = fell_silent => {}
        }
        self.routing.lock().avoid(&address);
        self.pause().await;
    }
}
