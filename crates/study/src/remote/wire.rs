//! Messages over TLS or over a login's pipes. Each goes in small frames, so that a long one is not taken for silence.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_bytes::{ByteBuf, Bytes};
use warpsim_transport::Line;

use super::lock;
use crate::launch::{decode, encode};

const FRAME_BYTES: usize = 32 << 10;

/// The sending side of a link.
pub(super) struct Wire {
    way: Way,
    /// The frames of two messages must not mix.
    turn: Mutex<()>,
    is_closed: AtomicBool,
}

pub(super) enum Way {
    Tls(Arc<Line>),
    /// The standard input of a login.
    Login(mpsc::Sender<Arc<str>>),
    StandardOutput,
}

impl Wire {
    pub fn new(way: Way) -> Arc<Self> {
        Arc::new(Self { way, turn: Mutex::default(), is_closed: false.into() })
    }

    /// Only standard output can block. Whoever reads the link finds out if it is broken.
    pub fn send(&self, message: &impl Serialize) {
        let bytes = postcard::to_stdvec(message).expect("it is plain data");
        let (_turn, count) = (lock(&self.turn), bytes.len().div_ceil(FRAME_BYTES));
        for (nth, part) in (1..).zip(bytes.chunks(FRAME_BYTES)) {
            let frame = [part, &[u8::from(nth == count)]].concat();
            match &self.way {
                Way::Tls(line) => line.send(frame),
                Way::Login(input) => _ = input.send(encode(&Bytes::new(&frame)).into()),
                Way::StandardOutput => _ = io::stdout().write_all(encode(&Bytes::new(&frame)).as_bytes()),
            }
        }
    }

    /// Waits until what was sent has left, so that a large file does not pile up in memory.
    pub fn flush(&self) -> io::Result<()> {
        match &self.way {
            _ if self.is_closed() => Err(io::ErrorKind::BrokenPipe.into()),
            Way::Tls(line) => line.flush(),
            Way::Login(_) | Way::StandardOutput => Ok(()),
        }
    }

    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
        if let Way::Tls(line) = &self.way {
            line.close();
        }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }
}

/// The frame in a line of a login, which may also print other things.
pub(super) fn frame_in(line: &str) -> Option<Vec<u8>> {
    decode::<ByteBuf>(line).map(ByteBuf::into_vec)
}

/// The frames of a message that have come so far.
#[derive(Default)]
pub(super) struct Assembly(Vec<u8>);

impl Assembly {
    /// Returns the message that a frame completes.
    pub fn add<T: DeserializeOwned>(&mut self, mut frame: Vec<u8>) -> Option<postcard::Result<T>> {
        let is_last = frame.pop() != Some(0);
        self.0.append(&mut frame);
        is_last.then(|| postcard::from_bytes(&std::mem::take(&mut self.0)))
    }
}
