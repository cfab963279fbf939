//! The benchmark's end of the sockets to its generator processes.

use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tempfile::TempDir;

use crate::generator::Tick;
use crate::worker::{self, Order, Reply};

const HELLO_PATIENCE: Duration = Duration::from_secs(30);

/// Where generators call in.
pub struct Muster {
    listener: UnixListener,
    folder: TempDir,
}

impl Muster {
    pub fn new() -> Result<Self> {
        let private = std::fs::Permissions::from_mode(0o700);
        let folder = tempfile::Builder::new().prefix("hotshard-").permissions(private).tempdir()?;
        let listener = UnixListener::bind(folder.path().join("socket"))?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, folder })
    }

    /// A generator's argument list, but for its index at the end.
    pub fn command(&self) -> Result<Vec<String>> {
        let [program, socket] = [std::env::current_exe()?, self.folder.path().join("socket")]
            .map(|path| path.display().to_string());
        Ok(vec![program, "bench".to_owned(), "worker".to_owned(), socket])
    }

    pub fn gather(self, count: u32) -> Result<Crew> {
        let (sender, replies) = mpsc::channel();
        let mut sockets: Vec<_> = (0..count).map(|_| None).collect();
        let start = Instant::now();
        while sockets.iter().any(Option::is_none) {
            ensure!(start.elapsed() < HELLO_PATIENCE, "a generator did not start");
            match self.listener.accept() {
                Ok((socket, _)) => {
                    let index = listen_to(socket.try_clone()?, sender.clone())?;
                    *sockets.get_mut(index).context("a stranger called in")? = Some(socket);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    std::thread::sleep(Duration::from_millis(5));
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(Crew { sockets, replies })
    }
}

/// Learns which generator this is, and passes its replies on. `None` says that it has ended.
fn listen_to(socket: UnixStream, sender: Sender<(usize, Option<Reply>)>) -> Result<usize> {
    let mut replies = worker::receive(socket);
    let Some(Reply::Hello(index)) = replies.next() else { bail!("a generator ended at its start") };
    let index = index as usize;
    let mut replies = replies.map(Some).chain([None]);
    std::thread::spawn(move || replies.try_for_each(|reply| sender.send((index, reply)).ok()));
    Ok(index)
}

pub struct Crew {
    /// `None` for a generator that was dismissed.
    sockets: Vec<Option<UnixStream>>,
    replies: Receiver<(usize, Option<Reply>)>,
}

/// The replies to one order, by generator.
pub type Replies = std::collections::BTreeMap<usize, Reply>;

impl Crew {
    pub fn order(&self, order: impl Fn(usize) -> Order) -> Result<()> {
        for (index, socket) in self.sockets.iter().enumerate() {
            let sent = socket.as_ref().map_or(Ok(()), |socket| worker::send(socket, &order(index)));
            sent.with_context(|| format!("generator {index} has ended"))?;
        }
        Ok(())
    }

    /// Expects nothing more of a generator.
    pub fn dismiss(&mut self, index: usize) {
        self.sockets.get_mut(index).map(Option::take);
    }

    /// Collects replies until `until`, or with `None` until each generator has given one.
    pub fn wait(
        &self,
        until: Option<Instant>,
        replies: &mut Replies,
        progress: &mut dyn FnMut(u32, Tick),
    ) -> Result<()> {
        self.wait_for(self.sockets.iter().flatten().count(), until, replies, progress)
    }

    /// The same, where `count` replies are enough.
    pub fn wait_for(
        &self,
        count: usize,
        until: Option<Instant>,
        replies: &mut Replies,
        progress: &mut dyn FnMut(u32, Tick),
    ) -> Result<()> {
        while until.is_some() || replies.len() < count {
            let left = until.map_or(Duration::MAX, |until| until - Instant::now());
            match self.replies.recv_timeout(left) {
                Err(RecvTimeoutError::Timeout) => break,
                Err(RecvTimeoutError::Disconnected) => bail!("every generator has ended"),
                Ok((index, _)) if self.sockets[index].is_none() => {}
                Ok((index, None)) => bail!("generator {index} has ended"),
                Ok((index, Some(Reply::Failed(error)))) => bail!("generator {index}: {error}"),
                Ok((_, Some(Reply::Tick(at, tick)))) => progress(at, tick),
                Ok((index, Some(reply))) => drop(replies.insert(index, reply)),
            }
        }
        Ok(())
    }

    /// Gives each generator an order, and waits for all to finish it.
    pub fn ask(&self, order: impl Fn(usize) -> Order) -> Result<Replies> {
        self.order(order)?;
        let mut replies = Replies::new();
        self.wait(None, &mut replies, &mut |_, _| {})?;
        Ok(replies)
    }
}
