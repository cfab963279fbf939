//! What rustls costs for one frame, with no sockets: the median of many.
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Instant;

fn main() {
    let made = rcgen::generate_simple_self_signed(["a".to_owned()]).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.cipher_suites = vec![rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let (provider, key) = (Arc::new(provider), made.signing_key.serialize_der().try_into().unwrap());
    let dialing = rustls::ClientConfig::builder_with_provider(provider.clone()).with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth();
    let serving = rustls::ServerConfig::builder_with_provider(provider).with_safe_default_protocol_versions().unwrap().with_no_client_auth().with_single_cert(vec![made.cert.der().clone()], key).unwrap();
    let mut a: rustls::Connection = rustls::ClientConnection::new(dialing.into(), "a".try_into().unwrap()).unwrap().into();
    let mut b: rustls::Connection = rustls::ServerConnection::new(serving.into()).unwrap().into();
    let (mut wire, mut plain) = (Vec::new(), vec![0; 1 << 20]);
    let mut pass = |from: &mut rustls::Connection, to: &mut rustls::Connection, bytes: &[u8]| {
        let began = Instant::now();
        wire.clear();
        from.set_buffer_limit(None);
        from.writer().write_all(bytes).unwrap();
        while from.wants_write() { from.write_tls(&mut wire).unwrap(); }
        let (sealed, mut rest) = (Instant::now(), &wire[..]);
        while !rest.is_empty() {
            to.read_tls(&mut rest).unwrap();
            to.process_new_packets().unwrap();
            while let Ok(1..) = to.reader().read(&mut plain) {}
        }
        [sealed - began, sealed.elapsed()].map(|it| it.as_secs_f64() * 1e6)
    };
    for _ in 0..4 { pass(&mut a, &mut b, &[]); pass(&mut b, &mut a, &[]); }
    for length in [100, 600, 2000, 20_000, 100_000] {
        let bytes = vec![1; length];
        let times = Vec::from_iter((0..20_000).map(|_| pass(&mut b, &mut a, &bytes)));
        let median = |nth: usize| { let mut all = Vec::from_iter(times.iter().map(|it| it[nth])); all.sort_by(f64::total_cmp); all[all.len() / 2] };
        println!("{length} bytes: seal {:.2} us, open {:.2} us", median(0), median(1));
    }
}
