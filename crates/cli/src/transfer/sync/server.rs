//! A connection to one server of the source.

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;
use std::{env, fmt, fs};

use anyhow::{Context, Result, anyhow, ensure};
use redis::{
    Cmd, ConnectionAddr, FromRedisValue, IntoConnectionInfo, ProtocolVersion, RedisConnectionInfo,
    RedisError, Value,
};

/// A server that is silent for this long is taken to be gone.
const SILENCE: Duration = Duration::from_secs(10);
/// With these codes a server says that it has changed its role or its slots, or cannot answer just now.
const PASSING: [&str; 7] =
    ["MOVED", "ASK", "TRYAGAIN", "CLUSTERDOWN", "LOADING", "MASTERDOWN", "BUSY"];

/// Something that may have hidden changes, and may pass. The copy has to be compared anew.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Setback(pub String);

#[derive(clap::Args)]
#[command(next_help_heading = "The source")]
pub struct Access {
    /// A Valkey or Redis server, or any node of a cluster of them
    #[arg(long, value_name = "HOST:PORT", value_parser = Address::parse)]
    pub from: Address,
    /// The user to connect as
    #[arg(long, value_name = "NAME")]
    from_user: Option<String>,
    /// The file with that user's password [default: $HOTSHARD_SOURCE_PASSWORD]
    #[arg(long, value_name = "FILE")]
    from_password_file: Option<PathBuf>,
    /// Connect with TLS. $SSL_CERT_FILE names other authorities than this machine's
    #[arg(long)]
    pub from_tls: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address {
    pub host: String,
    pub port: u16,
}

impl Address {
    pub fn parse(text: &str) -> Result<Self> {
        let parts = text.rsplit_once(':').filter(|_| !text.contains(['/', '@']));
        let (host, port) = parts.context("give a host and a port, such as 10.0.0.1:6379")?;
        Ok(Self {
            host: host.trim_matches(['[', ']']).into(),
            port: port.parse().context("the port is no number")?,
        })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}

impl Access {
    pub fn connect(&self, address: &Address, protocol: ProtocolVersion) -> Result<Server> {
        let mut settings =
            RedisConnectionInfo::default().set_protocol(protocol).set_skip_set_lib_name();
        if let Some(user) = &self.from_user {
            settings = settings.set_username(user).set_password("");
        }
        if let Some(password) = self.password()? {
            settings = settings.set_password(password);
        }
        let Address { host, port } = address.clone();
        let socket = match self.from_tls {
            true => ConnectionAddr::TcpTls { host, port, insecure: false, tls_params: None },
            false => ConnectionAddr::Tcp(host, port),
        };
        let connect = || {
            let client =
                redis::Client::open(socket.into_connection_info()?.set_redis_settings(settings))?;
            let connection = client.get_connection_with_timeout(SILENCE)?;
            connection.set_read_timeout(Some(SILENCE))?;
            connection.set_write_timeout(Some(SILENCE))?;
            Ok(connection)
        };
        let connection = connect().map_err(|error| failure(address, &error))?;
        Ok(Server { address: address.clone(), connection })
    }

    fn password(&self) -> Result<Option<String>> {
        let Some(path) = &self.from_password_file else {
            let given = env::var_os("HOTSHARD_SOURCE_PASSWORD").map(OsString::into_string);
            return given.transpose().ok().context("the source's password is not UTF-8");
        };
        let text =
            fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let password = text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
        ensure!(!password.is_empty(), "{} is empty", path.display());
        Ok(Some(password.into()))
    }
}

pub struct Server {
    pub address: Address,
    connection: redis::Connection,
}

impl Server {
    pub fn send(&mut self, packed: &[u8]) -> Result<()> {
        if packed.is_empty() {
            return Ok(());
        }
        self.connection.send_packed_command(packed).map_err(|error| failure(&self.address, &error))
    }

    /// The next reply or push. It is `None` if the command met a key of another type.
    pub fn receive(&mut self) -> Result<Option<Value>> {
        match self.connection.recv_response().and_then(Value::extract_error) {
            Ok(value) => Ok(Some(value)),
            Err(error) if error.code() == Some("WRONGTYPE") => Ok(None),
            Err(error) => Err(failure(&self.address, &error)),
        }
    }

    pub fn next<T: FromRedisValue>(&mut self) -> Result<Option<T>> {
        let reply = self.receive()?.map(T::from_redis_value).transpose();
        reply.with_context(|| format!("{} gave an unexpected reply", self.address))
    }

    pub fn ask<T: FromRedisValue>(&mut self, command: &Cmd) -> Result<T> {
        self.send(&command.get_packed_command())?;
        self.next()?.with_context(|| format!("{} refused a command", self.address))
    }

    pub fn setback(&self, what: &str) -> anyhow::Error {
        Setback(format!("{} {what}", self.address)).into()
    }
}

fn failure(address: &Address, error: &RedisError) -> anyhow::Error {
    match error.code() {
        Some("NOAUTH") => anyhow!("{address} needs a password; give --from-password-file"),
        code if code == Some("WRONGPASS")
            || error.kind() == redis::ErrorKind::AuthenticationFailed =>
        {
            anyhow!("{address} refuses the user or the password")
        }
        Some(code) if !PASSING.contains(&code) => anyhow!("{address} refuses: {error}"),
        _ => Setback(format!("{address} cannot be read: {error}")).into(),
    }
}
