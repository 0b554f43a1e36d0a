//! The frames of a WebSocket (RFC 6455), without I/O.
//!
//! The library parses and writes the headers. Its own reader and writer are not used, because each keeps a buffer as
//! large as the largest message that it has seen, where nobody can count it.

use std::io::Cursor;

use bytes::{Buf, BytesMut};
use tungstenite::protocol::frame::{
    FrameHeader,
    coding::{CloseCode, Control, Data, OpCode},
};

const MAX_CONTROL_BYTES: u64 = 125;

/// Why a WebSocket ends, as its close frame tells the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Close(pub CloseCode, pub &'static str);

const MALFORMED: Close = Close(CloseCode::Protocol, "a frame is malformed or out of place");
const TOO_LARGE: Close = Close(CloseCode::Size, "a message is larger than 1 MiB");
pub(crate) const NOT_UTF8: Close = Close(CloseCode::Invalid, "a text is not UTF-8");

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Event {
    /// The next bytes of a message.
    Data(BytesMut),
    /// The message is whole.
    End {
        is_text: bool,
    },
    Ping(BytesMut),
    Pong,
}

/// A data frame whose payload is arriving.
struct Payload {
    /// Turned so that it starts at the next byte.
    mask: [u8; 4],
    missing_bytes: usize,
    is_final: bool,
}

/// Hands a message out as it arrives, and keeps none of it.
pub(crate) struct Decoder {
    max_message_bytes: usize,
    /// Whether the message under way is text.
    is_text: Option<bool>,
    /// What its frames have announced so far.
    message_bytes: usize,
    payload: Option<Payload>,
}

impl Decoder {
    pub fn new(max_message_bytes: usize) -> Decoder {
        Decoder { max_message_bytes, is_text: None, message_bytes: 0, payload: None }
    }

    /// Whether a message or a frame has begun and not ended.
    pub fn is_midway(&self) -> bool {
        self.is_text.is_some() || self.payload.is_some()
    }

    /// Takes the next event out of `input`. The client's close frame comes as the error with which to answer it.
    pub fn decode(&mut self, input: &mut BytesMut) -> Result<Option<Event>, Close> {
        loop {
            if let Some(payload) = self.payload.as_mut().filter(|payload| payload.missing_bytes > 0) {
                let length = payload.missing_bytes.min(input.len());
                payload.missing_bytes -= length;
                return Ok((length > 0).then(|| Event::Data(unmask(input.split_to(length), &mut payload.mask))));
            }
            if self.payload.take().is_some_and(|payload| payload.is_final) {
                self.message_bytes = 0;
                return Ok(self.is_text.take().map(|is_text| Event::End { is_text }));
            }
            let mut cursor = Cursor::new(&input[..]);
            let Some((header, length)) = FrameHeader::parse(&mut cursor).or(Err(MALFORMED))? else { return Ok(None) };
            let header_bytes = cursor.position() as usize;
            let mut mask = header.mask.filter(|_| !(header.rsv1 || header.rsv2 || header.rsv3)).ok_or(MALFORMED)?;
            match header.opcode {
                OpCode::Data(kind) => {
                    let missing_bytes = self.announce(kind, length)?;
                    self.payload = Some(Payload { mask, missing_bytes, is_final: header.is_final });
                    input.advance(header_bytes);
                }
                OpCode::Control(_) if !header.is_final || length > MAX_CONTROL_BYTES => return Err(MALFORMED),
                OpCode::Control(_) if input.len() < header_bytes + length as usize => return Ok(None),
                OpCode::Control(kind) => {
                    input.advance(header_bytes);
                    return control(kind, unmask(input.split_to(length as usize), &mut mask)).map(Some);
                }
            }
        }
    }

    /// Adds a data frame to its message, and gives its length.
    fn announce(&mut self, kind: Data, length: u64) -> Result<usize, Close> {
        match (kind, self.is_text) {
            (Data::Text | Data::Binary, None) => self.is_text = Some(kind == Data::Text),
            (Data::Continue, Some(_)) => {}
            _ => return Err(MALFORMED),
        }
        if length > (self.max_message_bytes - self.message_bytes) as u64 {
            return Err(TOO_LARGE);
        }
        self.message_bytes += length as usize;
        Ok(length as usize)
    }
}

fn control(kind: Control, payload: BytesMut) -> Result<Event, Close> {
    match (kind, &payload[..]) {
        (Control::Ping, _) => Ok(Event::Ping(payload)),
        (Control::Pong, _) => Ok(Event::Pong),
        (Control::Close, []) => Err(Close(CloseCode::Normal, "")),
        (Control::Close, [_, _, reason @ ..]) if str::from_utf8(reason).is_err() => Err(NOT_UTF8),
        (Control::Close, [high, low, ..]) => {
            let code = CloseCode::from(u16::from_be_bytes([*high, *low]));
            Err(if code.is_allowed() { Close(code, "") } else { MALFORMED })
        }
        _ => Err(MALFORMED),
    }
}

fn unmask(mut bytes: BytesMut, mask: &mut [u8; 4]) -> BytesMut {
    let (words, rest) = bytes.as_chunks_mut::<4>();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(*mask)).to_ne_bytes();
    }
    for (byte, key) in rest.iter_mut().zip(*mask) {
        *byte ^= key;
    }
    mask.rotate_left(rest.len());
    bytes
}

/// Appends a final frame from the server.
pub(crate) fn encode(opcode: OpCode, payload: &[u8], output: &mut Vec<u8>) {
    let header = FrameHeader { opcode, ..FrameHeader::default() };
    output.reserve(header.len(payload.len() as u64) + payload.len());
    header.format(payload.len() as u64, output).expect("writing to memory cannot fail");
    output.extend_from_slice(payload);
}

impl Close {
    pub fn frame(self) -> Vec<u8> {
        let (Close(code, reason), mut frame) = (self, Vec::new());
        let payload = [&u16::from(code).to_be_bytes(), reason.as_bytes()].concat();
        encode(OpCode::Control(Control::Close), &payload, &mut frame);
        frame
    }
}
