//! A file's text in pieces that can be parsed side by side, so that it is never held whole.

use std::borrow::Cow;
use std::io;

use warpsim_model::TextPieces;

use crate::text_file;

/// A piece ends with the first line that ends beyond so many bytes.
const BYTES: usize = 1 << 20;
/// The first has so many lines besides comments, if the file has, and so any heading.
const FIRST_LINES: usize = 64;
/// But it ends after so many bytes, whatever they are.
const LONGEST_HEAD: usize = 64 << 20;
/// Of a piece that can't be cut, such as a rank's block in a GOAL file.
const LONGEST_PIECE: usize = 512 << 20;

#[derive(Default)]
pub struct Piece {
    /// How many lines have ended before it.
    pub lines_before: u32,
    pub text: String,
}

impl Piece {
    /// Like [`text_file::lines`], with their numbers in the file.
    pub fn lines(&self) -> impl Iterator<Item = (u32, &str)> {
        text_file::lines(&self.text).map(|(line, text)| (self.lines_before.saturating_add(line), text))
    }

    pub fn bytes(&self) -> usize {
        self.text.len()
    }
}

/// Runs of whole lines. They end early if the file can't be read on.
pub struct Text<'a> {
    source: TextPieces<'a>,
    current: Cow<'a, str>,
    taken: usize,
    pub error: Option<io::Error>,
}

impl Iterator for Text<'_> {
    type Item = String;

    fn next(&mut self) -> Option<String> {
        while self.taken == self.current.len() {
            let next = self.error.is_none().then(|| self.source.next())??;
            (self.current, self.taken) = (next.map_err(|error| self.error = Some(error)).ok()?, 0);
        }
        let rest = &self.current[self.taken..];
        let beyond = rest.bytes().skip(BYTES).position(|byte| byte == b'\n');
        let run = &rest[..beyond.map_or(rest.len(), |beyond| BYTES + beyond + 1)];
        self.taken += run.len();
        Some(run.to_owned())
    }
}

impl<'a> Text<'a> {
    pub fn new(source: TextPieces<'a>) -> Self {
        Self { source, current: Cow::Borrowed(""), taken: 0, error: None }
    }

    /// Takes enough of the file's beginning to tell its format and its heading.
    pub fn head(&mut self) -> String {
        let (mut head, mut lines) = (String::new(), 0);
        while lines < FIRST_LINES
            && head.len() < LONGEST_HEAD
            && let Some(run) = self.next()
        {
            lines += text_file::lines(&run).take(FIRST_LINES).count();
            head += &run;
        }
        head
    }

    /// Its first piece, and the others. `cut` is shown each run of lines in turn, and gives the last place in it at which a
    /// piece may end.
    pub fn pieces(
        &mut self,
        mut cut: impl FnMut(&str) -> Option<usize>,
    ) -> (Piece, impl Iterator<Item = Piece>) {
        let (mut head, mut next) = (Some(self.head()), Piece::default());
        let mut pieces = std::iter::from_fn(move || {
            while let Some(run) = head.take().or_else(|| self.next()) {
                let end = cut(&run);
                let (own, rest) = run.split_at(end.unwrap_or(run.len()));
                if next.text.len() + own.len() > LONGEST_PIECE {
                    let (line, most) = (next.lines_before.saturating_add(1), LONGEST_PIECE >> 20);
                    let problem =
                        format!("a block or a quotation after line {line} goes on for over {most} MiB");
                    (self.error, self.taken) =
                        (Some(io::Error::new(io::ErrorKind::InvalidData, problem)), self.current.len());
                    next = Piece::default();
                    return None;
                }
                next.text += own;
                if end.is_some() {
                    let lines = memchr::memchr_iter(b'\n', next.text.as_bytes()).count() as u32;
                    let lines_before = next.lines_before.saturating_add(lines);
                    return Some(std::mem::replace(&mut next, Piece { lines_before, text: rest.to_owned() }));
                }
            }
            Some(std::mem::take(&mut next)).filter(|last| !last.text.is_empty())
        });
        (pieces.next().unwrap_or_default(), pieces)
    }
}

/// For [`Text::pieces`], where each line stands by itself.
pub fn at_any_line(run: &str) -> Option<usize> {
    Some(run.len())
}
