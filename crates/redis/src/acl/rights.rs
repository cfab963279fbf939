//! The commands and keys that one user may use.

use std::sync::LazyLock;

use foldhash::{HashMap, HashSet};
use hotshard_client::{Glob, MAX_KEY};

const ABSENT: &str = "absent";

/// Each category with its commands. A subcommand is named as `client|list`.
static CATEGORIES: LazyLock<HashMap<&str, Vec<&str>>> = LazyLock::new(|| {
    let mut categories = HashMap::<_, Vec<_>>::default();
    for line in include_str!("categories.txt").lines().filter(|line| !line.starts_with('#')) {
        let (category, commands) = line.split_once(' ').unwrap_or((line, ""));
        categories.entry(category).or_default().extend(commands.split_whitespace());
    }
    categories
});

/// All commands and subcommands of this server.
static KNOWN: LazyLock<HashSet<&str>> = LazyLock::new(|| {
    CATEGORIES.iter().filter(|it| *it.0 != ABSENT).flat_map(|it| it.1).copied().collect()
});

/// What a command does to a key, or what a pattern allows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Need {
    pub read: bool,
    pub write: bool,
}

impl Need {
    pub const READ: Self = Self { read: true, write: false };
    pub const BOTH: Self = Self { read: true, write: true };

    fn with(self, other: Self) -> Self {
        Self { read: self.read || other.read, write: self.write || other.write }
    }
}

struct Pattern {
    text: String,
    /// Nothing if it is too long for any key.
    glob: Option<Glob>,
    allows: Need,
}

impl PartialEq for Pattern {
    fn eq(&self, other: &Self) -> bool {
        (&self.text, self.allows) == (&other.text, other.allows)
    }
}

#[derive(Default, PartialEq)]
pub struct Rights {
    commands: HashSet<&'static str>,
    patterns: Vec<Pattern>,
    is_unbounded: bool,
}

impl Rights {
    pub fn all() -> Self {
        let mut rights = Self::default();
        ["allcommands", "allkeys"]
            .iter()
            .for_each(|rule| rights.follow(rule).expect("a good rule"));
        rights
    }

    /// Whether every command may be run on every key.
    #[inline]
    pub fn is_unbounded(&self) -> bool {
        self.is_unbounded
    }

    /// The name of what may not be run, given a command and the word after it.
    pub fn forbidden(&self, command: &'static str, next: Option<&[u8]>) -> Option<&'static str> {
        let subcommand = next.filter(|_| HAVE_SUBCOMMANDS.contains(command)).and_then(|word| {
            KNOWN.get(
                format!("{command}|{}", str::from_utf8(word).ok()?.to_ascii_lowercase()).as_str(),
            )
        });
        // What is in no category is refused.
        let name = subcommand.map_or(command, |name| name);
        (!self.commands.contains(name)).then_some(name)
    }

    /// As in Valkey, one pattern must meet the whole need.
    pub fn allows(&self, key: &[u8], need: Need) -> bool {
        self.patterns
            .iter()
            .filter(|it| it.allows.with(need) == it.allows)
            .any(|it| it.text == "*" || it.glob.as_ref().is_some_and(|it| it.matches(key)))
    }

    pub(super) fn follow(&mut self, rule: &str) -> Result<(), String> {
        let lowercase = rule.to_ascii_lowercase();
        match (lowercase.as_str(), lowercase.split_at_checked(1)) {
            ("allcommands", _) => self.follow("+@all")?,
            ("nocommands", _) => self.follow("-@all")?,
            ("allkeys", _) => self.follow("~*")?,
            ("resetkeys", _) => self.patterns.clear(),
            // There are no channels, no payloads and no other databases to keep a user from.
            ("allchannels" | "resetchannels" | "sanitize-payload" | "skip-sanitize-payload", _)
            | ("alldbs" | "clearselectors", _)
            | (_, Some(("&", _))) => {}
            ("+select|0", _) => self.follow("+select")?,
            (list, _) if list == "resetdbs" || list.starts_with("db=") => {
                if !list.split(['=', ',']).any(|number| number == "0") {
                    return Err("leaves out database 0, the only one that this server has".into());
                }
            }
            (_, Some(("+", name))) => self.commands.extend(commands_named(name)?),
            (_, Some(("-", name))) => {
                commands_named(name)?.iter().for_each(|it| _ = self.commands.remove(it))
            }
            (_, Some(("~", _))) => self.add_pattern(&rule[1..], Need::BOTH),
            (_, Some(("%", _))) => {
                let parts = rule[1..]
                    .split_once('~')
                    .map(|(letters, text)| (letters.to_ascii_lowercase(), text));
                let (letters, text) = parts
                    .filter(|(letters, _)| matches!(&letters[..], "r" | "w" | "rw" | "wr"))
                    .ok_or("must begin with %R~, %W~ or %RW~")?;
                self.add_pattern(
                    text,
                    Need { read: letters.contains('r'), write: letters.contains('w') },
                );
            }
            (_, Some(("(", _))) => {
                return Err(
                    "is a selector, which this server lacks: make it a user of its own".into()
                );
            }
            _ => return Err("is unknown".into()),
        }
        let has_all_keys = self.patterns.iter().any(|it| it.text == "*" && it.allows == Need::BOTH);
        self.is_unbounded = has_all_keys && self.commands.len() == KNOWN.len();
        Ok(())
    }

    fn add_pattern(&mut self, text: &str, allows: Need) {
        if let Some(same) = self.patterns.iter_mut().find(|it| it.text == text) {
            same.allows = same.allows.with(allows);
            return;
        }
        self.patterns.push(Pattern {
            text: text.into(),
            glob: Glob::new(text.as_bytes(), MAX_KEY),
            allows,
        });
    }
}

static HAVE_SUBCOMMANDS: LazyLock<HashSet<&str>> =
    LazyLock::new(|| KNOWN.iter().filter_map(|name| Some(name.split_once('|')?.0)).collect());

fn commands_named(name: &str) -> Result<Vec<&'static str>, String> {
    let parent = |name: &'static str| name.split_once('|').map_or(name, |it| it.0);
    let is_absent =
        |it: &&str| *it == name || name.strip_prefix(it).is_some_and(|it| it.starts_with('|'));
    match name.strip_prefix('@') {
        Some("all") => Ok(KNOWN.iter().copied().collect()),
        Some(category) => {
            let commands = CATEGORIES.get(category).filter(|_| category != ABSENT);
            commands.cloned().ok_or(format!("names the unknown category {name:?}"))
        }
        None => {
            let named = Vec::from_iter(
                KNOWN.iter().copied().filter(|&it| it == name || parent(it) == name),
            );
            let exists = !named.is_empty() || CATEGORIES[ABSENT].iter().any(is_absent);
            exists.then_some(named).ok_or(format!("names the unknown command {name:?}"))
        }
    }
}
