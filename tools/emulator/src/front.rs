//! The HTTP front: it counts each request, applies the fault model to it, and answers `/_emulator/*`.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::{Method, StatusCode, header};
use parking_lot::Mutex;
use s3s::auth::SimpleAuth;
use s3s::dto::StreamingBlob;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpRequest, HttpResponse, StdError};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::KEY;
use crate::api::Api;
use crate::buckets::Buckets;
use crate::fault_model::{Disposition, Injector, Verb};
use crate::listing::Listing;
use crate::spread::Spread;

const CONTROL: &str = "/_emulator/";
/// Room for a thousand of the longest keys.
const MOST_CONTROL_BYTES: usize = 2 << 20;

/// The four verbs count the requests that were let in, whether or not they then succeeded.
#[derive(Clone, Default, Serialize)]
struct Stats {
    gets: u64,
    puts: u64,
    deletes: u64,
    lists: u64,
    throttled: u64,
    /// Requests that met an outage or an injected error.
    faults: u64,
    bytes_read: u64,
    bytes_written: u64,
    objects_created: u64,
    objects: u64,
    bytes_stored: u64,
}

pub(crate) struct Front {
    s3: S3Service,
    buckets: Arc<Buckets>,
    injector: Mutex<Injector>,
    stats: Mutex<Stats>,
    spread: Spread,
}

impl Front {
    pub fn new(buckets: Arc<Buckets>, injector: Injector, spread: Spread) -> Self {
        let mut s3 = S3ServiceBuilder::new(Api { buckets: buckets.clone(), spread: spread.clone() });
        s3.set_auth(SimpleAuth::from_single(KEY, KEY));
        Self { s3: s3.build(), buckets, injector: Mutex::new(injector), stats: Mutex::default(), spread }
    }

    /// An error closes the connection without a reply.
    pub async fn answer(self: Arc<Self>, mut request: HttpRequest) -> Result<HttpResponse, StdError> {
        if request.uri().path().starts_with(CONTROL) {
            return self.control(request).await;
        }
        if let Some(owner) = self.spread.other_owner(request.uri().path()) {
            return self.spread.pass_on(request, owner).await;
        }
        let (verb, method) = (verb_of(&request), request.method().clone());
        let treatment = self.injector.lock().draw(verb);
        self.count(verb, treatment.outcome);
        if !treatment.latency.is_zero() {
            tokio::time::sleep(treatment.latency).await;
        }
        match treatment.outcome {
            Disposition::Outage => return refuse(request, StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable").await,
            Disposition::Throttled => return refuse(request, StatusCode::SERVICE_UNAVAILABLE, "SlowDown").await,
            Disposition::Failed => return refuse(request, StatusCode::INTERNAL_SERVER_ERROR, "InternalError").await,
            Disposition::Served | Disposition::CutShort | Disposition::ReplyLost => {}
        }

        if request.headers().contains_key("x-amz-server-side-encryption") && !begins_object(&request) {
            return refuse(request, StatusCode::BAD_REQUEST, "InvalidArgument").await;
        }

        if method == Method::PUT {
            request =
                request.map(|body| self.carry(body, treatment.bytes_per_second, |stats| &mut stats.bytes_written));
        }
        let mut response = self.s3.call(request).await.map_err(StdError::from)?;
        if treatment.outcome == Disposition::ReplyLost {
            return Err("the reply is lost".into());
        }
        if verb == Verb::Get && method == Method::GET && response.status().is_success() {
            if treatment.outcome == Disposition::CutShort {
                response = response.map(cut_short);
            }
            response = response.map(|body| self.carry(body, treatment.bytes_per_second, |stats| &mut stats.bytes_read));
        }
        Ok(response)
    }

    fn count(&self, verb: Verb, outcome: Disposition) {
        let mut stats = self.stats.lock();
        stats.faults += u64::from(!matches!(outcome, Disposition::Served | Disposition::Throttled));
        match (outcome, verb) {
            (Disposition::Outage, _) => {}
            (Disposition::Throttled, _) => stats.throttled += 1,
            (_, Verb::Get) => stats.gets += 1,
            (_, Verb::List) => stats.lists += 1,
            (_, Verb::Put) => stats.puts += 1,
            (_, Verb::Delete) => stats.deletes += 1,
        }
    }

    /// Holds each chunk of a body until a connection of that speed would have delivered it.
    fn carry(self: &Arc<Self>, body: Body, bytes_per_second: f64, counter: fn(&mut Stats) -> &mut u64) -> Body {
        let (front, mut due) = (self.clone(), Instant::now());
        let paced = body.map_err(io::Error::other).and_then(move |chunk| {
            *counter(&mut front.stats.lock()) += chunk.len() as u64;
            due += Duration::from_secs_f64(chunk.len() as f64 / bytes_per_second);
            let due = due;
            async move {
                if due > Instant::now() {
                    tokio::time::sleep_until(due).await;
                }
                Ok(chunk)
            }
        });
        StreamingBlob::wrap(Box::pin(paced)).into()
    }

    async fn control(&self, request: HttpRequest) -> Result<HttpResponse, StdError> {
        let (head, mut body) = request.into_parts();
        let body = body.store_all_limited(MOST_CONTROL_BYTES).await?;
        let (status, json) = match self.obey(&head.method, head.uri.path(), &body).await {
            Ok(Some(json)) => (StatusCode::OK, json),
            Ok(None) => {
                (StatusCode::NOT_FOUND, json!({ "error": "try GET /_emulator/stats or PUT /_emulator/faults" }))
            }
            Err(error) if error.is::<serde_json::Error>() => {
                (StatusCode::BAD_REQUEST, json!({ "error": error.to_string() }))
            }
            Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, json!({ "error": error.to_string() })),
        };
        let response = http::Response::builder().status(status).header(header::CONTENT_TYPE, "application/json");
        Ok(response.body(format!("{json}\n").into())?)
    }

    /// `None` if there is no such page. Those below `own/` are for the other machines.
    async fn obey(&self, method: &Method, path: &str, body: &[u8]) -> Result<Option<Value>, StdError> {
        Ok(Some(match (method.as_str(), path.trim_start_matches(CONTROL)) {
            ("GET", "stats") => {
                let mut all: BTreeMap<String, u64> = serde_json::from_value(json!(self.own_stats()))?;
                for (name, count) in
                    self.spread.ask_others::<BTreeMap<_, u64>>("stats", &()).await?.into_iter().flatten()
                {
                    *all.entry(name).or_default() += count;
                }
                json!(all)
            }
            ("GET", "faults") => json!(self.injector.lock().present()),
            ("PUT", "faults") => {
                self.injector.lock().set_faults(body)?;
                self.spread.ask_others::<()>("faults", &serde_json::from_slice::<Value>(body)?).await?;
                json!(self.injector.lock().present())
            }
            ("POST", "own/stats") => json!(self.own_stats()),
            ("POST", "own/faults") => json!(self.injector.lock().set_faults(body)?),
            ("POST", "own/list") => {
                let listing: Listing = serde_json::from_slice(body)?;
                json!(self.buckets.inspect(&listing.bucket, |objects| listing.offer(objects))?)
            }
            ("POST", "own/bucket") => {
                let (bucket, buckets): (String, _) = (serde_json::from_slice(body)?, self.buckets.clone());
                json!(tokio::task::spawn_blocking(move || buckets.create_bucket(&bucket)).await??)
            }
            ("POST", "own/delete") => {
                let ((bucket, keys), buckets): ((String, Vec<String>), _) =
                    (serde_json::from_slice(body)?, self.buckets.clone());
                json!(tokio::task::spawn_blocking(move || buckets.delete(&bucket, &keys)).await??)
            }
            _ => return Ok(None),
        }))
    }

    fn own_stats(&self) -> Stats {
        let (objects, bytes_stored) = self.buckets.totals();
        Stats { objects_created: self.buckets.created(), objects, bytes_stored, ..self.stats.lock().clone() }
    }
}

fn verb_of(request: &HttpRequest) -> Verb {
    let names_object = request.uri().path().trim_matches('/').contains('/');
    let mut parameters = request.uri().query().unwrap_or("").split('&').filter_map(|pair| pair.split('=').next());
    match *request.method() {
        Method::HEAD => Verb::Get,
        Method::GET if names_object && !parameters.any(|name| name == "uploadId") => Verb::Get,
        Method::GET => Verb::List,
        Method::DELETE => Verb::Delete,
        Method::POST if parameters.any(|name| name == "delete") => Verb::Delete,
        _ => Verb::Put,
    }
}

/// Whether it is a whole put or the start of an upload. S3 lets no other request say how to encrypt.
fn begins_object(request: &HttpRequest) -> bool {
    verb_of(request) == Verb::Put && !request.uri().query().is_some_and(|query| query.contains("uploadId="))
}

async fn refuse(request: HttpRequest, status: StatusCode, code: &str) -> Result<HttpResponse, StdError> {
    // A client that is still sending would see a broken pipe instead of the answer.
    request.into_body().try_for_each(|_| async { Ok(()) }).await?;
    let xml = format!(
        r#"<?xml version="1.0" encoding="UTF-8"?><Error><Code>{code}</Code><Message>Injected by the emulator.</Message></Error>"#
    );
    Ok(http::Response::builder().status(status).header(header::CONTENT_TYPE, "application/xml").body(xml.into())?)
}

/// Half of the first chunk, and then a broken connection.
fn cut_short(body: Body) -> Body {
    let half = body.take(1).map_ok(|chunk| chunk.slice(..chunk.len() / 2)).map_err(io::Error::other);
    let broken = stream::once(async {
        // Gives the server a moment to send what it has.
        tokio::time::sleep(Duration::from_millis(1)).await;
        Err::<Bytes, _>(io::Error::other("the body is cut short"))
    });
    StreamingBlob::wrap(Box::pin(half.chain(broken))).into()
}
