//! Reads the certificate and its key.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::ServerConfig;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

use crate::config::ServeError;

/// The PEM files that TLS needs.
#[derive(Clone, Debug)]
pub struct Tls {
    /// The server's certificate, with any intermediate ones.
    pub certificate: PathBuf,
    /// The certificate's private key.
    pub key: PathBuf,
}

/// What the files held.
pub struct Identity {
    pub config: Arc<ServerConfig>,
    /// When the server's certificate expires, in seconds since 1970.
    pub expires: i64,
}

const NO_CERTIFICATE: &str = "it has no PEM certificate; convert a DER file with `openssl x509 -inform der`, \
                              or a PKCS #12 file with `openssl pkcs12 -nodes`";
const NO_KEY: &str = "it has no PEM private key; convert a DER file with `openssl pkey -inform der`, or a \
                      PKCS #12 file with `openssl pkcs12 -nodes`";
const ENCRYPTED_KEY: &str = "it needs a passphrase; remove that with `openssl pkey`";
const WEAK_KEY: &str = "it must be an RSA key of 2,048 to 8,192 bits, an ECDSA key on P-256, P-384 or P-521, or an Ed25519 key";

impl Tls {
    pub(crate) fn load(&self) -> Result<Identity, ServeError> {
        let bad_chain = |why: String| ServeError::TlsFile {
            what: "certificate",
            path: self.certificate.clone(),
            why,
        };
        let bad_key =
            |why: String| ServeError::TlsFile { what: "private key", path: self.key.clone(), why };
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut chain = read_chain(&self.certificate).map_err(bad_chain)?;
        let key = read_key(&self.key).map_err(bad_key)?;
        let key =
            provider.key_provider.load_private_key(key).map_err(|_| bad_key(WEAK_KEY.into()))?;

        // Rustls would compare the two itself, but refuses certificates of version 1, which `openssl x509 -req` makes.
        let mut own = None;
        for (nth, certificate) in chain.iter().enumerate() {
            let (_, parsed) = x509_parser::parse_x509_certificate(certificate)
                .map_err(|error| bad_chain(error.to_string()))?;
            if own.is_none() && key.public_key().is_some_and(|it| *it == *parsed.public_key().raw) {
                own = Some((nth, parsed.validity().not_after.timestamp()));
            }
        }
        let (nth, expires) = own.ok_or_else(|| {
            bad_key(format!("it belongs to no certificate in {:?}", self.certificate))
        })?;
        chain[..=nth].rotate_right(1);

        let config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(CertifiedKey::new(chain, key))));
        Ok(Identity { config: Arc::new(config), expires })
    }
}

fn read_pem(path: &Path) -> Result<String, String> {
    let bytes = fs::read(path).map_err(|error| error.to_string())?;
    Ok(String::from_utf8_lossy(&bytes).replace('\u{feff}', ""))
}

fn read_chain(path: &Path) -> Result<Vec<CertificateDer<'static>>, String> {
    let chain =
        Result::<Vec<_>, _>::from_iter(CertificateDer::pem_slice_iter(read_pem(path)?.as_bytes()));
    Some(chain.map_err(describe)?).filter(|it| !it.is_empty()).ok_or(NO_CERTIFICATE.into())
}

fn read_key(path: &Path) -> Result<PrivateKeyDer<'static>, String> {
    let text = read_pem(path)?;
    PrivateKeyDer::from_pem_slice(text.as_bytes()).map_err(|error| match error {
        _ if text.contains("ENCRYPTED") => ENCRYPTED_KEY.into(),
        pem::Error::NoItemsFound => NO_KEY.into(),
        error => describe(error),
    })
}

fn describe(error: pem::Error) -> String {
    match error {
        pem::Error::MissingSectionEnd { .. } => "it is cut short, with no `-----END` line".into(),
        error => error.to_string(),
    }
}
