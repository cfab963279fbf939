//! Finds a type's shape by making up values of it, and noting what each asks of the deserializer.

use std::collections::BTreeSet;

use serde::de::value::Error;
use serde::de::{
    DeserializeSeed, EnumAccess, IntoDeserializer, MapAccess, SeqAccess, VariantAccess, Visitor,
};
use serde::{Deserialize, Deserializer};

type Names = &'static [&'static str];

/// Only a type that holds itself goes deeper.
const DEPTH: usize = 40;
const TRIES: usize = 1_000_000;

pub fn of<T: Deserialize<'static>>() -> BTreeSet<String> {
    let (lines, met, known, parts) = Default::default();
    let mut tracer =
        Tracer { rng: fastrand::Rng::with_seed(1), lines, met, known, parts, depth: 0 };
    for _ in 0..TRIES {
        if T::deserialize(&mut tracer).is_ok() && tracer.met == tracer.known {
            return tracer.lines;
        }
        (tracer.parts, tracer.depth) = (Vec::new(), 0);
    }
    let unknown = Vec::from_iter(tracer.met.difference(&tracer.known));
    panic!("no {} could be made up with {unknown:?}", std::any::type_name::<T>())
}

struct Tracer {
    rng: fastrand::Rng,
    lines: BTreeSet<String>,
    /// The variants of every enum that was asked for, and those that have a line. Each goes with its enum's full name.
    met: BTreeSet<(&'static str, usize)>,
    known: BTreeSet<(&'static str, usize)>,
    /// The shapes of the values so far in the one that is being made.
    parts: Vec<String>,
    depth: usize,
}

impl Tracer {
    /// Makes a value, and lists its parts with these names.
    fn nest<T>(
        &mut self,
        names: Names,
        make: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<(T, String), Error> {
        if self.depth == DEPTH {
            return Err(serde::de::Error::custom("too deep"));
        }
        let outer = std::mem::take(&mut self.parts);
        self.depth += 1;
        let value = make(self)?;
        self.depth -= 1;
        let parts = std::mem::replace(&mut self.parts, outer).into_iter().enumerate();
        let name = |at| names.get(at).map(|name| format!("{name}: ")).unwrap_or_default();
        Ok((value, Vec::from_iter(parts.map(|(at, it)| name(at) + &it)).join(", ")))
    }

    fn unnamed<T>(
        &mut self,
        kind: &str,
        make: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (value, parts) = self.nest(&[], make)?;
        self.parts.push(format!("{kind}({parts})"));
        Ok(value)
    }

    fn named<T>(
        &mut self,
        (name, fields): (&str, Names),
        make: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (value, parts) = self.nest(fields, make)?;
        self.lines.insert(format!("{name} {{{parts}}}"));
        self.parts.push(name.into());
        Ok(value)
    }
}

macro_rules! plain {
    ($($method:ident $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            self.parts.push(stringify!($method).replace("deserialize_", ""));
            visitor.$visit($($value)?)
        }
    )*};
}

impl Deserializer<'static> for &mut Tracer {
    type Error = Error;

    plain! {
        deserialize_bool visit_bool(true),
        deserialize_u8 visit_u8(1),
        deserialize_u16 visit_u16(1),
        deserialize_u32 visit_u32(1),
        deserialize_u64 visit_u64(1),
        deserialize_u128 visit_u128(1),
        deserialize_i8 visit_i8(1),
        deserialize_i16 visit_i16(1),
        deserialize_i32 visit_i32(1),
        deserialize_i64 visit_i64(1),
        deserialize_i128 visit_i128(1),
        deserialize_f32 visit_f32(1.0),
        deserialize_f64 visit_f64(1.0),
        deserialize_char visit_char('a'),
        deserialize_str visit_borrowed_str("a"),
        deserialize_string visit_borrowed_str("a"),
        deserialize_bytes visit_borrowed_bytes(b"a"),
        deserialize_byte_buf visit_borrowed_bytes(b"a"),
        deserialize_unit visit_unit(),
        deserialize_identifier visit_unit(),
        deserialize_ignored_any visit_unit(),
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named((name, &[]), |_| visitor.visit_unit())
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        panic!("postcard cannot decode {}", std::any::type_name::<V::Value>())
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.unnamed("option", |it| visitor.visit_some(it))
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.unnamed("list", |it| visitor.visit_seq(Items(it, 1)))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.unnamed("map", |it| visitor.visit_map(Items(it, 1)))
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.unnamed("", |it| visitor.visit_seq(Items(it, count)))
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named((name, &[]), |it| visitor.visit_newtype_struct(it))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named((name, &[]), |it| visitor.visit_seq(Items(it, count)))
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named((name, fields), |it| visitor.visit_seq(Items(it, fields.len())))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let of = std::any::type_name::<V::Value>();
        self.met.extend((0..variants.len()).map(|at| (of, at)));
        let at = self.rng.usize(..variants.len());
        let (value, parts) = self.nest(&[], |it| visitor.visit_enum(Items(it, at)))?;
        self.known.insert((of, at));
        self.lines.insert(format!("{name} {at:02} {} {parts}", variants[at]).trim_end().into());
        self.parts.push(name.into());
        Ok(value)
    }
}

/// With how many are left, or for an enum the number of its variant.
struct Items<'a>(&'a mut Tracer, usize);

impl SeqAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'static>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl MapAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'static>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'static>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

impl EnumAccess<'static> for Items<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'static>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize((self.1 as u32).into_deserializer())?, self))
    }
}

impl VariantAccess<'static> for Items<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'static>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.0.deserialize_tuple(count, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, parts) =
            self.0.nest(fields, |it| visitor.visit_seq(Items(it, fields.len())))?;
        self.0.parts.push(format!("{{{parts}}}"));
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    #[derive(serde::Deserialize)]
    #[expect(dead_code)]
    enum Tree {
        Leaf { weight: Option<u8>, name: String },
        Branch(Vec<Tree>, Result<u64, ()>),
    }

    #[test]
    fn every_variant_of_every_part_gets_a_line() {
        assert_eq!(
            Vec::from_iter(super::of::<Tree>()),
            [
                "Result 00 Ok u64",
                "Result 01 Err unit",
                "Tree 00 Leaf {weight: option(u8), name: string}",
                "Tree 01 Branch (list(Tree), Result)",
            ]
        );
    }
}
