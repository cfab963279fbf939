//! The TLS 1.3 exchange that gives a link its keys.
//!
//! rustls runs it through the interface that it has for QUIC, which leaves the framing to the caller and hands out
//! keys that work in place. Its own records would cost two copies and an allocation each.
//!
//! The acceptor shows a key that its process has made for itself, and the dialer takes any. So TLS says nothing of
//! who is at the other end. The [handshake](crate::handshake) does, with proofs that cover the exporter value.

use std::sync::{Arc, LazyLock};

use aws_lc_rs::signature::Ed25519KeyPair;
use hotshard_wire::handshake::{Error, Side};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group, sign};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::quic::{ClientConnection, Connection, KeyChange, ServerConnection, Space, Version};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{ClientConfig, DigitallySignedStruct, ServerConfig, SignatureScheme};

use crate::handshake::put_frame;
use crate::records::{Opener, Sealer};

/// The most that one frame of the exchange may hold.
pub(crate) const MAX_FLIGHT: usize = 4 << 10;

const PROTOCOL: &[u8] = b"hotshard";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-Channel-Binding";

static CONFIGS: LazyLock<(Arc<ClientConfig>, Arc<ServerConfig>)> =
    LazyLock::new(|| configs().expect("the library has what is asked of it"));

/// Makes this process's key, so that no link has to wait for that.
pub(crate) fn prepare() {
    LazyLock::force(&CONFIGS);
}

fn configs() -> Result<(Arc<ClientConfig>, Arc<ServerConfig>), Box<dyn std::error::Error>> {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![if std::env::var_os("RING").is_some() { rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256 } else { cipher_suite::TLS13_AES_128_GCM_SHA256 }],
        kx_groups: vec![kx_group::X25519],
        ..default_provider()
    });
    let any_key = Arc::new(AnyKey(provider.signature_verification_algorithms));
    let mut client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(any_key)
        .with_no_client_auth();
    (client.resumption, client.enable_sni) = (Resumption::disabled(), false);
    client.alpn_protocols = vec![PROTOCOL.into()];

    let key = sign::any_eddsa_type(&Ed25519KeyPair::generate()?.to_pkcs8v1()?.as_ref().into())?;
    let public = key.public_key().ok_or("no public key")?.to_vec();
    let key = Arc::new(CertifiedKey::new(vec![public.into()], key));
    let mut server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&TLS13])?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
    server.send_tls13_tickets = 0;
    server.alpn_protocols = vec![PROTOCOL.into()];
    Ok((client.into(), server.into()))
}

/// Each end sends two frames: its hello, and the rest of its messages.
pub(crate) struct Exchange {
    tls: Connection,
    /// That of the next frame.
    space: Space,
    records: Option<(Sealer, Opener)>,
}

/// The exporter value, and the keys for each direction.
type Agreed = ([u8; 32], (Sealer, Opener));

impl Exchange {
    pub fn start(side: Side, out: &mut Vec<u8>) -> Box<Self> {
        let (client, server) = &*CONFIGS;
        let name = ServerName::try_from("hotshard").expect("it is a name");
        let tls = match side {
            Side::Dialer => {
                ClientConnection::new(client.clone(), Version::V1, name, vec![]).map(Into::into)
            }
            Side::Acceptor => {
                ServerConnection::new(server.clone(), Version::V1, vec![]).map(Into::into)
            }
        };
        let tls = tls.expect("the settings suit this interface");
        let mut exchange = Box::new(Self { tls, space: Space::Initial, records: None });
        exchange.write(out);
        exchange
    }

    pub fn receive(&mut self, body: &[u8], out: &mut Vec<u8>) -> Result<Option<Agreed>, Error> {
        let space = std::mem::replace(&mut self.space, Space::Handshake);
        self.tls.read_hs_in_space(body, space).map_err(|_| Error::Malformed)?;
        self.write(out);
        if space == Space::Initial {
            return Ok(None);
        }
        let exporter = self.tls.export_keying_material([0; 32], EXPORTER_LABEL, None);
        exporter.ok().zip(self.records.take()).map(Some).ok_or(Error::Malformed)
    }

    fn write(&mut self, out: &mut Vec<u8>) {
        loop {
            let mut flight = Vec::new();
            let change = self.tls.write_hs(&mut flight);
            if !flight.is_empty() {
                put_frame(&flight, out);
            }
            match change {
                None => return,
                // These would hide only the throwaway key.
                Some(KeyChange::Handshake { .. }) => {}
                Some(KeyChange::OneRtt { keys, next }) => {
                    let sealer = Sealer::new(keys.local.packet, next.clone());
                    self.records = Some((sealer, Opener::new(keys.remote.packet, next)));
                }
            }
        }
    }
}

#[derive(Debug)]
struct AnyKey(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyKey {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn requires_raw_public_keys(&self) -> bool {
        true
    }
}
