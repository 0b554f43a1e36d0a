//! An answer's body over HTTP. The server keeps what it is given until the caller reads it, so it is given a piece at a time.

use std::convert::Infallible;

use axum::body::{Body, Bytes};
use futures_util::stream;
use tokio::sync::mpsc;

use super::Text;
use crate::reader::Caller;

const PIECE_BYTES: usize = 16 << 10;

/// If the caller is dropped, the text is freed at once, and the body ends short of its stated length.
pub(super) fn of(text: Text, caller: Caller) -> Body {
    if text.0.len() <= PIECE_BYTES {
        return text.0.into();
    }
    let (sender, mut pieces) = mpsc::channel(4);
    let write = async move {
        let Text(text, _unwritten) = text;
        for piece in text.as_bytes().chunks(PIECE_BYTES) {
            sender.send(Ok::<_, Infallible>(Bytes::copy_from_slice(piece))).await.ok()?;
        }
        Some(())
    };
    tokio::spawn(async move { caller.answers.unless_dropped(write).await });
    Body::from_stream(stream::poll_fn(move |context| pieces.poll_recv(context)))
}
