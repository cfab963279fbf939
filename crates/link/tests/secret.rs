//! Loading the secret, and the guard that requires it.

use hotshard_link::{
    Codec, ListenError, Secret, SecretError, check_exposure, listen, start_handshake,
};
use hotshard_wire::handshake::Side;
use hotshard_wire::{Identity, Role};

#[test]
fn a_secret_loads_from_a_file_and_is_never_shown() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("secret");
    let error = Secret::load(Some(&path)).unwrap_err().to_string();
    assert!(error.contains(path.to_str().unwrap()), "{error}");

    std::fs::write(&path, "fifteen letters\n").unwrap();
    assert!(matches!(Secret::from_file(&path), Err(SecretError::TooShort)));

    std::fs::write(&path, "sixteen letters!\n").unwrap();
    assert_eq!(format!("{:?}", Secret::from_file(&path).unwrap()), "Secret(hidden)");
}

#[test]
fn a_file_has_a_secret_on_each_line_and_a_bad_one_changes_nothing() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let [a, b] = ["a", "b"].map(|letter| letter.repeat(16));
    let link = Codec::start(Side::Dialer, Identity::anonymous(Role::Admin), None, &mut Vec::new());
    let accepts = |secret: &Secret, one: &[u8]| {
        link.is_proof(secret, &link.prove(&Secret::new(one).unwrap()))
    };
    let accepted = |secret: &Secret| [&a, &b].map(|one| accepts(secret, one.as_bytes()));
    std::fs::write(&file, &a).unwrap();
    let secret = Secret::from_file(&file).unwrap();
    for bad in [String::new(), format!("{b}\nshort"), format!("{b}\n").repeat(Secret::MOST + 1)] {
        std::fs::write(&file, bad).unwrap();
        assert!(secret.reload().is_err());
        assert_eq!(accepted(&secret), [true, false]);
    }
    std::fs::write(&file, format!(" {b}\r\n\n{a}\n")).unwrap();
    secret.clone().reload().unwrap();
    assert_eq!(accepted(&secret), [true, true]);

    let binary = b"\xff\n and more random bytes";
    std::fs::write(&file, binary).unwrap();
    secret.reload().unwrap();
    assert!(accepts(&secret, binary) && accepted(&secret) == [false; 2]);
}

#[test]
fn every_handshake_has_a_fresh_nonce() {
    let [mut first, mut second] = [Vec::new(), Vec::new()];
    for hello in [&mut first, &mut second] {
        start_handshake(Side::Acceptor, Identity::anonymous(Role::Node), None, hello);
    }
    assert_ne!(first, second);
}

#[test]
fn only_loopback_needs_no_credential() {
    let allowed = |address: &str, protected| {
        check_exposure(address.parse().unwrap(), protected, "a password").is_ok()
    };
    for address in ["127.0.0.1:1", "127.9.9.9:1", "[::1]:1", "[::ffff:127.0.0.1]:1"] {
        assert!(allowed(address, false), "{address}");
    }
    for address in ["0.0.0.0:1", "[::]:1", "192.0.2.1:1", "[::ffff:192.0.2.1]:1"] {
        assert!(!allowed(address, false) && allowed(address, true), "{address}");
    }
}

#[test]
fn an_exposed_listener_is_refused_with_the_reason() {
    let error = listen("0.0.0.0:0".parse().unwrap(), None).unwrap_err();
    assert!(matches!(error, ListenError::Exposed(_)));
    assert!(error.to_string().contains(Secret::VARIABLE));
}
