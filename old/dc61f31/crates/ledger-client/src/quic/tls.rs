//! TLS 1.3 with the keys of the genesis file as raw public keys (RFC 7250). A replica always proves its key, and a caller may.
//!
//! What TLS signs begins with 64 spaces, and nothing else that these keys sign does.

use std::sync::{Arc, LazyLock};

use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme,
    client::{
        ResolvesClientCert, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use tidewater_rules::{PublicKey, SecretKey};

use super::reorder::Tapped;

const PROTOCOL: &[u8] = b"tidewater-ledger";
/// How DER begins an Ed25519 public key.
const KEY_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0x00];
const SUITED: &str = "the provider has TLS 1.3 with AES-128-GCM, and Ed25519";

/// With X25519 alone, each side's handshake is one packet.
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider { kx_groups: vec![aws_lc_rs::kx_group::X25519], ..aws_lc_rs::default_provider() })
});

pub fn client(replica: PublicKey, own: Option<&SecretKey>) -> Arc<Tapped<QuicClientConfig>> {
    let mut config = rustls::ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect(SUITED)
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Expected(Some(replica))))
        .with_client_cert_resolver(Arc::new(Own(own.map(certified))));
    (config.alpn_protocols, config.resumption) = (vec![PROTOCOL.into()], Resumption::disabled());
    Arc::new(Tapped(Arc::new(config.try_into().expect(SUITED))))
}

pub fn server(key: &SecretKey) -> Arc<Tapped<QuicServerConfig>> {
    let mut config = rustls::ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])
        .expect(SUITED)
        .with_client_cert_verifier(Arc::new(Expected(None)))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(certified(key))));
    (config.alpn_protocols, config.send_tls13_tickets) = (vec![PROTOCOL.into()], 0);
    Arc::new(Tapped(Arc::new(config.try_into().expect(SUITED))))
}

/// The key that the other end has proved.
pub fn proven_key(connection: &quinn::Connection) -> Option<PublicKey> {
    key_in(connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?.first()?)
}

fn key_in(der: &[u8]) -> Option<PublicKey> {
    Some(PublicKey(der.strip_prefix(&KEY_PREFIX)?.try_into().ok()?))
}

fn certified(key: &SecretKey) -> Arc<CertifiedKey> {
    let signer = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(key.to_pkcs8())).expect(SUITED);
    Arc::new(CertifiedKey::new(vec![[&KEY_PREFIX[..], &key.public().0].concat().into()], signer))
}

#[derive(Debug)]
struct Own(Option<Arc<CertifiedKey>>);

impl ResolvesClientCert for Own {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.0.clone()
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }

    fn has_certs(&self) -> bool {
        self.0.is_some()
    }
}

/// The key that the other end must have, if it matters which.
#[derive(Debug)]
struct Expected(Option<PublicKey>);

impl Expected {
    fn check(&self, der: &[u8]) -> Result<(), Error> {
        match key_in(der) {
            Some(key) if self.0.is_none_or(|expected| expected == key) => Ok(()),
            Some(_) => Err(Error::General("the other end does not hold that replica's key".into())),
            None => Err(CertificateError::BadEncoding.into()),
        }
    }
}

/// What rustls asks of the verifiers of both ends alike.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("QUIC has no TLS 1.2".into()))
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key[..].into(), signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Expected {
    signature_checks!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Expected {
    signature_checks!();

    fn verify_client_cert(
        &self,
        key: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(key).map(|()| ClientCertVerified::assertion())
    }

    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }
}
