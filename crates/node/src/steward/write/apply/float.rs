//! Sums of decimal fractions, with the digits that Valkey gives on x86-64: it adds in 80-bit floating
//! point and prints 17 decimal places, so that 0.1 and 0.2 make 0.3.

use hotshard_format::write::Error;
use num_bigint::BigUint;
use rustc_apfloat::ieee::X87DoubleExtended as Extended;
use rustc_apfloat::{Float, Round, Status};

/// No number that is read or printed is this long.
pub const LONGEST: usize = 5 << 10;
const PLACES: u32 = 17;

pub fn sum(one: &[u8], other: &[u8]) -> Result<String, Error> {
    let (one, other) = parse(one).zip(parse(other)).ok_or(Error::NotAFloat)?;
    let sum = (one + other).value;
    sum.is_finite().then(|| print(sum)).ok_or(Error::NotFinite)
}

fn parse(text: &[u8]) -> Option<Extended> {
    let text = str::from_utf8(text).ok().filter(|text| text.len() < LONGEST)?;
    let mut text = text.to_ascii_lowercase();
    if text.strip_prefix(['+', '-']).unwrap_or(&text).starts_with("0x") {
        text += if text.contains('p') { "" } else { "p0" };
    } else {
        // The library reads more than C does. Rust's own grammar for decimals is C's.
        let roughly = text.parse::<f64>().ok().filter(|number| !number.is_nan())?;
        if text.contains("inf") {
            return Some(if roughly < 0.0 { -Extended::INFINITY } else { Extended::INFINITY });
        }
    }
    let read = Extended::from_str_r(&text, Round::NearestTiesToEven).ok()?;
    let out_of_range = read.status.contains(Status::OVERFLOW)
        || read.status.contains(Status::UNDERFLOW) && read.value.is_zero();
    (!out_of_range).then_some(read.value)
}

/// Rounds to [`PLACES`], ties to even, and leaves out trailing zeros.
fn print(number: Extended) -> String {
    if number.is_zero() {
        return "0".into();
    }
    let exponent = number.ilogb() + 1 - Extended::PRECISION as i32;
    let mantissa = number.abs().scalbn(-exponent).to_u128(128).value;
    let scaled = BigUint::from(mantissa * 10u128.pow(PLACES));
    let rounded = match u64::try_from(-exponent) {
        Ok(shift @ 1..) => {
            let is_tie = scaled.trailing_zeros() == Some(shift - 1);
            let up = scaled.bit(shift - 1) && (!is_tie || scaled.bit(shift));
            (scaled >> shift) + u8::from(up)
        }
        _ => scaled << exponent,
    };
    let sign = if number.is_negative() && rounded != BigUint::ZERO { "-" } else { "" };
    let digits = format!("{rounded:0width$}", width = PLACES as usize + 1);
    let (whole, fraction) = digits.split_at(digits.len() - PLACES as usize);
    format!("{sign}{whole}.{fraction}").trim_end_matches('0').trim_end_matches('.').into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected texts are Valkey 9.1's.
    #[test]
    fn sums_have_valkeys_digits() {
        for (one, other, expected) in [
            ("0.1", "0.2", Ok("0.3")),
            ("10.50", "0.1", Ok("10.6")),
            ("5.0e3", "2.0e2", Ok("5200")),
            ("1000", "1.8", Ok("1001.79999999999999999")),
            ("1", "-1", Ok("0")),
            ("0", "-1e-30", Ok("0")),
            ("+.5", "-3.", Ok("-2.5")),
            ("0", "0.000003814697265625", Ok("0.00000381469726562")),
            ("1e30", "1", Ok("1000000000000000000024696061952")),
            ("1", "0x10", Ok("17")),
            ("1", "inf", Err(Error::NotFinite)),
            ("1e4932", "1e4932", Err(Error::NotFinite)),
            ("1", "1e5000", Err(Error::NotAFloat)),
            ("1", "1e-5000", Err(Error::NotAFloat)),
            ("1", "nan", Err(Error::NotAFloat)),
            (" 1", "1", Err(Error::NotAFloat)),
            ("1", "1e", Err(Error::NotAFloat)),
            ("", "1", Err(Error::NotAFloat)),
        ] {
            let found = sum(one.as_bytes(), other.as_bytes());
            assert_eq!(found, expected.map(String::from), "{one} + {other}");
        }
    }

    proptest::proptest! {
        #[test]
        fn a_sum_reads_back(text in "[-+]?(0x)?[0-9]{0,30}\\.?[0-9]{0,30}([eEp][-+]?[0-9]{0,22})?") {
            if let Ok(printed) = sum(text.as_bytes(), b"0") {
                assert!(printed.len() < LONGEST && parse(printed.as_bytes()).is_some());
            }
        }
    }
}
