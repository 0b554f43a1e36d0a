//! Bringing the log to the ledger. Any gateway uploads pieces, in any order, and the scheduled leader posts a checkpoint.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_inbox::Posting;
use tidewater_rules::{
    ChainId, FragmentId, GatewayId, Hash, Header, Position, PublicKey, Purpose, SecretKey, Segment, Signature, encode,
};

use crate::{
    Client, Error,
    client::{Route, unexpected},
    wire::{Request, Response},
};

/// About how large the pieces of a batch are, and so the pages of the log.
pub const PIECE_BYTES: usize = 2 << 20;
/// What one gateway may have on its way to the ledger.
pub const MAX_ARRIVING_BYTES: usize = 16 << 20;
pub const MAX_ARRIVING_PIECES: usize = 16;

/// A stretch of fragments, each the parent of the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub first: Position,
    /// The hash of the fragment before the first.
    pub parent: Hash,
    pub last: FragmentId,
    /// Whether it ends on a checkpoint, and carries it.
    pub ends_batch: bool,
}

impl Span {
    /// `None` if the piece has no fragment.
    pub fn of(piece: &Segment) -> Option<Span> {
        let (first, last) = (piece.fragments.first()?.header(), piece.fragments.last()?.id());
        let ends_batch = piece.certificates.last().is_some_and(|c| c.is_checkpoint() && c.position() == last.position);
        Some(Span { first: first.position(), parent: first.parent, last, ends_batch })
    }
}

/// A piece's name: the hash of its signed headers and certificates, which commit to the rest.
pub fn piece_digest(piece: &Segment) -> Hash {
    let headers = Vec::from_iter(piece.fragments.iter().map(|fragment| fragment.header()));
    Hash::tagged("piece", &(&headers, &piece.certificates))
}

/// "Charge this piece to my quota."
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub gateway: PublicKey,
    pub digest: Hash,
    pub span: Span,
    pub signature: Signature,
}

impl Offer {
    /// `None` if the piece has no fragment.
    pub fn sign(chain: &ChainId, key: &SecretKey, piece: &Segment) -> Option<Offer> {
        let (digest, span) = (piece_digest(piece), Span::of(piece)?);
        let signature = key.sign(Purpose::Ledger, chain, &signed(digest, span).0);
        Some(Offer { gateway: key.public(), digest, span, signature })
    }

    pub fn is_signed(&self, chain: &ChainId) -> bool {
        self.gateway.verify(Purpose::Ledger, chain, &signed(self.digest, self.span).0, &self.signature)
    }
}

fn signed(digest: Hash, span: Span) -> Hash {
    Hash::tagged("offer", &(digest, span))
}

/// Pieces of one gateway that follow each other. Only a checkpoint shows that they are on the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub gateway: GatewayId,
    pub span: Span,
}

/// What the ledger has of the log beyond its blocks.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Staged {
    /// The last fragment that the inbox has accepted.
    pub tip: Header,
    /// What has arrived and been checked since.
    pub arrived: Vec<Run>,
    /// What is on its way, by its senders' word.
    pub arriving: Vec<Run>,
}

impl Client {
    pub async fn staged(&self) -> Result<Staged, Error> {
        let accept = |response| if let Response::Staged(staged) = response { Ok(staged) } else { Err(unexpected()) };
        self.call(Route::Leader, Request::Staged, accept).await
    }

    /// Returns once the leader has checked the piece and is storing it. If that fails, [`Client::staged`] shows a gap.
    pub async fn upload(&self, offer: Offer, piece: &Segment) -> Result<(), Error> {
        let (request, body, mut attempts) = (Request::Piece(offer), encode(piece), self.attempts(Route::Leader).await?);
        loop {
            match attempts.ask(&request, &body).await?.0 {
                Response::Ready => return Ok(()),
                _ => attempts.failed(unexpected()).await?,
            }
        }
    }

    /// Returns once the leader has the posting. The inbox then accepts the log up to each checkpoint on the way to the
    /// posting's, as soon as a majority has synced its pieces. Those must be offered before the posting's turn is over.
    pub async fn post(&self, posting: &Posting) -> Result<(), Error> {
        self.call(Route::Leader, Request::Post(posting.clone()), ready).await
    }
}

fn ready(response: Response) -> io::Result<()> {
    matches!(response, Response::Ready).then_some(()).ok_or_else(unexpected)
}
