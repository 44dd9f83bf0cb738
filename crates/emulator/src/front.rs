//! The HTTP front: it counts each request, inflicts its fate on it, and answers `/_emulator/*`.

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
use tokio::time::Instant;

use crate::KEY;
use crate::api::Api;
use crate::buckets::Buckets;
use crate::weather::{Outcome, Verb, Weather};

const MOST_FAULTS_BYTES: usize = 64 << 10;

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
    weather: Mutex<Weather>,
    stats: Mutex<Stats>,
}

impl Front {
    pub fn new(buckets: Arc<Buckets>, weather: Weather) -> Self {
        let mut s3 = S3ServiceBuilder::new(Api(buckets.clone()));
        s3.set_auth(SimpleAuth::from_single(KEY, KEY));
        Self { s3: s3.build(), buckets, weather: Mutex::new(weather), stats: Mutex::default() }
    }

    /// An error closes the connection without a reply.
    pub async fn answer(self: Arc<Self>, mut request: HttpRequest) -> Result<HttpResponse, StdError> {
        if request.uri().path().starts_with("/_emulator/") {
            return self.control(request).await;
        }
        let (verb, method) = (verb_of(&request), request.method().clone());
        let fate = self.weather.lock().deal(verb);
        self.count(verb, fate.outcome);
        if !fate.latency.is_zero() {
            tokio::time::sleep(fate.latency).await;
        }
        match fate.outcome {
            Outcome::Outage => return refuse(request, StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable").await,
            Outcome::Throttled => return refuse(request, StatusCode::SERVICE_UNAVAILABLE, "SlowDown").await,
            Outcome::Failed => return refuse(request, StatusCode::INTERNAL_SERVER_ERROR, "InternalError").await,
            Outcome::Served | Outcome::CutShort | Outcome::ReplyLost => {}
        }

        if method == Method::PUT {
            request = request.map(|body| self.carry(body, fate.bytes_per_second, |stats| &mut stats.bytes_written));
        }
        let mut response = self.s3.call(request).await.map_err(StdError::from)?;
        if fate.outcome == Outcome::ReplyLost {
            return Err("the reply is lost".into());
        }
        if verb == Verb::Get && method == Method::GET && response.status().is_success() {
            if fate.outcome == Outcome::CutShort {
                response = response.map(cut_short);
            }
            response = response.map(|body| self.carry(body, fate.bytes_per_second, |stats| &mut stats.bytes_read));
        }
        Ok(response)
    }

    fn count(&self, verb: Verb, outcome: Outcome) {
        let mut stats = self.stats.lock();
        stats.faults += u64::from(!matches!(outcome, Outcome::Served | Outcome::Throttled));
        match (outcome, verb) {
            (Outcome::Outage, _) => {}
            (Outcome::Throttled, _) => stats.throttled += 1,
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
        let (status, json) = match (head.method, head.uri.path()) {
            (Method::GET, "/_emulator/stats") => {
                let (objects, bytes_stored) = self.buckets.totals();
                let stats = Stats {
                    objects_created: self.buckets.created(),
                    objects,
                    bytes_stored,
                    ..self.stats.lock().clone()
                };
                (StatusCode::OK, serde_json::to_value(stats)?)
            }
            (Method::GET, "/_emulator/faults") => {
                (StatusCode::OK, serde_json::to_value(self.weather.lock().present())?)
            }
            (Method::PUT, "/_emulator/faults") => {
                let faults = body.store_all_limited(MOST_FAULTS_BYTES).await?;
                let mut weather = self.weather.lock();
                match weather.set_faults(&faults) {
                    Ok(()) => (StatusCode::OK, serde_json::to_value(weather.present())?),
                    Err(error) => (StatusCode::BAD_REQUEST, serde_json::json!({ "error": error.to_string() })),
                }
            }
            _ => (
                StatusCode::NOT_FOUND,
                serde_json::json!({ "error": "try GET /_emulator/stats or PUT /_emulator/faults" }),
            ),
        };
        let response = http::Response::builder().status(status).header(header::CONTENT_TYPE, "application/json");
        Ok(response.body(format!("{json}\n").into())?)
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
