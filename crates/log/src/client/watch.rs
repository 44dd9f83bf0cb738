//! How a client first gets the catalog, and then keeps up with the catalog and the leader.
//!
//! A client keeps a long poll open to every log node, so that it hears of a new leader from whichever knows first. Only
//! one of those polls asks for the catalog's edits. In a small cluster that is the leader's, and in a large one it is a
//! [follower's](super::routing). Every answer says how far the node's edits reach, so if the chosen node is silent or
//! behind, the client notices within a poll and gets the edits from another.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use silt_core::{Error, Lsn, Result};
use silt_host::Host;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::catch_up::Downloader;
use super::link::{CALL_MARGIN, LeaderLink, RETRY_PAUSE};
use super::routing::SILENCE;
use crate::Snapshot;
use crate::messages::{ClusterView, DownloadCatalog, Leader, SeenEntry, Watch, Witnessed};
use crate::settings::POLL_WAIT;

/// The most nodes in a cluster whose leader sends them the catalog's edits.
const SMALL_CLUSTER: usize = 16;
/// In a larger cluster, a client asks for edits at most once in this time for each member. So however many nodes there
/// are and however fast the catalog changes, the log nodes answer at most 2,000 such polls a second.
const EDIT_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(500);
/// If the leader is the first to answer a starting client, the client waits this long for a follower.
const WAIT_FOR_FOLLOWER: Duration = Duration::from_millis(100);
/// While a download is under way, polls that ask for edits end at once. They are repeated this often, for their news of the leader.
const POLL_INTERVAL_WHEN_BEHIND: Duration = Duration::from_millis(100);

/// Waits until a node at `join` answers, enters its epoch, and downloads the catalog.
pub(super) async fn first_contact(host: &Host, join: &[String]) -> (ClusterView, Snapshot) {
    let request = Witnessed { seen: SeenEntry::START, request: DownloadCatalog { known: None, wanted: Lsn::ZERO } };
    let mut downloader = Downloader::new();
    loop {
        let (address, view) = find_a_node(host, join).await;
        match downloader.try_at(host, address, &request).await.and_then(|(download, _)| download.into_snapshot()) {
            Ok(snapshot) => return (view, snapshot),
            Err(error) => tracing::debug!(%address, %error, "cannot download the catalog"),
        }
        sleep(host.random.jitter(5 * RETRY_PAUSE)).await;
    }
}

async fn find_a_node<'a>(host: &Host, join: &'a [String]) -> (&'a String, ClusterView) {
    let request = Watch { term: None, edits_after: None, is_stranded: false };
    let greeting = Witnessed { seen: SeenEntry::START, request };
    let greet = async |address: &'a String| loop {
        let view = host.rpc.call(address, &greeting, CALL_MARGIN).await.map_err(Error::from);
        match view.and_then(|(view, _)| host.rpc.enter_epoch(view.epoch).map(|()| view)) {
            Ok(view) => return (address, view),
            Err(error) => tracing::debug!(%address, %error, "waiting for the log"),
        }
        sleep(host.random.jitter(5 * RETRY_PAUSE)).await;
    };
    let mut answers: FuturesUnordered<_> = join.iter().map(greet).collect();
    let (address, view) = answers.next().await.expect("there is a log node to join");
    if view.leader.as_ref().is_some_and(|leader| leader.address == *address)
        && let Ok(Some((follower, _))) = timeout(WAIT_FOR_FOLLOWER, answers.next()).await
    {
        return (follower, view);
    }
    (address, view)
}

impl LeaderLink {
    /// Keeps one poll open to each log node, wherever it moves.
    pub async fn watch_all(self: Arc<Self>, join: Vec<String>) {
        let mut polled = BTreeSet::new();
        let mut polls = FuturesUnordered::new();
        loop {
            let addresses = self.addresses.lock().clone();
            for address in addresses.into_iter().chain(join.iter().cloned()) {
                if polled.insert(address.clone()) {
                    polls.push(self.poll_until_silent(address));
                }
            }
            polled.remove(&polls.next().await.expect("there is a log node to join"));
        }
    }

    /// Polls one node until it fails to answer, or the log's addresses change. Returns its address.
    async fn poll_until_silent(&self, address: String) -> String {
        let addresses = self.addresses.lock().clone();
        // The first poll brings whatever the download missed.
        let mut has_news = true;
        while *self.addresses.lock() == addresses {
            let members = self.latest().catalog.members.len();
            let is_large = members > SMALL_CLUSTER;
            let wants_edits = has_news || self.is_source_of_edits(&address, is_large);
            let next_due = Instant::now() + EDIT_INTERVAL_PER_MEMBER * members as u32;
            let Ok(news) = self.poll(&address, wants_edits).await else {
                self.routing.lock().lose_touch(&address);
                sleep(self.host.random.jitter(5 * RETRY_PAUSE)).await;
                break;
            };
            has_news = news;
            if is_large {
                sleep_until(next_due).await;
            }
        }
        address
    }

    fn is_source_of_edits(&self, address: &str, is_large: bool) -> bool {
        let leader = self.leader_address();
        let routing = self.routing.lock();
        let follower = routing.follower(leader.as_deref()).filter(|_| is_large);
        follower.or(routing.stand_in(leader.as_deref())).or(leader.as_deref()).is_none_or(|source| source == address)
    }

    /// Returns whether the node has edits that this client still lacks.
    async fn poll(&self, address: &str, wants_edits: bool) -> Result<bool> {
        let leader = self.leader.borrow().clone();
        let term = leader.as_ref().map_or(0, |leader| leader.term);
        let is_stranded = leader.is_some_and(|leader| {
            self.routing.lock().last_answer(&leader.address).unwrap_or(self.connected).elapsed() > SILENCE
        });
        let watch = Watch { term: Some(term), edits_after: wants_edits.then(|| self.known_lsn()), is_stranded };
        let view = self.see(self.host.rpc.call(address, &self.witnessed(watch), POLL_WAIT + CALL_MARGIN).await?);
        self.routing.lock().hear(address, view.applied);
        let too_much = view.news.and_then(|news| self.hear(news));
        if view.leader.as_ref().is_some_and(|leader| leader.term >= term) {
            *self.addresses.lock() = view.addresses;
        }
        self.leader.send_if_modified(|known| {
            let term = |leader: &Option<Leader>| leader.as_ref().map(|leader| leader.term);
            let is_later = term(&view.leader) > term(known);
            if is_later {
                *known = view.leader;
            }
            is_later
        });
        if let Some(lsn) = too_much {
            timeout(POLL_INTERVAL_WHEN_BEHIND, self.catch_up_with(lsn)).await.ok();
        }
        Ok(view.last_edit > self.known_lsn())
    }
}
