//! Where the front end listens: TLS, the Unix socket, and addresses that other hosts can reach.

use std::fs;
use std::io::{BufReader, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::Arc;

use hotshard_client::{MAX_VALUE, Secret, Store};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use super::client::{Client, encode};
use super::fake::Rig;
use crate::{Config, Password, ServeError, Tls, serve};

#[test]
fn an_open_address_needs_a_password() {
    let refused = Config::new(([0, 0, 0, 0], 0).into()).check(false).unwrap_err();
    assert!(matches!(refused, ServeError::Exposed(_)));
    assert!(refused.to_string().contains(Password::VARIABLE));
    assert!(matches!(Password::new(" \n"), Err(ServeError::PasswordLength)));
    assert!(!format!("{:?}", Password::new("sesame")).contains("sesame"));
}

#[test]
fn a_node_that_has_a_secret_serves_only_with_a_password() {
    // A coordinator that never answers: the node need not be a member to be served.
    let coordinator = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut node = hotshard_client::Config::new([coordinator.local_addr().unwrap().to_string()]);
    node.secret = Some(Secret::new("a secret of the whole cluster").unwrap());
    let (store, open) = (Store::join(node).unwrap(), Config::new(([127, 0, 0, 1], 0).into()));
    assert!(matches!(serve(store.clone(), open.clone()), Err(ServeError::Unguarded)));
    let guarded = Config { password: Password::new("sesame").ok(), ..open };
    assert!(serve(store, guarded).is_ok());
}

#[test]
fn a_unix_socket_replaces_only_a_dead_one() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("redis.sock");
    let start = || Rig::with(|config| config.unix_socket = Some(path.clone()));
    drop(UnixListener::bind(&path).unwrap());
    let rig = start().unwrap();
    assert!(matches!(start(), Err(ServeError::Listen { .. })));
    let mut client = Client(BufReader::new(UnixStream::connect(&path).unwrap()));
    assert_eq!(client.ask("SET a 1"), "+OK");
    assert_eq!(rig.client().ask("GET a"), "1");
    drop((client, rig));
    assert!(!path.exists());

    fs::write(&path, "precious").unwrap();
    assert!(start().is_err());
    assert_eq!(fs::read_to_string(&path).unwrap(), "precious");
}

/// A new certificate's files, and a client's settings that trust it.
pub fn certificate(folder: &Path) -> (Tls, Arc<ClientConfig>) {
    let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let tls = Tls { certificate: folder.join("cert.pem"), key: folder.join("key.pem") };
    fs::write(&tls.certificate, made.cert.pem()).unwrap();
    fs::write(&tls.key, made.signing_key.serialize_pem()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    (tls, Arc::new(builder.unwrap().with_root_certificates(roots).with_no_client_auth()))
}

pub fn over_tls(rig: &Rig, trust: &Arc<ClientConfig>) -> Client<impl Read + Write + use<>> {
    let session = ClientConnection::new(trust.clone(), "localhost".try_into().unwrap());
    Client(BufReader::new(StreamOwned::new(session.unwrap(), rig.client().0.into_inner())))
}

#[test]
fn tls_carries_large_pipelines_and_refuses_plain_text() {
    let folder = tempfile::tempdir().unwrap();
    let (tls, trust) = certificate(folder.path());
    let rig = Rig::with(|config| config.tls = Some(tls)).unwrap();

    let mut answer = Vec::new();
    _ = rig.client().send("SET plain 1\r\n").0.read_to_end(&mut answer);
    assert!(!answer.starts_with(b"+OK") && rig.state().jobs == 0);

    let mut client = over_tls(&rig, &trust);
    let value = "v".repeat(MAX_VALUE);
    assert_eq!(client.send(encode(&["SET", "a", &value])).reply(), "+OK");
    client.send("GET a\nPING\n".repeat(30) + "QUIT\n");
    assert!((0..30).all(|_| client.reply() == value && client.reply() == "+PONG"));
    assert_eq!(client.reply(), "+OK");
    assert!(client.is_closed());
}

#[test]
fn a_full_tls_port_says_so_even_beside_clients_that_never_shake_hands() {
    let folder = tempfile::tempdir().unwrap();
    let (tls, trust) = certificate(folder.path());
    let rig = Rig::with(|config| (config.tls, config.max_clients) = (Some(tls), 1)).unwrap();
    let mut first = over_tls(&rig, &trust);
    assert_eq!(first.ask("PING"), "+PONG");
    let _silent = [rig.client(), rig.client()];
    let mut second = over_tls(&rig, &trust);
    assert_eq!(second.ask("SET key 1"), "-ERR max number of clients reached");
    assert!(second.is_closed());
    assert_eq!(first.ask("GET key"), "nil");
}

#[test]
fn a_full_port_says_so_to_a_client_that_sends_a_long_pipeline_before_it_reads() {
    let folder = tempfile::tempdir().unwrap();
    let (tls, trust) = certificate(folder.path());
    let pipeline = encode(&["SET", "key", &"v".repeat(MAX_VALUE)]).repeat(8);
    let rig = Rig::with(|config| (config.tls, config.max_clients) = (Some(tls), 1)).unwrap();
    let mut first = over_tls(&rig, &trust);
    assert_eq!(first.ask("PING"), "+PONG");
    assert_eq!(
        over_tls(&rig, &trust).send(&pipeline).reply(),
        "-ERR max number of clients reached"
    );

    let rig = Rig::with(|config| config.max_clients = 1).unwrap();
    let mut first = rig.client();
    assert_eq!(first.ask("PING"), "+PONG");
    assert_eq!(rig.client().send(&pipeline).reply(), "-ERR max number of clients reached");
}

#[test]
fn unusable_tls_files_are_named() {
    let folder = tempfile::tempdir().unwrap();
    let (tls, _) = certificate(folder.path());
    let start = |tls: Tls| Rig::with(|config| config.tls = Some(tls)).err().unwrap().to_string();
    assert!(start(Tls { key: tls.certificate.clone(), ..tls.clone() }).contains("private key"));
    assert!(start(Tls { certificate: folder.path().join("gone.pem"), ..tls }).contains("gone.pem"));
}

#[test]
fn a_renewed_certificate_is_served_after_a_reload_and_a_mismatched_one_is_not() {
    let folder = tempfile::tempdir().unwrap();
    let (tls, old_trust) = certificate(folder.path());
    let rig = Rig::with(|config| config.tls = Some(tls.clone())).unwrap();
    let mut open = over_tls(&rig, &old_trust);
    assert_eq!(open.ask("PING"), "+PONG");
    assert!(rig.server.certificate_expires().is_some_and(|time| time > 2_000_000_000));

    let old_certificate = fs::read_to_string(&tls.certificate).unwrap();
    let (_, trust) = certificate(folder.path());
    let new_certificate = fs::read_to_string(&tls.certificate).unwrap();
    fs::write(&tls.certificate, &old_certificate).unwrap();
    assert!(
        rig.server
            .reload(None, None)
            .unwrap_err()
            .to_string()
            .contains("belongs to no certificate")
    );
    fs::write(&tls.certificate, &new_certificate[..new_certificate.len() / 2]).unwrap();
    assert!(rig.server.reload(None, None).unwrap_err().to_string().contains("cut short"));
    assert_eq!(over_tls(&rig, &old_trust).ask("PING"), "+PONG");

    // As Notepad saves it, and with the server's own certificate last.
    fs::write(
        &tls.certificate,
        format!("\u{feff}{old_certificate}{new_certificate}").replace('\n', "\r\n"),
    )
    .unwrap();
    rig.server.reload(None, None).unwrap();
    assert_eq!(open.ask("PING"), "+PONG");
    assert_eq!(over_tls(&rig, &trust).ask("PING"), "+PONG");
}
