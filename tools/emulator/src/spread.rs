//! One bucket on several machines, for when it outgrows a disk.
//!
//! Each key has one owner, by its hash. Any machine takes any request. One about another's key is passed on as it
//! came, signature and all, and meets its fate there, so a condition is still checked under one lock. A new bucket,
//! a listing, a bulk delete, the counters and the faults concern them all: the machine that is asked asks the rest, below
//! `/_emulator/own/`.
//!
//! Nothing is replicated, so the machines must be the same, in the same order, for as long as the data is wanted. A copy
//! finds its source only if both keys have one owner, and unfinished uploads are listed by each machine alone.

use futures::TryStreamExt;
use futures::future::try_join_all;
use http::Method;
use s3s::crypto::{Checksum, Sha256};
use s3s::{HttpRequest, HttpResponse, StdError};
use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Clone, Default)]
pub struct Spread {
    /// Their addresses, with `None` for this one. Empty if it is alone.
    machines: Vec<Option<String>>,
    http: Option<reqwest::Client>,
}

impl Spread {
    /// `this` is the place of this machine among `machines`, from 0.
    pub fn over(machines: &[String], this: usize) -> std::io::Result<Self> {
        if this >= machines.len() {
            return Err(std::io::Error::other(format!("there are only {} machines", machines.len())));
        }
        let http = reqwest::Client::builder().no_proxy().build().map_err(std::io::Error::other)?;
        let others = machines.iter().enumerate().map(|(place, address)| (place != this).then(|| address.clone()));
        Ok(Self { machines: others.collect(), http: Some(http) })
    }

    pub(crate) fn machines(&self) -> usize {
        self.machines.len().max(1)
    }

    /// The owner of the object that a URL's path names, if that is another machine.
    pub(crate) fn other_owner(&self, path: &str) -> Option<&str> {
        let (_bucket, key) = path.trim_start_matches('/').split_once('/').filter(|(_, key)| !key.is_empty())?;
        // Clients differ in what they escape.
        let hash = Sha256::checksum(&Vec::from_iter(percent_encoding::percent_decode_str(key)));
        self.machines.get(usize::from(u16::from_le_bytes([hash[0], hash[1]])) % self.machines())?.as_deref()
    }

    pub(crate) async fn pass_on(&self, request: HttpRequest, owner: &str) -> Result<HttpResponse, StdError> {
        let (head, body) = request.into_parts();
        let target = head.uri.path_and_query().map_or("/", |target| target.as_str());
        let has_body = matches!(head.method, Method::PUT | Method::POST);
        let mut request = self.request(head.method, owner, target).headers(head.headers);
        if has_body {
            request = request.body(reqwest::Body::wrap_stream(body));
        }
        let reply = request.send().await?;
        let mut response = HttpResponse::default();
        (*response.status_mut(), *response.headers_mut()) = (reply.status(), reply.headers().clone());
        let body = reply.bytes_stream().map_err(std::io::Error::other);
        *response.body_mut() = s3s::dto::StreamingBlob::wrap(Box::pin(body)).into();
        Ok(response)
    }

    /// What each of the other machines answers on its page of that name.
    pub(crate) async fn ask_others<T: DeserializeOwned>(
        &self,
        page: &str,
        question: &impl Serialize,
    ) -> reqwest::Result<Vec<T>> {
        let ask = |other: &String| {
            let sent = self.request(Method::POST, other, &format!("/_emulator/own/{page}")).json(question).send();
            async { sent.await?.error_for_status()?.json().await }
        };
        try_join_all(self.machines.iter().flatten().map(ask)).await
    }

    fn request(&self, method: Method, machine: &str, target: &str) -> reqwest::RequestBuilder {
        self.http.as_ref().expect("there are other machines").request(method, format!("http://{machine}{target}"))
    }
}
