//! TLS 1.3 with bare public keys. Each end proves that it holds the key that it shows, by signing
//! the handshake in this world's namespace. Whether that key has a seat is for the roster to say.

use hollowmere_protocol::{
    decode,
    keys::{Namespace, PublicKey, SecretKey},
};
use quinn_proto::Connection;
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureAlgorithm,
    SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, aws_lc_rs},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::{CertifiedKey, Signer, SigningKey},
    version::TLS13,
};
use std::{fmt, sync::Arc};

/// What precedes an Ed25519 key in its DER form (RFC 8410).
const KEY_PREFIX: [u8; 12] = [0x30, 0x2a, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x03, 0x21, 0];

/// `versions` are offered by ALPN, the preferred one first.
pub fn configs(
    key: &SecretKey,
    namespace: Namespace,
    versions: &[&str],
) -> (rustls::ClientConfig, rustls::ServerConfig) {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        // With this alone a call's greeting fits one datagram.
        kx_groups: vec![aws_lc_rs::kx_group::X25519],
        ..aws_lc_rs::default_provider()
    });
    let keys = Arc::new(Keys { own: key.clone(), namespace });
    let shown = [&KEY_PREFIX[..], &key.public().0].concat();
    let shown = Arc::new(CertifiedKey::new(vec![shown.into()], keys.clone()));
    let versions = Vec::from_iter(versions.iter().map(|version| version.as_bytes().to_vec()));

    let mut client = rustls::ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])
        .expect("the cipher is of TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(keys.clone())
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(shown.clone())));
    client.alpn_protocols = versions.clone();
    client.resumption = Resumption::disabled();

    let mut server = rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])
        .expect("the cipher is of TLS 1.3")
        .with_client_cert_verifier(keys)
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(shown)));
    server.alpn_protocols = versions;
    server.send_tls13_tickets = 0;
    (client, server)
}

/// The other end's key. Only a finished handshake has proved it.
pub fn key_of(connection: &Connection) -> Option<PublicKey> {
    let shown = connection.crypto_session().peer_identity()?;
    parse(shown.downcast_ref::<Vec<CertificateDer>>()?.first()?)
}

/// A number on which both ends agree, once the handshake has finished.
pub fn lot_of(connection: &Connection) -> Option<u64> {
    let mut lot = [0; 8];
    connection.crypto_session().export_keying_material(&mut lot, b"hollowmere/lot", &[]).ok()?;
    Some(u64::from_le_bytes(lot))
}

/// The version of the protocol on which the two ends have agreed.
pub fn version_of(connection: &Connection) -> Option<String> {
    let agreed = connection.crypto_session().handshake_data()?;
    let agreed = agreed.downcast::<quinn_proto::crypto::rustls::HandshakeData>().ok()?;
    String::from_utf8(agreed.protocol?).ok()
}

pub fn parse(shown: &CertificateDer) -> Option<PublicKey> {
    decode(shown.strip_prefix(&KEY_PREFIX)?).ok()
}

#[derive(Clone)]
struct Keys {
    own: SecretKey,
    namespace: Namespace,
}

impl fmt::Debug for Keys {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.own.public().fmt(formatter)
    }
}

impl SigningKey for Keys {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&self.scheme()).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for Keys {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.own.sign(&self.namespace, message).0.to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

/// The methods that the library's two verifiers have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            shown: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = parse(shown).ok_or(CertificateError::BadEncoding)?;
            let signature = decode(signed.signature()).or(Err(CertificateError::BadEncoding))?;
            if !key.verify(&self.namespace, message, &signature) {
                return Err(CertificateError::BadSignature.into());
            }
            Ok(HandshakeSignatureValid::assertion())
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![self.scheme()]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Keys {
    verify_signatures!();

    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Keys {
    verify_signatures!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}
