//! Why a bucket has refused a call, in this program's own words.
//!
//! An archive's fault is shown to anyone who asks a replica. A server's text can repeat the request, and with it a secret,
//! so none of that text leaves this file.

use std::{error::Error, io, iter::successors};

use object_store::{RetryError, client::HttpError};

/// The S3 codes that tell an operator what to mend.
const CODES: [&str; 14] = [
    "AccessDenied",
    "AuthorizationHeaderMalformed",
    "BadDigest",
    "ExpiredToken",
    "InvalidAccessKeyId",
    "InvalidArgument",
    "InvalidObjectState",
    "InvalidRequest",
    "NoSuchBucket",
    "NotImplemented",
    "PermanentRedirect",
    "RequestTimeTooSkewed",
    "SignatureDoesNotMatch",
    "SlowDown",
];

fn cause<T: Error + 'static>(error: &object_store::Error) -> Option<&T> {
    successors(Some(error as &dyn Error), |&error| error.source()).find_map(<dyn Error>::downcast_ref)
}

fn has_code(answer: &RetryError, code: &str) -> bool {
    answer.body().is_some_and(|body| body.contains(&format!("<Code>{code}</Code>")))
}

/// Whether the archive itself says that it lacks the object. A proxy with no route answers 404 too, and so does a store
/// that has not loaded its buckets.
pub fn is_absence(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotFound { .. })
        && (cause::<io::Error>(error).is_some() || cause(error).is_some_and(|answer| has_code(answer, "NoSuchKey")))
}

pub fn describe(error: &object_store::Error) -> io::Error {
    let answer = cause::<RetryError>(error).and_then(|answer| Some((answer, answer.status()?.as_u16())));
    io::Error::other(match (answer, cause::<HttpError>(error)) {
        (Some((answer, status)), _) => match CODES.iter().find(|code| has_code(answer, code)) {
            Some(code) => format!("it answers {status} {code}"),
            None => format!("it answers {status}, with no S3 code that explains it"),
        },
        (None, Some(failure)) => match cause::<io::Error>(error).filter(|cause| cause.raw_os_error().is_some()) {
            Some(cause) => format!("the connection fails: {cause}"),
            None => format!("the connection fails ({:?}): check its host's name and certificate", failure.kind()),
        },
        (None, None) => "its answer is not S3's, or is a redirect: check its URL and region".into(),
    })
}
