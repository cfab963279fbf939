//! Which of a table's columns are read, for CSV and Parquet alike.

use anyhow::{Result, bail, ensure};

use super::expiry::{self, EXPIRES, FIELD_EXPIRES, TTL};
use super::members::{BASE64, DELETE, FIELDS, Members};
use super::missing::Cell;
use super::{Notes, quoted};

/// The columns that no flag gives another name.
pub const FIXED_NAMES: [&str; 6] = [BASE64, DELETE, FIELDS, TTL, EXPIRES, FIELD_EXPIRES];
pub const QUOTES: [char; 2] = ['"', '\''];

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "CSV and Parquet")]
pub struct ColumnOptions {
    /// The column that holds the keys
    #[arg(long, value_name = "NAME", default_value = "key")]
    pub key_column: String,
    /// The column that holds the values
    #[arg(long, value_name = "NAME", default_value = "value")]
    pub value_column: String,
    /// Store each row as a hash, with these columns as its fields
    #[arg(long, value_name = "NAME,...", value_delimiter = ',', conflicts_with = "value_column")]
    field_columns: Vec<String>,
    /// Store each row as a set, whose members are the list in this column
    #[arg(long, value_name = "NAME", conflicts_with_all = ["value_column", "field_columns"])]
    members_column: Option<String>,
}

impl ColumnOptions {
    pub fn reads(&self, name: &str) -> bool {
        let chosen = [&self.key_column, &self.value_column]
            .into_iter()
            .chain(&self.field_columns)
            .chain(&self.members_column);
        chosen.map(String::as_str).chain(FIXED_NAMES).any(|it| plain(it) == plain(name))
    }

    /// The columns that a file must have, for a message.
    pub fn needed(&self) -> String {
        match &self.field_columns[..] {
            [] => format!(
                "{:?} and {:?}",
                self.key_column,
                self.members_column.as_ref().unwrap_or(&self.value_column)
            ),
            fields => format!("{:?} and {fields:?}", self.key_column),
        }
    }
}

/// Where each column that is read stands.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    pub names: Vec<String>,
    pub key: usize,
    pub value: Option<usize>,
    base64: Option<usize>,
    delete: Option<usize>,
    fields: Vec<(String, usize)>,
    set: Option<usize>,
    /// Columns that the format reads by itself.
    pub own: Vec<Option<usize>>,
    pub ttl: Option<usize>,
    pub expires: Option<usize>,
}

impl Layout {
    pub fn of_pairs() -> Self {
        Self { names: vec!["key".into(), "value".into()], value: Some(1), ..Self::default() }
    }

    /// `None` unless there is a key, and something to do to it.
    pub fn find(names: &[String], own: &[&str], options: &ColumnOptions) -> Result<Option<Self>> {
        let column = |wanted: &str| {
            let mut found = (0..names.len()).filter(|&at| plain(&names[at]) == plain(wanted));
            let first = found.next();
            ensure!(found.next().is_none(), "two columns are named {wanted:?}");
            Ok(first)
        };
        let Some(key) = column(&options.key_column)? else { return Ok(None) };
        let mut fields = Vec::new();
        for name in &options.field_columns {
            let Some(at) = column(name)? else { return Ok(None) };
            fields.push((name.clone(), at));
        }
        let set = match options.members_column.as_deref().map(column).transpose()? {
            Some(None) => return Ok(None),
            set => set.flatten(),
        };
        let of_string =
            |name| if fields.is_empty() && set.is_none() { column(name) } else { Ok(None) };
        let layout = Self {
            names: names.into(),
            key,
            value: of_string(&options.value_column)?,
            base64: of_string(BASE64)?,
            delete: column(DELETE)?,
            own: own.iter().map(|name| of_string(name)).collect::<Result<_>>()?,
            ttl: column(TTL)?,
            expires: column(EXPIRES)?,
            fields,
            set,
        };
        Ok(layout.content().map(|_| layout))
    }

    /// The first of the columns that say what becomes of the key.
    pub fn content(&self) -> Option<usize> {
        let (field, own) = (self.fields.first().map(|it| it.1), self.own.first().copied());
        self.value.or(self.base64).or(field).or(self.set).or(own.flatten()).or(self.delete)
    }

    pub fn reads(&self, at: usize) -> bool {
        let Self { key, value, base64, delete, set, ttl, expires, .. } = *self;
        [Some(key), value, base64, delete, set, ttl, expires].contains(&Some(at))
            || self.own.contains(&Some(at))
            || self.fields.iter().any(|field| field.1 == at)
    }

    fn ignored(&self) -> impl Iterator<Item = &String> {
        let names = self.names.iter().enumerate();
        names.filter(|(at, name)| !self.reads(*at) && !name.is_empty()).map(|it| it.1)
    }

    pub fn note_ignored(&self, notes: &mut Notes) {
        let ignored: Vec<_> = self.ignored().map(|name| quoted(name.as_bytes())).collect();
        match &ignored[..] {
            [] => {}
            [name] => notes.add(|| format!("the column {name}"), "is ignored"),
            names => notes.add(|| format!("the columns {}", names.join(", ")), "are ignored"),
        }
    }

    /// Refuses a file whose keys were meant to expire and would not.
    pub fn refuse_unread_expiry(&self) -> Result<()> {
        match self.ignored().find(|name| means_expiry(name)) {
            Some(name) if self.ttl.or(self.expires).is_none() => bail!(
                "the column {name:?} is not read, so the keys would never expire. Name it {TTL} or \
                 {EXPIRES} and give it that unit, or pass --as-written to ignore it"
            ),
            _ => Ok(()),
        }
    }

    /// What a row says, given the cell in each of its columns.
    pub fn members<'a>(&'a self, cell: impl Fn(usize) -> Result<Cell<'a>>) -> Result<Members<'a>> {
        let optional = |column: Option<usize>| column.map(&cell).transpose();
        let Some(key) = cell(self.key)?.into_written() else { bail!("the key is null") };
        ensure!(!key.is_empty(), "the key is empty");
        let field = |(name, at): &'a (String, usize)| Ok((name.as_bytes().into(), cell(*at)?));
        let fields: Vec<_> = self.fields.iter().map(field).collect::<Result<_>>()?;
        let (ttl, expires) = (optional(self.ttl)?, optional(self.expires)?);
        let [ttl, expires] = [&ttl, &expires].map(|it| it.as_ref().map(Cell::as_written));
        let base64 = optional(self.base64)?.and_then(Cell::into_written);
        Ok(Members {
            key,
            value: optional(self.value)?.unwrap_or_default(),
            base64: base64.map_or(Cell::Null, Cell::Base64),
            fields: (!fields.is_empty()).then_some(fields),
            set: optional(self.set)?,
            delete: optional(self.delete)?.unwrap_or_default(),
            expiry: expiry::parse(ttl, expires)?,
            ..Members::default()
        })
    }
}

pub fn means_expiry(name: &str) -> bool {
    let (whole, name) = (plain(name), name.to_lowercase());
    let mut words = name.split(|c: char| !c.is_alphabetic());
    ["expir", "timetolive", "validuntil"].iter().any(|it| whole.contains(it))
        || whole.starts_with("ttl")
        || whole.ends_with("ttl")
        || words.any(|word| word == "ttl" || word.starts_with("pttl"))
}

/// A column's name without the ways in which people vary it: `TTL Seconds` is `ttl_seconds`.
fn plain(name: &str) -> String {
    name.to_lowercase()
        .replace(|c: char| c.is_whitespace() || "_-".contains(c) || QUOTES.contains(&c), "")
}
