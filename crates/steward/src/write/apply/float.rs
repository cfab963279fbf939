//! Sums of decimal fractions, with the digits that Valkey gives on x86-64: it adds in 80-bit floating
//! point and prints 17 decimal places, so that 0.1 and 0.2 make 0.3.

use std::sync::LazyLock;

use hotshard_format::write::Error;
use num_bigint::BigUint;
use rustc_apfloat::ieee::X87DoubleExtended as Extended;
use rustc_apfloat::{Float, Round, Status};

pub const LONGEST: usize = hotshard_format::LONGEST_FLOAT;
const PLACES: u32 = 17;
/// Every number but zero lies between these powers of ten.
const MAGNITUDES: (i64, i64) = (-4952, 4934);
/// The highest power of five that a `u64` holds.
const FIVES_IN_WORD: usize = 27;

pub type Number = Extended;

pub fn sum(one: Number, other: Number) -> Result<String, Error> {
    let sum = (one + other).value;
    sum.is_finite().then(|| print(sum)).ok_or(Error::NotFinite)
}

pub fn parse(text: &[u8]) -> Result<Number, Error> {
    let text = (text.len() < LONGEST).then(|| str::from_utf8(text).ok()).flatten();
    let number = |text| read_plain(text).or_else(|| read(&text.to_ascii_lowercase()));
    text.and_then(number).ok_or(Error::NotAFloat)
}

pub fn parse_finite(text: &[u8]) -> Result<Number, Error> {
    Some(parse(text)?).filter(|number| number.is_finite()).ok_or(Error::InfiniteAmount)
}

/// Reads a decimal with no exponent whose digits fit in a `u128`, as those of nearly all sums do.
fn read_plain(text: &str) -> Option<Extended> {
    let unsigned = text.strip_prefix('-').unwrap_or(text);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    (!whole.is_empty() && fraction.len() < FIVES_IN_WORD).then_some(())?;
    let digits = whole.chars().chain(fraction.chars()).try_fold(0u128, |sum, digit| {
        sum.checked_mul(10)?.checked_add(digit.to_digit(10)?.into())
    })?;
    // The quotient has at least three more bits than are kept, and the last says whether any were left out.
    let (shift, places) = (digits.leading_zeros(), fraction.len() as u32);
    let (above, below) = (digits.unbounded_shl(shift), u128::from(5u64.pow(places)));
    let bits = (above / below) | u128::from(above % below != 0);
    let number = Extended::from_u128(bits).value.scalbn(-((shift + places) as i32));
    Some(if text.starts_with('-') { -number } else { number })
}

fn read(text: &str) -> Option<Extended> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let signed = |number: Extended| if text.starts_with('-') { -number } else { number };
    let hexadecimal = if unsigned.starts_with("0x") {
        unsigned.to_owned() + if text.contains('p') { "" } else { "p0" }
    } else {
        // Rust's own grammar for decimals is C's.
        text.parse::<f64>().ok().filter(|number| !number.is_nan())?;
        if unsigned.starts_with("inf") {
            return Some(signed(Extended::INFINITY));
        }
        to_hexadecimal(unsigned)?
    };
    let read = Extended::from_str_r(&hexadecimal, Round::NearestTiesToEven).ok()?;
    let out_of_range = read.status.contains(Status::OVERFLOW)
        || read.status.contains(Status::UNDERFLOW) && read.value.is_zero();
    (!out_of_range).then(|| signed(read.value))
}

/// A number that rounds as this decimal does, or `None` if that is far out of range.
///
/// The library takes up to milliseconds over a decimal, which a list can hold thousands of.
fn to_hexadecimal(decimal: &str) -> Option<String> {
    let (digits, exponent) = decimal.split_once('e').unwrap_or((decimal, "0"));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let digits = [whole, fraction].concat();
    let digits = digits.trim_start_matches('0');
    if digits.is_empty() {
        return Some("0x0p0".into());
    }
    let exponent = i64::from(exponent.parse::<i32>().ok()?) - fraction.len() as i64;
    if !(MAGNITUDES.0..=MAGNITUDES.1).contains(&(exponent + digits.len() as i64)) {
        return None;
    }
    let (digits, fives) = (digits.parse::<BigUint>().ok()?, power_of_five(exponent.unsigned_abs()));
    let (above, below) = if exponent < 0 { (digits, fives) } else { (digits * fives, 1u8.into()) };
    // More bits than are kept, and then one that says whether any were left out.
    let shift = Extended::PRECISION as i64 + 4 + below.bits() as i64 - above.bits() as i64;
    let (above, below) = (above << shift.max(0), below << (-shift).max(0));
    let quotient = u128::try_from(&above / &below).ok()?;
    let bits = quotient << 1 | u128::from(below * quotient != above);
    Some(format!("0x{bits:x}p{}", exponent - shift - 1))
}

fn power_of_five(exponent: u64) -> BigUint {
    static WORDS: LazyLock<Vec<BigUint>> = LazyLock::new(|| {
        let next = |power: &BigUint| Some(power * 5u64.pow(FIVES_IN_WORD as u32));
        let count = (LONGEST + MAGNITUDES.0.unsigned_abs() as usize) / FIVES_IN_WORD + 1;
        std::iter::successors(Some(1u8.into()), next).take(count).collect()
    });
    let exponent = exponent as usize;
    &WORDS[exponent / FIVES_IN_WORD] * 5u64.pow((exponent % FIVES_IN_WORD) as u32)
}

/// Rounds to [`PLACES`], ties to even, and leaves out trailing zeros.
fn print(number: Extended) -> String {
    if number.is_zero() {
        return "0".into();
    }
    let exponent = number.ilogb() + 1 - Extended::PRECISION as i32;
    let mantissa = number.abs().scalbn(-exponent).to_u128(128).value;
    let sign = if number.is_negative() { "-" } else { "" };
    let Ok(shift @ 1..) = u32::try_from(-exponent) else {
        return format!("{sign}{}", BigUint::from(mantissa) << exponent);
    };
    let (scaled, one) = (mantissa * 10u128.pow(PLACES), 10u128.pow(PLACES));
    let (halves, is_tie) = (scaled.unbounded_shr(shift - 1), scaled.trailing_zeros() == shift - 1);
    let rounded = halves / 2 + u128::from(halves & 1 != 0 && (!is_tie || halves & 2 != 0));
    let [mut whole, mut fraction] = [itoa::Buffer::new(); 2];
    // The one that is added keeps the fraction's leading zeros.
    let fraction = fraction.format((one + rounded % one) as u64)[1..].trim_end_matches('0');
    let point = if fraction.is_empty() { "" } else { "." };
    [if rounded == 0 { "" } else { sign }, whole.format((rounded / one) as u64), point, fraction]
        .concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum(one: &[u8], other: &[u8]) -> Result<String, Error> {
        super::sum(parse(one)?, parse(other)?)
    }

    /// What the library makes of a decimal.
    fn slowly(text: &str) -> Option<u128> {
        let read = Extended::from_str_r(text, Round::NearestTiesToEven).unwrap();
        let is_lost = read.status.contains(Status::UNDERFLOW) && read.value.is_zero();
        (read.value.is_finite() && !is_lost).then(|| read.value.to_bits())
    }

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
                assert!(printed.len() < LONGEST && parse(printed.as_bytes()).is_ok());
            }
        }

        #[test]
        fn a_decimal_is_read_as_the_library_reads_it(
            digits in "[-+]?[0-9]{1,30}\\.?[0-9]{0,30}",
            exponent in proptest::prop_oneof![-40..40, -5000..5000, -4990..-4920, 4890..4940],
        ) {
            let text = format!("{digits}e{exponent}");
            assert_eq!(read(&text).map(Float::to_bits), slowly(&text), "{text}");
        }

        #[test]
        fn a_plain_decimal_is_read_as_any_other(text in "-?[0-9]{1,12}(\\.[0-9]{0,26})?|[0-9]{1,38}|-?0\\.0{0,22}[0-9]{0,4}") {
            assert_eq!(read_plain(&text).map(Float::to_bits), slowly(&text), "{text}");
        }

        #[test]
        fn a_double_is_printed_as_rust_rounds_it(mantissa: i64, kept in 0..64, exponent in -150..40) {
            let double = (mantissa >> kept) as f64 * 2f64.powi(exponent);
            let rounded = format!("{double:.17}");
            let expected = rounded.trim_end_matches('0').trim_end_matches('.');
            let printed = print(read(&format!("{double:.150}")).unwrap());
            assert_eq!(printed, if expected == "-0" { "0" } else { expected });
        }

        /// Halfway between two numbers, and as near to that on either side as its digits allow.
        #[test]
        fn a_tie_is_rounded_to_even(even in 1u128 << 62..1 << 63, odd: bool, halvings in 0u32..6000) {
            let lower = 2 * even + u128::from(odd);
            let tie = BigUint::from(2 * lower + 1) * power_of_five(halvings.into()) * 10u8;
            for (digits, up) in [(&tie - 1u8, false), (tie.clone(), odd), (&tie + 1u8, true)] {
                let rounded = Extended::from_u128(lower + u128::from(up)).value;
                let expected = rounded.scalbn(1 - halvings as i32).to_bits();
                assert_eq!(read(&format!("{digits}e-{}", halvings + 1)).map(Float::to_bits), Some(expected));
            }
        }
    }
}
