//! Writes replies in the protocol that a connection has chosen.

/// The version that `HELLO` selects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    #[default]
    Resp2 = 2,
    Resp3 = 3,
}

/// Appends replies to a buffer.
pub struct Encoder<'a> {
    pub bytes: &'a mut Vec<u8>,
    pub protocol: Protocol,
}

impl Encoder<'_> {
    pub fn status(&mut self, text: &str) {
        self.bytes.push(b'+');
        self.bytes.extend_from_slice(text.as_bytes());
        self.end_line();
    }

    /// An error, which starts with its code. Line breaks that a client put in it become spaces.
    pub fn error(&mut self, text: &str) {
        self.bytes.push(b'-');
        let flatten = |byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte };
        self.bytes.extend(text.bytes().map(flatten));
        self.end_line();
    }

    pub fn integer(&mut self, number: impl itoa::Integer) {
        self.header(b':', number);
    }

    #[inline]
    pub fn bulk(&mut self, value: impl AsRef<[u8]>) {
        let value = value.as_ref();
        // Room for the lengths and line ends too, or the last of them could move a long value.
        self.bytes.reserve(value.len() + 16);
        // Short values come many to a reply, and a copy of a fixed length needs no call.
        let digit = |digit: usize| b'0' + digit as u8;
        match value.len() {
            ones @ ..10 => self.bytes.extend_from_slice(&[b'$', digit(ones), b'\r', b'\n']),
            short @ ..100 => {
                let line = [b'$', digit(short / 10), digit(short % 10), b'\r', b'\n'];
                self.bytes.extend_from_slice(&line);
            }
            usual @ ..1000 => {
                let [hundreds, tens, ones] = [usual / 100, usual / 10 % 10, usual % 10].map(digit);
                self.bytes.extend_from_slice(&[b'$', hundreds, tens, ones, b'\r', b'\n']);
            }
            long => self.header(b'$', long),
        }
        self.bytes.extend_from_slice(value);
        self.end_line();
    }

    pub fn null(&mut self) {
        self.bytes.extend_from_slice(match self.protocol {
            Protocol::Resp2 => b"$-1\r\n",
            Protocol::Resp3 => b"_\r\n",
        });
    }

    #[inline]
    pub fn bulk_or_null(&mut self, value: Option<&[u8]>) {
        match value {
            Some(value) => self.bulk(value),
            None => self.null(),
        }
    }

    /// Lines for a person to read.
    pub fn text(&mut self, text: &str) {
        if self.protocol == Protocol::Resp2 {
            return self.bulk(text);
        }
        self.header(b'=', "txt:".len() + text.len());
        self.bytes.extend_from_slice(b"txt:");
        self.bytes.extend_from_slice(text.as_bytes());
        self.end_line();
    }

    /// Announces `length` replies.
    pub fn array(&mut self, length: usize) {
        self.header(b'*', length);
    }

    /// Announces `length` replies whose order means nothing.
    pub fn set(&mut self, length: usize) {
        match self.protocol {
            Protocol::Resp2 => self.array(length),
            Protocol::Resp3 => self.header(b'~', length),
        }
    }

    /// Announces `pairs` names, each followed by a reply.
    pub fn map(&mut self, pairs: usize) {
        match self.protocol {
            Protocol::Resp2 => self.array(2 * pairs),
            Protocol::Resp3 => self.header(b'%', pairs),
        }
    }

    #[inline]
    fn header(&mut self, kind: u8, number: impl itoa::Integer) {
        self.bytes.push(kind);
        self.bytes.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
        self.end_line();
    }

    #[inline]
    fn end_line(&mut self) {
        self.bytes.extend_from_slice(b"\r\n");
    }
}
