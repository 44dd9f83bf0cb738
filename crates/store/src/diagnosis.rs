//! Saying in one line what is wrong with the store.
//!
//! The client library reports a failure as a chain of its own layers that ends in S3's reply, which is XML. An operator
//! needs only the cause, and what to check.

use parking_lot::Mutex;

/// A healthy store fails single requests now and then, but not this many in a row.
const FAILURES_OF_AN_OUTAGE: u32 = 3;

/// S3's codes for a request that cannot succeed until the operator changes something, and what that is.
const REFUSALS: [(&str, &str); 10] = [
    ("InvalidAccessKeyId", "the access key is unknown; check AWS_ACCESS_KEY_ID"),
    ("SignatureDoesNotMatch", "the secret key is wrong; check AWS_SECRET_ACCESS_KEY"),
    ("NotSignedUp", "the access key is unknown; check AWS_ACCESS_KEY_ID"),
    ("InvalidToken", "the session token is not valid; check AWS_SESSION_TOKEN"),
    ("ExpiredToken", "the session token has expired; renew AWS_SESSION_TOKEN and restart, or use a role"),
    ("InvalidObjectState", "the object is archived; restore it in the store first"),
    ("AccessDenied", "access is denied; check the key and the bucket's policy"),
    ("NoSuchBucket", "the bucket does not exist"),
    ("InvalidBucketName", "that is not a valid name for a bucket"),
    ("AuthorizationHeaderMalformed", "the bucket is in another region; check AWS_REGION"),
];

const KMS_REFUSALS: [&str; 4] =
    ["KMS.DisabledException", "KMS.NotFoundException", "KMS.KMSInvalidStateException", "KMS.InvalidKeyUsageException"];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreProblem {
    /// The store has answered that the key, the bucket or the region is wrong.
    #[error("{0}")]
    Refused(String),
    /// Requests fail. That may be an outage, or a wrong endpoint.
    #[error("{0}")]
    Away(String),
    /// No request has failed yet, so the store may only be slow.
    #[error("it has not answered yet; check AWS_ENDPOINT_URL and AWS_ACCESS_KEY_ID")]
    Silent,
}

impl StoreProblem {
    pub(crate) fn of(error: &object_store::Error) -> Self {
        let message = error.to_string();
        if let Some(code) = s3_code(&message) {
            let reason = between(&message, "<Message>", "</Message>").unwrap_or("");
            return match REFUSALS.iter().find(|(known, _)| *known == code) {
                // Only Amazon's own words say which action is denied, and that may be one of KMS.
                Some((_, advice)) if code == "AccessDenied" && reason.contains(':') => {
                    Self::Refused(format!("{advice} ({code}): {reason}"))
                }
                Some((_, advice)) => Self::Refused(format!("{advice} ({code})")),
                None if KMS_REFUSALS.contains(&code) => {
                    Self::Refused(format!("the bucket's encryption key cannot be used ({code}): {reason}"))
                }
                None => Self::Away(format!("{code}: {reason}")),
            };
        }
        if message.contains("169.254.169.254") {
            return Self::Away("AWS_ACCESS_KEY_ID is not set, and this machine has no instance role".into());
        }
        let causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
        let cause = causes.last().map_or(String::new(), |cause| cause.to_string());
        let cause = cause.lines().next().unwrap_or_default();
        match between(&message, "://", "/") {
            Some(endpoint) if cause.contains("invalid peer certificate") => Self::Away(format!(
                "{endpoint} cannot be trusted: {cause}; give its authority's certificate in SSL_CERT_FILE"
            )),
            _ if cause.contains("URL scheme is not allowed") && message.contains("POST REDACTED") => {
                Self::Refused("a web identity is sent only over HTTPS; check AWS_ENDPOINT_URL_STS".into())
            }
            Some(endpoint) if message.contains("error sending request") => {
                Self::Away(format!("{endpoint} cannot be reached: {cause}; check AWS_ENDPOINT_URL"))
            }
            _ => Self::Away(message.lines().next().unwrap_or_default().to_owned()),
        }
    }
}

/// The HTTP status of a reply. The library keeps it private, so it is read from the message.
pub(crate) fn http_status(message: &str) -> Option<u16> {
    message.split_once("status code: ")?.1.get(..3)?.parse().ok()
}

/// The code in the body of S3's reply. The reply to a `HEAD` has none, and nor has that of a gateway.
pub(crate) fn s3_code(message: &str) -> Option<&str> {
    between(message, "<Code>", "</Code>")
}

/// Whether the store itself says that the object is not there. A missing bucket and a gateway with no route have the same
/// status, but say nothing about the object (I7).
pub(crate) fn is_absent_object(error: &object_store::Error) -> bool {
    let message = error.to_string();
    matches!(error, object_store::Error::NotFound { .. })
        && (http_status(&message).is_none() || s3_code(&message) == Some("NoSuchKey"))
}

/// Whether this is a 404 that the store itself may not have sent.
pub(crate) fn is_bare_404(message: &str) -> bool {
    http_status(message) == Some(404) && s3_code(message).is_none()
}

/// Whether the store, or the service that has its encryption keys, asks for fewer requests.
pub(crate) fn is_throttling(message: &str) -> bool {
    message.contains("SlowDown")
        || message.contains("Too Many Requests")
        || s3_code(message).is_some_and(|code| code.contains("Throttl") || code == "RequestLimitExceeded")
}

/// Whether this is a 503 that does not say why. That is how S3 throttles a `HEAD`, and how a gateway reports an outage.
pub(crate) fn is_bare_503(message: &str) -> bool {
    http_status(message) == Some(503) && s3_code(message).is_none()
}

fn between<'a>(text: &'a str, start: &str, end: &str) -> Option<&'a str> {
    Some(text.split_once(start)?.1.split_once(end)?.0)
}

/// The attempts that have failed since the store last answered one.
#[derive(Default)]
pub(crate) struct RecentFailures(Mutex<Option<(u32, StoreProblem)>>);

impl RecentFailures {
    pub fn clear(&self) {
        *self.0.lock() = None;
    }

    pub fn record(&self, problem: StoreProblem) {
        let mut recent = self.0.lock();
        *recent = Some((recent.as_ref().map_or(1, |(count, _)| count.saturating_add(1)), problem));
    }

    /// The latest failure, unless it may have been a passing one.
    pub fn problem(&self) -> Option<StoreProblem> {
        let (count, problem) = self.0.lock().clone()?;
        (count >= FAILURES_OF_AN_OUTAGE || matches!(problem, StoreProblem::Refused(_))).then_some(problem)
    }
}
