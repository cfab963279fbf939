//! Nanoseconds to seal one record in place, at the best of nine tries.
use std::hint::black_box;
fn time(name: &str, mut seal: impl FnMut(&mut [u8])) {
    print!("{name}");
    for size in [64, 500, 2000, 8000, 32000] {
        let mut bytes = vec![1; size + 4];
        let tries = (0..9).map(|_| {
            let began = std::time::Instant::now();
            (0..1000).for_each(|_| seal(black_box(&mut bytes[4..])));
            began.elapsed().as_nanos() / 1000
        });
        print!(" {}", tries.min().unwrap());
    }
    println!();
}
macro_rules! with {
    ($lib:ident, $cipher:ident, $length:expr) => {{
        use $lib::aead::*;
        let key = LessSafeKey::new(UnboundKey::new(&$cipher, &[7; $length]).unwrap());
        time(concat!(stringify!($lib), " ", stringify!($cipher)), |bytes| {
            let _ = black_box(key.seal_in_place_separate_tag(Nonce::assume_unique_for_key([1; 12]), Aad::from([0; 4]), bytes));
        });
    }};
}
fn main() {
    with!(aws_lc_rs, AES_128_GCM, 16);
    with!(ring, AES_128_GCM, 16);
    with!(aws_lc_rs, CHACHA20_POLY1305, 32);
    let key = graviola::aead::AesGcm::new(&[7; 16]);
    time("graviola", |bytes| key.encrypt(&[1; 12], &[0; 4], bytes, black_box(&mut [0; 16])));
    let from = vec![2; 32000];
    time("copy", |bytes| bytes.copy_from_slice(&black_box(&from)[..bytes.len()]));
}
