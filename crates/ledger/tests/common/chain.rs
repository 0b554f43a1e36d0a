//! Stands in for the gateways: makes signed fragments and checkpoints.

use std::sync::Arc;

use futures_util::future::try_join_all;
use tidewater_inbox::Posting;
use tidewater_ledger_client::{Client, Error, Offer, PIECE_BYTES, system_clock};
use tidewater_rules::{
    Basis, Certificate, Entries, Fragment, Genesis, Header, Offence, Opening, Schedule, SecretKey, Segment,
    SignedBlock, SignedHeader, Slot, Transaction, Vote, VoteKind,
};

pub const GATEWAYS: u32 = 8;

pub fn key(n: u32) -> SecretKey {
    SecretKey::from_seed([n as u8 + 1; 32])
}

pub struct Chain {
    pub schedule: Schedule,
    pub tip: Header,
    /// The header of every fragment made.
    pub headers: Vec<Header>,
    /// What the next opening carries.
    pub block: Option<Arc<SignedBlock>>,
}

impl Chain {
    pub fn new(genesis: &Genesis) -> Chain {
        Chain {
            schedule: Schedule::new(genesis.clone()),
            tip: Header::genesis(&genesis.chain()),
            headers: Vec::new(),
            block: None,
        }
    }

    pub fn leader(&self, slot: Slot) -> SecretKey {
        key(self.schedule.duty(slot).unwrap().leader)
    }

    pub fn now(&self) -> Slot {
        self.schedule.genesis().slot_at(system_clock()())
    }

    pub fn entries(&self, count: usize, payload: usize) -> Entries {
        let sign = |n| Transaction::sign(self.schedule.chain(), &key(99), n, Slot(0), &vec![n as u8; payload]).unwrap();
        (self.tip.end_index()..).take(count).map(sign).collect::<Vec<_>>().iter().collect()
    }

    /// Extends the log by fragments in `slot`, up to a checkpoint.
    pub fn extend(&mut self, slot: Slot, contents: impl IntoIterator<Item = Entries>) -> Segment {
        let (chain, mut fragments) = (*self.schedule.chain(), Vec::new());
        for entries in contents {
            let opening = Opening::new(Vec::new(), Basis::Closing(self.tip));
            let opening = (slot > self.tip.slot).then(|| (slot, Opening { block: self.block.take(), ..opening }));
            let fragment = Fragment::sign(&chain, &self.leader(slot), &self.tip, opening, entries, false);
            self.tip = fragment.header().header;
            self.headers.push(self.tip);
            fragments.push(Arc::new(fragment));
        }
        let vote = |id| (id, Vote::sign(&chain, &key(id), id, VoteKind::Checkpoint, self.tip.id()).signature);
        let (header, signatures) = (*fragments.last().unwrap().header(), (0..GATEWAYS).map(vote).collect());
        Segment {
            fragments,
            certificates: vec![Arc::new(Certificate { kind: VoteKind::Checkpoint, header, signatures })],
        }
    }

    /// Three small fragments, one of them empty.
    pub fn small(&mut self, slot: Slot) -> Segment {
        self.extend(slot, [self.entries(3, 40), Entries::default(), self.entries(2, 900)])
    }

    pub fn posting(&self, batch: &Segment) -> Posting {
        let now = self.now();
        Posting::sign(self.schedule.chain(), &self.leader(now), now, batch.certificates[0].clone())
    }

    /// Uploads a piece as the gateway with this key.
    pub async fn upload(&self, client: &Client, key: &SecretKey, piece: &Segment) -> Result<(), Error> {
        client.upload(Offer::sign(self.schedule.chain(), key, piece).unwrap(), piece).await
    }

    /// Posts, uploads a batch four pieces at a time, and waits a little for the inbox to accept it.
    pub async fn try_post(&self, client: &Client, posting: &Posting, batch: &Segment) -> Result<(), Error> {
        client.post(posting).await?;
        let (mut pieces, mut bytes, key) = (Vec::<Segment>::new(), PIECE_BYTES, self.leader(posting.slot));
        for fragment in &batch.fragments {
            if bytes >= PIECE_BYTES {
                pieces.push(Segment::default());
                bytes = 0;
            }
            bytes += fragment.size();
            pieces.last_mut().unwrap().fragments.push(fragment.clone());
        }
        pieces.last_mut().unwrap().certificates.push(posting.checkpoint.clone());
        for some in pieces.chunks(4) {
            try_join_all(some.iter().map(|piece| self.upload(client, &key, piece))).await?;
        }
        let is_accepted = client.tip().await?.position() >= posting.checkpoint.position();
        is_accepted.then_some(()).ok_or_else(|| Error::Unavailable("the inbox has not accepted it yet".into()))
    }

    /// Posts a batch until the ledger has it.
    pub async fn post(&self, client: &Client, batch: &Segment) {
        super::within(self.post_however_long(client, batch)).await
    }

    pub async fn post_however_long(&self, client: &Client, batch: &Segment) {
        use tidewater_inbox::Rejection::{AlreadySettled, OutOfTurn, TooMany};
        loop {
            match self.try_post(client, &self.posting(batch), batch).await {
                Ok(()) | Err(Error::Rejected(AlreadySettled)) => return,
                // Faults cost time and turns, and leave uploads hanging. Any other refusal is a bug.
                Err(Error::Unavailable(_) | Error::Rejected(OutOfTurn { .. } | TooMany(_))) => super::pause().await,
                Err(error) => panic!("{error}"),
            }
        }
    }

    /// Two headers for one position, by the leader of `slot`.
    pub fn offence(&self, slot: Slot) -> Arc<Offence> {
        let header = |count| Header { slot, sequence: 1, count, ..Header::genesis(self.schedule.chain()) };
        let sign = |count| SignedHeader::sign(self.schedule.chain(), &self.leader(slot), header(count));
        Arc::new(Offence::ConflictingHeaders(sign(1), sign(2)))
    }
}
