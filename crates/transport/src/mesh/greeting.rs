//! How an epoch begins on a link.
//!
//! The last epoch's workers were killed at any byte, so each end first skips all that comes before the other's greeting.
//!
//! ```text
//! caller:  call, call, ...              go, then the epoch's bytes
//! callee:                   answer                                   the epoch's bytes
//! ```
//!
//! Each greeting is signed for its epoch. The keys depend on that too, and on a random number from each end. So nothing
//! from another epoch can be opened with them, and no key is used twice, even if an epoch's id were.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::socket::{EventSocket, poll};

/// A worker of the callee's that is about to be killed may swallow a call, so it is made again after this time.
const CALL_AGAIN: Duration = Duration::from_millis(250);

type Salt = [u8; 16];
/// Its sender's salt, and a signature.
type Greeting = [u8; 48];

/// An epoch's keys on one link.
#[derive(Clone, Copy)]
pub struct Keys {
    /// For what this end sends.
    pub sending: [u8; 32],
    /// For what it receives.
    pub receiving: [u8; 32],
}

#[derive(Clone, Copy)]
enum Purpose {
    Call,
    Answer,
    Go,
    CallersKey,
    CalleesKey,
}

struct Exchange<'s> {
    stream: &'s TcpStream,
    readiness: AsyncFd<BorrowedFd<'s>>,
    secret: &'s [u8; 32],
    epoch: u64,
}

pub(super) async fn exchange(socket: &EventSocket, epoch: u64, is_caller: bool) -> io::Result<Keys> {
    let EventSocket { stream, secret, .. } = socket;
    let exchange = Exchange { stream, readiness: poll(stream.as_fd())?, secret, epoch };
    let own = (u128::from(crate::random()) << 64 | u128::from(crate::random())).to_le_bytes();
    let salts = if is_caller { exchange.call(own).await? } else { exchange.answer(own).await? };
    let [callers, callees] =
        [Purpose::CallersKey, Purpose::CalleesKey].map(|it| exchange.sign(it, &salts).into());
    let [sending, receiving] = if is_caller { [callers, callees] } else { [callees, callers] };
    Ok(Keys { sending, receiving })
}

impl Exchange<'_> {
    async fn call(&self, own: Salt) -> io::Result<[Salt; 2]> {
        let answered = Notify::new();
        let keep_calling = async {
            loop {
                self.send(Purpose::Call, &[own]).await?;
                if timeout(CALL_AGAIN, answered.notified()).await.is_ok() {
                    return io::Result::Ok(());
                }
            }
        };
        let listen = async { self.skip_to(Purpose::Answer, &[own]).await.inspect(|_| answered.notify_one()) };
        let ((), theirs) = tokio::try_join!(keep_calling, listen)?;
        self.send(Purpose::Go, &[own, theirs]).await?;
        Ok([own, theirs])
    }

    async fn answer(&self, own: Salt) -> io::Result<[Salt; 2]> {
        let salts = [self.skip_to(Purpose::Call, &[]).await?, own];
        self.send(Purpose::Answer, &salts).await?;
        // The epoch's bytes follow, so from here on it reads one greeting at a time.
        loop {
            let (mut greeting, mut filled): (Greeting, _) = ([0; _], 0);
            while filled < greeting.len() {
                filled += self.read(&mut greeting[filled..]).await?;
            }
            if self.check(&greeting, Purpose::Go, &salts[..1]) == Some(own) {
                return Ok(salts);
            }
        }
    }

    fn sign(&self, purpose: Purpose, salts: &[Salt]) -> blake3::Hash {
        let message = [&[purpose as u8][..], &self.epoch.to_le_bytes(), salts.as_flattened()].concat();
        blake3::keyed_hash(self.secret, &message)
    }

    /// The greeting's salt, if it is signed for this purpose with the `earlier` salts and that one.
    fn check(&self, greeting: &Greeting, purpose: Purpose, earlier: &[Salt]) -> Option<Salt> {
        let (&salt, signature) = greeting.split_first_chunk()?;
        (self.sign(purpose, &[earlier, &[salt]].concat()) == *signature).then_some(salt)
    }

    /// Sends the last of the `salts`, with a signature of them all.
    async fn send(&self, purpose: Purpose, salts: &[Salt]) -> io::Result<()> {
        let greeting = [&salts[salts.len() - 1][..], self.sign(purpose, salts).as_bytes()].concat();
        let (mut stream, mut rest) = (self.stream, &greeting[..]);
        while !rest.is_empty() {
            rest = &rest[self.readiness.async_io(Interest::WRITABLE, |_| stream.write(rest)).await?..];
        }
        Ok(())
    }

    /// Reads until all that has come ends with such a greeting. The peer sends nothing else until that is answered.
    async fn skip_to(&self, purpose: Purpose, earlier: &[Salt]) -> io::Result<Salt> {
        const KEPT: usize = size_of::<Greeting>();
        let mut buffer = vec![0; 16 << 10];
        loop {
            let length = self.read(&mut buffer[KEPT..]).await?;
            buffer.copy_within(length..length + KEPT, 0);
            if let Some(salt) = buffer.first_chunk().and_then(|last| self.check(last, purpose, earlier)) {
                return Ok(salt);
            }
        }
    }

    async fn read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut stream = self.stream;
        match self.readiness.async_io(Interest::READABLE, |_| stream.read(buffer)).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            length => Ok(length),
        }
    }
}
