//! What a key holds on one side, in a form that both sides share.

use hotshard_client::{Content, Field, Fields, Kind, UnixMillis};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Value {
    pub kind: Kind,
    /// Encoded as the store does it.
    pub bytes: Vec<u8>,
    pub expires: Option<UnixMillis>,
}

impl Value {
    pub fn content(&self) -> Content<'_> {
        Content { kind: self.kind, value: &self.bytes, expires: self.expires }
    }
}

/// Whether two keys hold the same, apart from the order of fields or members, and from all that expires by `horizon`.
pub fn agree(sides: [Option<Content<'_>>; 2], horizon: UnixMillis) -> bool {
    sides[0] == sides[1] || left_at(sides[0], horizon) == left_at(sides[1], horizon)
}

fn left_at(
    content: Option<Content<'_>>,
    horizon: UnixMillis,
) -> Option<(Kind, Option<UnixMillis>, Vec<Field<'_>>)> {
    let lasts = |expires: Option<UnixMillis>| expires.is_none_or(|at| at > horizon);
    let Content { kind, value, expires } = content.filter(|it| lasts(it.expires))?;
    let mut parts = match kind {
        Kind::String => vec![Field { name: &[], value, expires: None }],
        _ => Fields::new(value).entries().filter(|it| lasts(it.expires)).collect(),
    };
    parts.sort_unstable_by_key(|it| it.name);
    (!parts.is_empty()).then_some((kind, expires, parts))
}

#[cfg(test)]
mod tests {
    use hotshard_client::FieldsBuf;

    use super::*;

    fn hash(kind: Kind, fields: &[(&str, u64)]) -> Value {
        let fields = fields.iter().map(|(name, at)| Field {
            name: name.as_bytes(),
            value: &[],
            expires: (*at > 0).then_some(UnixMillis(*at)),
        });
        Value { kind, bytes: FieldsBuf::from_iter(fields).into_bytes(), expires: None }
    }

    #[test]
    fn only_order_and_what_is_about_to_expire_may_differ() {
        let same = |one: &Value, other: Option<&Value>| {
            agree([Some(one.content()), other.map(Value::content)], UnixMillis(10))
        };
        let both = hash(Kind::Hash, &[("a", 0), ("b", 11)]);
        assert!(same(&both, Some(&hash(Kind::Hash, &[("c", 10), ("b", 11), ("a", 0)]))));
        assert!(same(&hash(Kind::Hash, &[("a", 10)]), None));
        assert!(same(&Value { expires: Some(UnixMillis(10)), ..both.clone() }, None));
        for other in [
            hash(Kind::Hash, &[("a", 0)]),
            hash(Kind::Hash, &[("a", 0), ("b", 12)]),
            Value { expires: Some(UnixMillis(99)), ..both.clone() },
        ] {
            assert!(!same(&both, Some(&other)));
        }
        assert!(!same(&hash(Kind::Hash, &[("a", 0)]), Some(&hash(Kind::Set, &[("a", 0)]))));
        assert!(!same(&hash(Kind::String, &[]), None));
    }
}
