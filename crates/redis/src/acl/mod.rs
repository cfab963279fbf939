//! The users of the Redis port, from a file in the syntax of Valkey's ACL file.

mod rights;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::{fmt, fs};

use aws_lc_rs::digest::{SHA256, digest};
use subtle::ConstantTimeEq;

pub use self::rights::{Need, Rights};
use crate::config::{Password, ServeError};

pub const DEFAULT: &str = "default";

/// The users that an ACL file defines.
#[derive(Clone, Debug, Default)]
pub struct Users(BTreeMap<String, Arc<User>>);

#[derive(Default)]
pub struct User {
    pub name: String,
    is_on: bool,
    /// Any password is right.
    is_open: bool,
    /// Their SHA-256 digests.
    passwords: Vec<[u8; 32]>,
    pub rights: Rights,
}

impl Users {
    /// Reads an ACL file. Any line that it cannot follow to the letter refuses the whole file.
    pub fn load(path: &Path) -> Result<Self, ServeError> {
        let bad = |why| ServeError::AclFile { path: path.into(), why };
        Self::parse(&fs::read_to_string(path).map_err(|error| bad(error.to_string()))?).map_err(bad)
    }

    pub(crate) fn parse(text: &str) -> Result<Self, String> {
        let mut users = BTreeMap::new();
        for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            let user = match Vec::from_iter(line.split_ascii_whitespace())[..] {
                [] => continue,
                [first, ..] if first.starts_with('#') => continue,
                ["user", name, ref rules @ ..] => User::new(name, rules),
                _ => Err("it must begin with `user` and a name".into()),
            };
            let user = user.map_err(|why| format!("line {number}: {why}"))?;
            if let Some(User { name, .. }) =
                users.insert(user.name.clone(), Arc::new(user)).as_deref()
            {
                return Err(format!("line {number}: the user {name:?} is defined twice"));
            }
        }
        if users.is_empty() { Err("it defines no user".into()) } else { Ok(Self(users)) }
    }

    /// All who may connect. Unless the file defines `default`, that user may do everything with the `password`.
    /// It needs none only if there is no file either.
    pub(crate) fn of_port(file: Option<&Self>, password: Option<&Password>) -> Self {
        let mut users = file.cloned().unwrap_or_default();
        let default = User {
            name: DEFAULT.into(),
            is_on: file.is_none() || password.is_some(),
            is_open: password.is_none(),
            passwords: Vec::from_iter(password.map(|it| sha256(it.bytes()))),
            rights: Rights::all(),
        };
        users.0.entry(DEFAULT.into()).or_insert(Arc::new(default));
        users
    }

    /// The user of this name, unless that is switched off.
    pub(crate) fn get(&self, name: &str) -> Option<&Arc<User>> {
        self.0.get(name).filter(|user| user.is_on)
    }

    /// The user that a connection has before it gives a password.
    pub(crate) fn anonymous(&self) -> Option<&Arc<User>> {
        self.get(DEFAULT).filter(|user| user.is_open)
    }

    pub(crate) fn log_in(&self, name: &[u8], password: &[u8]) -> Option<&Arc<User>> {
        let guess = sha256(password);
        let user = self.get(str::from_utf8(name).ok()?)?;
        (user.is_open || user.passwords.iter().any(|known| known.ct_eq(&guess).into()))
            .then_some(user)
    }

    /// A user who needs no password.
    pub(crate) fn unguarded(&self) -> Option<&str> {
        self.0.values().find(|user| user.is_on && user.is_open).map(|user| &user.name[..])
    }

    pub(crate) fn names(&self) -> impl ExactSizeIterator<Item = &String> {
        self.0.keys()
    }
}

impl User {
    /// An error gives the rule's place and not its text, which may be a mistyped password.
    fn new(name: &str, rules: &[&str]) -> Result<Self, String> {
        let mut user = Self { name: name.into(), ..Self::default() };
        for (number, rule) in (1..).zip(rules) {
            user.follow(rule).map_err(|why| format!("rule {number} of the user {name:?} {why}"))?;
        }
        Ok(user)
    }

    fn follow(&mut self, rule: &str) -> Result<(), String> {
        let hash = |text| -> Result<[u8; 32], _> {
            hex::FromHex::from_hex(text)
                .map_err(|_| "must have a SHA-256 digest of 64 hexadecimal digits")
        };
        match (rule.to_ascii_lowercase().as_str(), rule.split_at_checked(1)) {
            (_, Some((">", password))) => self.add_password(sha256(password.as_bytes())),
            (_, Some(("#", digest))) => self.add_password(hash(digest)?),
            (_, Some(("<", password))) => self.remove_password(sha256(password.as_bytes()))?,
            (_, Some(("!", digest))) => self.remove_password(hash(digest)?)?,
            ("on", _) => self.is_on = true,
            ("off", _) => self.is_on = false,
            ("nopass", _) => (self.is_open, self.passwords) = (true, Vec::new()),
            ("resetpass", _) => (self.is_open, self.passwords) = (false, Vec::new()),
            ("reset", _) => *self = Self { name: self.name.clone(), ..Self::default() },
            _ => self.rights.follow(rule)?,
        }
        Ok(())
    }

    fn add_password(&mut self, digest: [u8; 32]) {
        self.is_open = false;
        self.passwords.push(digest);
    }

    fn remove_password(&mut self, digest: [u8; 32]) -> Result<(), &'static str> {
        let removed = self.passwords.extract_if(.., |known| *known == digest).count();
        (removed > 0).then_some(()).ok_or("removes a password that the user does not have")
    }
}

impl fmt::Debug for User {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("User").field(&self.name).finish()
    }
}

fn sha256(password: &[u8]) -> [u8; 32] {
    digest(&SHA256, password).as_ref().try_into().expect("a SHA-256 digest has 32 bytes")
}
