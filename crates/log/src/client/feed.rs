//! Reads the feed, from the leader while that is cheap and otherwise from a follower.
//!
//! The leader has each entry a few milliseconds sooner, and a query waits until the delta nodes have its snapshot. But
//! the delta nodes take two copies of the log or more, over the link that replication needs. So a reader turns to a
//! [follower](super::routing) when the delta nodes together need more than `log.leader_feed_bytes_per_second`, and
//! whenever it has a backlog. The second rule relieves a leader whose link is too slow to reach that rate, so it
//! does not apply over loopback.

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use silt_core::catalog::{MemberState, Role};
use silt_core::{Lsn, NodeName, Result};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::LogClient;
use super::link::{CALL_MARGIN, LeaderLink};
use crate::messages::{FeedEntries, FeedPage, Follow};
use crate::record::RowForm;
use crate::settings::POLL_WAIT;
use crate::{Feed, FilteredFeed};

/// The most that is added to the deadline for a page, on a slow link.
const MAX_EXTRA_WAIT: Duration = Duration::from_secs(30);
/// The period over which the feed's rate is measured.
const RATE_PERIOD: Duration = Duration::from_secs(1);
/// A reader stays with the followers for this long after it last had a reason to.
const STAY: Duration = Duration::from_secs(2);
/// A follower is too slow if the backlog has grown after reading from it for this long.
const TRIAL: Duration = Duration::from_millis(500);

pub(super) struct FeedReader {
    link: Arc<LeaderLink>,
    load: Mutex<FeedLoad>,
    trial: Mutex<Option<Trial>>,
}

/// An unbroken run of full pages from one follower.
struct Trial {
    follower: String,
    began: Instant,
    /// How many entries the reader was behind when it began.
    backlog: u64,
    pages: u32,
}

/// The next page, which is being fetched and unpacked.
pub(super) type ReadAhead = (Follow, RowForm, AbortOnDropHandle<Result<UnpackedPage>>);
/// A request in flight. It gives `None` if the log has been truncated.
type PageFetch = AbortOnDropHandle<Result<Option<FeedPage>>>;

pub(super) struct UnpackedPage {
    page: FilteredFeed,
    /// The request for the page after it, if the reader is behind.
    next: Option<(Follow, PageFetch)>,
}

/// What decides whether the feed is read from the leader or from a follower.
#[derive(Clone, Copy)]
struct FeedLoad {
    /// When the present period began, and the bytes that have arrived in it.
    period: (Instant, u64),
    /// When the feed was last too fast for the leader, or this reader last had a backlog.
    last_heavy: Option<Instant>,
    /// When a follower last failed to supply a page. The leader is then asked, so that the reader does not wait for
    /// one silent follower after another.
    last_failure: Option<Instant>,
    /// How much longer than usual a page may take, because the last was slow to arrive. With a fixed deadline, no page
    /// at all would cross a link below some speed.
    extra_wait: Duration,
    /// How long the last page took if it was full, and otherwise zero. The next is likely to take as long.
    full_page_time: Duration,
}

impl LogClient {
    /// Returns the records after this LSN. It waits a little if there are none yet.
    pub async fn follow(&self, after: Lsn) -> Result<Feed> {
        Ok(self.read_page(Follow { after, only_for: None }, RowForm::Rows).await?.feed)
    }

    /// The same for a delta node. Rows may come [by column](crate::Step::WriteColumns), and in a large cluster the writes to tablets
    /// that were not on that node at the time are left out.
    pub async fn follow_for(&self, node: &NodeName, after: Lsn) -> Result<FilteredFeed> {
        let is_large = delta_nodes(self.link()) >= self.link().settings.min_filtered_feed_nodes;
        self.read_page(Follow { after, only_for: is_large.then(|| node.clone()) }, RowForm::AsSent).await
    }

    /// While the caller is behind, three pages are under way: it dispatches one, the next is unpacked, and a third is fetched.
    async fn read_page(&self, request: Follow, form: RowForm) -> Result<FilteredFeed> {
        let ahead = self.0.read_ahead.lock().take_if(|(asked, its_form, _)| *asked == request && *its_form == form);
        let UnpackedPage { page, next } = match OptionFuture::from(ahead.map(|(.., reading)| reading)).await {
            Some(Ok(Ok(unpacked))) => unpacked,
            _ => self.0.feed.clone().read(request, form, None).await?,
        };
        if let Some((next, fetch)) = next {
            let reading = tokio::spawn(self.0.feed.clone().read(next.clone(), form, Some(fetch)));
            *self.0.read_ahead.lock() = Some((next, form, AbortOnDropHandle::new(reading)));
        }
        Ok(page)
    }
}

fn delta_nodes(link: &LeaderLink) -> usize {
    link.latest().catalog.members_with(Role::Delta).filter(|it| it.state != MemberState::Down).count()
}

impl FeedReader {
    pub fn new(link: Arc<LeaderLink>) -> Self {
        let period = (Instant::now(), 0);
        let load = FeedLoad {
            period,
            last_heavy: None,
            last_failure: None,
            extra_wait: Duration::ZERO,
            full_page_time: Duration::ZERO,
        };
        Self { link, load: Mutex::new(load), trial: Mutex::default() }
    }

    async fn read(self: Arc<Self>, request: Follow, form: RowForm, fetch: Option<PageFetch>) -> Result<UnpackedPage> {
        let page = match OptionFuture::from(fetch).await {
            Some(Ok(page)) => page?,
            _ => self.clone().fetch(request.clone()).await?,
        };
        let Some(FeedPage { entries, through, committed }) = page else {
            return Ok(UnpackedPage { page: Feed::Truncated.into(), next: None });
        };
        let next = (through < committed).then(|| {
            let next = Follow { after: through, ..request };
            (next.clone(), AbortOnDropHandle::new(tokio::spawn(self.clone().fetch(next))))
        });
        let omitted_bytes = if let FeedEntries::Filtered { omitted_bytes, .. } = entries { omitted_bytes } else { 0 };
        let records = self.link.compute(entries.size_bytes(), move || entries.unpack(form)).await?;
        let page = FilteredFeed { feed: Feed::Records { records, through, committed }, omitted_bytes };
        Ok(UnpackedPage { page, next })
    }

    async fn fetch(self: Arc<Self>, request: Follow) -> Result<Option<FeedPage>> {
        let asked = Instant::now();
        let page = match self.ask_a_follower(request.clone()).await {
            Some(page) => Some(page),
            None => self.ask_the_leader(request).await?,
        };
        if let Some(FeedPage { entries, through, committed }) = &page {
            self.note_page(entries.size_bytes(), through < committed, asked.elapsed());
        }
        Ok(page)
    }

    fn note_page(&self, size_bytes: u64, has_backlog: bool, took: Duration) {
        let mut load = self.load.lock();
        load.full_page_time = if has_backlog { took.min(MAX_EXTRA_WAIT) } else { Duration::ZERO };
        load.period.1 += size_bytes;
        let (began, period_bytes) = load.period;
        let mut is_heavy = has_backlog && !self.link.is_on_one_machine();
        if began.elapsed() >= RATE_PERIOD {
            let readers = delta_nodes(&self.link);
            let bytes_per_second = (readers as u64 * period_bytes) as f64 / began.elapsed().as_secs_f64();
            is_heavy |= bytes_per_second > self.link.settings.leader_feed_bytes_per_second as f64;
            load.period = (Instant::now(), 0);
        }
        if is_heavy {
            load.last_heavy = Some(Instant::now());
        }
    }

    async fn ask_a_follower(&self, request: Follow) -> Option<FeedPage> {
        let FeedLoad { last_heavy, last_failure, extra_wait, full_page_time, .. } = *self.load.lock();
        let has_just_failed = last_failure.is_some_and(|at| at.elapsed() < POLL_WAIT);
        // A reader on a very slow link takes too little to burden the leader.
        if last_heavy?.elapsed() > STAY || has_just_failed || !extra_wait.is_zero() {
            return None;
        }
        let leader = self.link.leader_address();
        let follower = self.link.routing.lock().follower(leader.as_deref())?.to_owned();
        // A follower with nothing new keeps the request for `POLL_WAIT`, so one that is behind also times out.
        let wait = POLL_WAIT + 2 * full_page_time;
        let reply = self.link.host.rpc.call(&follower, &self.link.witnessed(request), wait).await;
        let page = reply.ok().and_then(|reply| self.link.see(reply));
        match &page {
            Some(page) => {
                self.link.routing.lock().hear(&follower, page.committed);
                self.judge_speed(follower, page.committed.0.saturating_sub(page.through.0));
            }
            None => {
                self.link.routing.lock().avoid(&follower);
                self.load.lock().last_failure = Some(Instant::now());
            }
        }
        page
    }

    fn judge_speed(&self, follower: String, backlog: u64) {
        let mut slot = self.trial.lock();
        slot.take_if(|trial| backlog == 0 || trial.follower != follower);
        match &mut *slot {
            None => *slot = (backlog > 0).then(|| Trial { follower, began: Instant::now(), backlog, pages: 0 }),
            Some(trial) => trial.pages += 1,
        }
        if let Some(trial) = slot.take_if(|trial| trial.began.elapsed() >= TRIAL)
            && backlog > trial.backlog
        {
            self.link.routing.lock().note_slow(&trial.follower, trial.began.elapsed() / trial.pages);
        }
    }

    /// Another node stands in for the leader while that is out of touch.
    async fn ask_the_leader(&self, request: Follow) -> Result<Option<FeedPage>> {
        let link = &self.link;
        let request = link.witnessed(request);
        let began = Instant::now();
        loop {
            let wait = POLL_WAIT + CALL_MARGIN + self.load.lock().extra_wait;
            let asked = Instant::now();
            let leader = link.leader_address();
            let stand_in = link.routing.lock().stand_in(leader.as_deref()).map(str::to_owned);
            let result = match &stand_in {
                Some(address) => link.host.rpc.call(address, &request, wait).await,
                None => link.try_leader_within(&request, wait).await,
            };
            // A timeout suggests a slow link only if the same node goes on answering polls, which are small.
            let source = stand_in.or(leader);
            if result.is_ok() || source.as_ref().is_some_and(|address| link.routing.lock().is_answering(address)) {
                self.load.lock().extra_wait = asked.elapsed().saturating_sub(2 * POLL_WAIT).min(MAX_EXTRA_WAIT);
            }
            match result {
                Err(_) if began.elapsed() < link.request_timeout() => {
                    // A node may answer polls and yet be unable to read its disk, so try another next.
                    source.inspect(|address| link.routing.lock().lose_touch(address));
                    link.pause().await;
                }
                result => return Ok(link.see(result?)),
            }
        }
    }
}
