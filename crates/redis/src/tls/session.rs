//! One client's TLS session. Answering its hello takes a signature, which can cost milliseconds. So another
//! thread does that, and a storm of new clients does not delay those that are connected.

use std::io::{self, ErrorKind, Read, Write};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, Weak};
use std::thread;

use mio::net::TcpStream;
use mio::{Token, Waker};
use rustls::{ProtocolVersion, ServerConnection};

/// The signer gives way to the threads that serve requests.
const NICENESS: i32 = 10;

/// A session that the signer has, and what came of its hello.
type Lent = Mutex<(Option<Box<ServerConnection>>, Option<Result<(), rustls::Error>>)>;

/// The thread that answers hellos. It ends with the last session.
pub struct Signer {
    hellos: Sender<(Token, Weak<Lent>)>,
    /// The sockets whose sessions can go on.
    pub answered: Receiver<Token>,
}

impl Signer {
    pub fn start(waker: Arc<Waker>) -> io::Result<Self> {
        let ((hellos, queue), (tell, answered)) =
            (mpsc::channel::<(Token, Weak<Lent>)>(), mpsc::channel());
        thread::Builder::new().name("hotshard-tls".into()).spawn(move || {
            // On Linux this concerns only the calling thread.
            _ = rustix::process::nice(NICENESS);
            // A client that has given up costs nothing more.
            for (token, lent) in
                queue.iter().filter_map(|(token, lent)| Some((token, lent.upgrade()?)))
            {
                if let Ok((Some(tls), outcome)) = lent.lock().as_deref_mut() {
                    *outcome = Some(tls.process_new_packets().map(drop));
                }
                _ = tell.send(token);
                _ = waker.wake();
            }
        })?;
        Ok(Self { hellos, answered })
    }
}

pub struct Session {
    /// Nothing while it is lent.
    tls: Option<Box<ServerConnection>>,
    lent: Option<Arc<Lent>>,
    signer: Sender<(Token, Weak<Lent>)>,
    pub token: Token,
}

impl Session {
    pub fn new(tls: ServerConnection, signer: &Signer) -> Self {
        Self {
            tls: Some(Box::new(tls)),
            lent: None,
            signer: signer.hellos.clone(),
            token: Token(0),
        }
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_none_or(|tls| tls.is_handshaking())
    }

    pub fn has_unsent(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.wants_write())
    }

    /// The bytes that are decrypted and not read.
    pub fn unread(&mut self) -> usize {
        let state = self.tls.as_mut().and_then(|tls| tls.process_new_packets().ok());
        state.map_or(0, |state| state.plaintext_bytes_to_read())
    }

    /// `Interrupted` means that nothing came but there may be more.
    pub fn read(&mut self, socket: &mut TcpStream, buffer: &mut [u8]) -> io::Result<usize> {
        let processed = match &mut self.tls {
            None => self.take_back()?,
            Some(tls) if !tls.wants_read() => Ok(()),
            Some(tls) => {
                if tls.read_tls(socket)? > 0 && awaits_hello(tls) {
                    return self.lend();
                }
                tls.process_new_packets().map(drop)
            }
        };
        let tls = self.tls.as_mut().ok_or(ErrorKind::WouldBlock)?;
        if let Err(error) = processed {
            // The alert tells the client what was wrong, if it can be sent at once.
            _ = tls.write_tls(socket);
            return Err(io::Error::new(ErrorKind::InvalidData, error));
        }
        match tls.reader().read(buffer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                Err(ErrorKind::Interrupted.into())
            }
            result => result,
        }
    }

    fn lend(&mut self) -> io::Result<usize> {
        let lent = self.lent.insert(Arc::new(Mutex::new((self.tls.take(), None))));
        self.signer.send((self.token, Arc::downgrade(lent))).map_err(|_| ErrorKind::BrokenPipe)?;
        Err(ErrorKind::WouldBlock.into())
    }

    fn take_back(&mut self) -> io::Result<Result<(), rustls::Error>> {
        let lent = self.lent.as_ref().and_then(|lent| lent.try_lock().ok());
        let answer = lent.and_then(|mut lent| Some((lent.1.take()?, lent.0.take())));
        let outcome;
        ((outcome, self.tls), self.lent) = (answer.ok_or(ErrorKind::WouldBlock)?, None);
        Ok(outcome)
    }

    /// Writes after the unsent bytes. It may take none of `bytes`.
    pub fn write(&mut self, socket: &mut TcpStream, bytes: &[u8]) -> io::Result<usize> {
        let tls = self.tls.as_mut().ok_or(ErrorKind::WouldBlock)?;
        let taken = tls.writer().write(bytes)?;
        match tls.write_tls(socket) {
            Err(error) if taken == 0 => Err(error),
            // An error comes again at the next call, once the caller knows what was taken.
            _ => Ok(taken),
        }
    }

    pub fn finish(&mut self, socket: &mut TcpStream) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return Ok(()) };
        tls.send_close_notify();
        tls.write_tls(socket).map(drop)
    }
}

/// Whether the next message is a hello, the first or one that was asked for again. No command can come with that.
fn awaits_hello(tls: &ServerConnection) -> bool {
    tls.is_handshaking()
        && tls.protocol_version() != Some(ProtocolVersion::TLSv1_2)
        && tls.negotiated_key_exchange_group().is_none()
}
