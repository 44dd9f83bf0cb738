//! Keeps other sites out. An open cluster asks no password of a browser on its machine, whichever page that is showing.
//!
//! | another site could | but |
//! |---|---|
//! | send a form or a request | only a request from the console's own origin may do more than fetch the page |
//! | give its own name this node's address, and so share the origin | that name is refused, unless TLS has vouched for it |
//! | frame the page, and have its user click | the page forbids that |

use std::net::IpAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use crate::visitor::ConsoleVisitor;

const HEADERS: [(&str, &str); 5] = [
    ("content-security-policy", "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-store"),
];

pub(crate) struct SiteRules {
    pub is_insecure: bool,
    pub host_name: String,
}

pub(crate) async fn admit(
    State(rules): State<Arc<SiteRules>>,
    Extension(visitor): Extension<ConsoleVisitor>,
    request: Request,
    next: Next,
) -> Response {
    match rules.refusal(&visitor, &request) {
        Some(why) => (StatusCode::FORBIDDEN, HEADERS, why).into_response(),
        None => (HEADERS, next.run(request).await).into_response(),
    }
}

impl SiteRules {
    fn refusal(&self, visitor: &ConsoleVisitor, request: &Request) -> Option<&'static str> {
        let header = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
        let host = header(header::HOST).unwrap_or_default();
        let origin = format!("{}://{host}", if visitor.is_encrypted { "https" } else { "http" });
        if !visitor.is_encrypted && !self.is_insecure && !visitor.address.ip().to_canonical().is_loopback() {
            Some("A browser on another machine must use https.")
        } else if !visitor.is_encrypted && !self.is_own(host) {
            Some("Without https, reach the console as localhost, by its address, or by the node's advertised name.")
        } else if ![Method::GET, Method::HEAD].contains(request.method()) && header(header::ORIGIN) != Some(&origin) {
            Some("Only the console's own page may send this request.")
        } else {
            None
        }
    }

    fn is_own(&self, host: &str) -> bool {
        host.parse::<Authority>().is_ok_and(|authority| {
            let name = authority.host();
            name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || ["localhost", &self.host_name].iter().any(|own| own.eq_ignore_ascii_case(name))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_browser_on_another_machine_needs_tls_even_to_be_asked_for_its_password() {
        let request = Request::get("/").header("host", "10.0.0.1:5800").body(<_>::default()).unwrap();
        let is_admitted = |is_encrypted, is_insecure| {
            let visitor =
                ConsoleVisitor { address: ([10, 0, 0, 2], 1).into(), is_encrypted, has_logged_in: <_>::default() };
            SiteRules { is_insecure, host_name: String::new() }.refusal(&visitor, &request).is_none()
        };
        assert!(!is_admitted(false, false) && is_admitted(true, false) && is_admitted(false, true));
    }
}
