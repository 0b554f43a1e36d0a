//! Links between replicas, authenticated by their keys.
//!
//! Both ends sign an X25519 exchange. Every frame then ends its head with a keyed BLAKE3 tag over its number, head and
//! body. Nothing on the ledger is secret, so nothing is encrypted.

use std::{io, time::Duration};

use borsh::BorshDeserialize;
use bytes::Bytes;
use tidewater_ledger_client::{
    link::{Lengths, Link, invalid},
    wire::Hello,
};
use tidewater_rules::{ChainId, Hash, PublicKey, Purpose, SecretKey, Signature, encode};
use x25519_dalek::EphemeralSecret;

const HANDSHAKE: Lengths = Lengths { head: 128, body: 0 };
/// A head can be a run of Raft entries, and a body a snapshot.
const LIMIT: Lengths = Lengths { head: 64 << 20, body: 1 << 30 };

/// The key of one direction, and how many frames have gone that way.
struct Tagger([u8; 32], u64);

impl Tagger {
    fn next(&mut self, head: &[u8], body: &[u8]) -> blake3::Hash {
        self.1 += 1;
        let prefix = encode(&(self.1, head.len() as u64));
        blake3::Hasher::new_keyed(&self.0).update(&prefix).update(head).update(body).finalize()
    }
}

pub struct SecureLink {
    pub link: Link,
    sent: Tagger,
    received: Tagger,
}

/// One end's view of a handshake.
pub struct Handshake<'a> {
    pub chain: &'a ChainId,
    pub key: &'a SecretKey,
    pub peer: PublicKey,
}

impl Handshake<'_> {
    /// What one end signs: whether it dialled, then its own keys, then the other end's.
    fn transcript(dialled: bool, own: (PublicKey, [u8; 32]), other: (PublicKey, [u8; 32])) -> Hash {
        Hash::tagged("replica-link", &(dialled, own, other))
    }

    /// Answers the hello that offered the exchange key `theirs`.
    pub async fn accept(self, link: Link, theirs: [u8; 32]) -> io::Result<SecureLink> {
        self.run(link, Some(theirs)).await
    }

    pub async fn dial(self, link: Link) -> io::Result<SecureLink> {
        self.run(link, None).await
    }

    async fn run(self, mut link: Link, offered: Option<[u8; 32]>) -> io::Result<SecureLink> {
        let (secret, dialled) = (EphemeralSecret::random(), offered.is_none());
        let own = (self.key.public(), x25519_dalek::PublicKey::from(&secret).to_bytes());
        let theirs = match offered {
            Some(theirs) => link.send(&own.1, &[]).await.map(|()| theirs)?,
            None => {
                link.send(&encode(&Hello::new(self.chain, Some(own.0), Some(own.1))), &[]).await?;
                <[u8; 32]>::try_from_slice(&link.receive(link.patience, HANDSHAKE).await?.0)?
            }
        };
        let other = (self.peer, theirs);
        let (sent, received) = (Self::transcript(dialled, own, other), Self::transcript(!dialled, other, own));
        link.send(&self.key.sign(Purpose::Ledger, self.chain, &sent.0).0, &[]).await?;
        let signature = Signature::try_from_slice(&link.receive(link.patience, HANDSHAKE).await?.0)?;
        if !self.peer.verify(Purpose::Ledger, self.chain, &received.0, &signature) {
            return Err(invalid("the other end does not hold that replica's key"));
        }
        let shared = secret.diffie_hellman(&theirs.into());
        let tagger = |transcript: Hash| Tagger(blake3::keyed_hash(shared.as_bytes(), &transcript.0).into(), 0);
        Ok(SecureLink { link, sent: tagger(sent), received: tagger(received) })
    }
}

impl SecureLink {
    pub async fn send(&mut self, head: &[u8], body: &[u8]) -> io::Result<()> {
        self.link.send(&[head, self.sent.next(head, body).as_bytes()].concat(), body).await
    }

    pub async fn receive(&mut self, wait: Duration) -> io::Result<(Bytes, Bytes)> {
        let (mut head, body) = self.link.receive(wait, LIMIT).await?;
        let tag = head.split_off(head.len().saturating_sub(blake3::OUT_LEN));
        if self.received.next(&head, &body) == tag[..] { Ok((head, body)) } else { Err(invalid("a tag is wrong")) }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    const WAIT: Duration = Duration::from_secs(10);

    /// Connects the holder of key `dialler`, who claims to hold key 1, to the holder of key 2.
    async fn pair(dialler: u8) -> (io::Result<SecureLink>, io::Result<SecureLink>) {
        let (chain, key) = (ChainId::new(Hash::ZERO), |n| SecretKey::from_seed([n; 32]));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let dial = async {
            let link = Link::connect(&listener.local_addr()?.to_string(), WAIT).await?;
            Handshake { chain: &chain, key: &key(dialler), peer: key(2).public() }.dial(link).await
        };
        let accept = async {
            let mut link = Link::new(listener.accept().await?.0, WAIT)?;
            let hello = Hello::try_from_slice(&link.receive(WAIT, HANDSHAKE).await?.0)?;
            let handshake = Handshake { chain: &chain, key: &key(2), peer: key(1).public() };
            handshake.accept(link, hello.exchange.unwrap()).await
        };
        tokio::join!(dial, accept)
    }

    #[tokio::test]
    async fn only_the_keys_holder_is_heard_and_only_once() {
        assert!(pair(3).await.1.is_err());
        let (dialled, accepted) = pair(1).await;
        let (mut dialled, mut accepted) = (dialled.unwrap(), accepted.unwrap());
        dialled.send(b"head", b"body").await.unwrap();
        assert_eq!(accepted.receive(WAIT).await.unwrap(), ("head".into(), "body".into()));
        dialled.sent.1 -= 1;
        dialled.send(b"head", b"body").await.unwrap();
        assert!(accepted.receive(WAIT).await.is_err());
    }
}
