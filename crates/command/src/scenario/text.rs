//! Turns a file's bytes into text: UTF-8, or UTF-16 with a byte order mark. All its lines then end in LF or CRLF.

use std::io::{self, Read};

use encoding_rs::{Decoder, DecoderResult};

const BYTES_AT_ONCE: u64 = 1 << 20;
const MARK: char = '\u{feff}';
/// Of a file that is read in pieces, and so may be of any length.
const LONGEST_LINE: usize = 256 << 20;

/// The text, in pieces of whole lines.
pub(super) struct Decoded<R> {
    source: R,
    /// Until the end, or an error.
    decoder: Option<Decoder>,
    /// How many lines have been given out, and the beginning of the next.
    lines: usize,
    rest: String,
    longest_line: usize,
}

impl<R: Read> Decoded<R> {
    pub fn new(source: R) -> Self {
        Self {
            source,
            decoder: Some(encoding_rs::UTF_8.new_decoder()),
            lines: 0,
            rest: String::new(),
            longest_line: LONGEST_LINE,
        }
    }

    /// For a file whose whole length has a limit. It may be all on one line.
    pub fn whole(source: R) -> Self {
        Self { longest_line: usize::MAX, ..Self::new(source) }
    }

    fn read_on(&mut self, mut decoder: Decoder) -> io::Result<String> {
        if self.rest.len() > self.longest_line {
            let problem = format!("line {} is over {} MiB long", self.lines + 1, LONGEST_LINE >> 20);
            return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
        }
        let (mut bytes, old) = (Vec::with_capacity(BYTES_AT_ONCE as usize), self.rest.len());
        let is_last =
            (self.source.by_ref().take(BYTES_AT_ONCE).read_to_end(&mut bytes)? as u64) < BYTES_AT_ONCE;
        self.rest.try_reserve(
            decoder.max_utf8_buffer_length_without_replacement(bytes.len()).unwrap_or(usize::MAX),
        )?;
        let (outcome, _) = decoder.decode_to_string_without_replacement(&bytes, &mut self.rest, is_last);
        if outcome != DecoderResult::InputEmpty {
            let line = self.lines + self.rest.split('\n').count();
            let problem = format!("line {line} is not UTF-8; save it as UTF-8 text");
            return Err(io::Error::new(io::ErrorKind::InvalidData, problem));
        }
        // A CR at the very end may be half of a CRLF.
        let last_end = self.rest[old..].trim_end_matches('\r').rfind(['\n', '\r']);
        let end = if is_last { self.rest.len() } else { last_end.map_or(0, |last| old + last + 1) };
        let whole = &self.rest[..end];
        let piece = match whole.split('\r').skip(1).all(|rest| rest.starts_with('\n')) {
            true => whole.to_owned(),
            false => whole.replace("\r\n", "\n").replace('\r', "\n"),
        };
        // Files that were joined have a byte order mark each.
        let piece = match piece.contains(MARK) {
            true => piece.split_inclusive('\n').map(|line| line.trim_start_matches(MARK)).collect(),
            false => piece,
        };
        self.rest.drain(..end);
        self.lines += memchr::memchr_iter(b'\n', piece.as_bytes()).count();
        self.decoder = (!is_last).then_some(decoder);
        Ok(piece)
    }
}

impl<R: Read> Iterator for Decoded<R> {
    type Item = io::Result<String>;

    fn next(&mut self) -> Option<Self::Item> {
        self.decoder.take().map(|decoder| self.read_on(decoder))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_that_were_joined_lose_all_their_byte_order_marks() {
        let text = "\u{feff}a\r\n\u{feff}b\r\u{feff}7\u{feff}8";
        let wide = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
        for bytes in [text.as_bytes(), &wide] {
            assert_eq!(String::from_iter(Decoded::new(bytes).map(Result::unwrap)), "a\nb\n7\u{feff}8");
        }
    }

    #[test]
    fn no_character_or_line_end_is_cut_in_two() {
        for before in BYTES_AT_ONCE as usize - 5..=BYTES_AT_ONCE as usize {
            let text = format!("a\r\n{}µ\r\nb", "x".repeat(before - 3));
            let pieces: Vec<_> = Decoded::new(text.as_bytes()).map(Result::unwrap).collect();
            assert!(pieces.concat() == text && pieces[0].ends_with("\r\n"), "{before}");
        }
    }
}
