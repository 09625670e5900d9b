//! A hash of the values in `job.json`, which stays the same if a tool changes the file's white space, the order of its
//! keys or its escapes. The file may hold a large trace, and parsing it would take twice that much memory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::sync::{Mutex, PoisonError};

use blake3::{Hash, Hasher};

/// Stands for a string's quotes. No UTF-8 text has this byte.
const QUOTE: u8 = 0xff;
/// How many bytes are hashed at once.
const CHUNK: usize = 1 << 16;

/// A file's device, inode and size, and the time of its last change.
type Version = (u64, u64, u64, i64, i64);

static KNOWN: Mutex<BTreeMap<Version, Hash>> = Mutex::new(BTreeMap::new());

/// It reads the file only if this process has not done so since its last change.
pub(crate) fn of_file(file: File) -> io::Result<Hash> {
    let known = || KNOWN.lock().unwrap_or_else(PoisonError::into_inner);
    let version = file.metadata().map(|it| (it.dev(), it.ino(), it.len(), it.ctime(), it.ctime_nsec()))?;
    if let Some(&hash) = known().get(&version) {
        return Ok(hash);
    }
    of_text(file).inspect(|&hash| _ = known().insert(version, hash))
}

/// Hashes each key with its value and depth, and then those hashes in order. That suits a job, which has no lists and only
/// one inner object.
fn of_text(json: impl Read) -> io::Result<Hash> {
    let mut bytes = BufReader::with_capacity(CHUNK, json).bytes();
    let (mut members, mut member, mut chunk) = (Vec::new(), Hasher::new(), Vec::new());
    let (mut depth, mut is_in_string) = (0i64, false);
    while let Some(byte) = bytes.next().transpose()? {
        match byte {
            b'"' => {
                is_in_string = !is_in_string;
                chunk.push(QUOTE);
            }
            b'\\' => chunk.extend(unescape(&mut bytes)?.encode_utf8(&mut [0; 4]).bytes()),
            _ if is_in_string => chunk.push(byte),
            b'{' | b',' | b'}' => {
                if member.update(&chunk).count() > 0 {
                    members.push(*member.update(&depth.to_le_bytes()).finalize().as_bytes());
                }
                member.reset();
                chunk.clear();
                depth += i64::from(byte == b'{') - i64::from(byte == b'}');
            }
            _ => chunk.extend((!byte.is_ascii_whitespace()).then_some(byte)),
        }
        if chunk.len() >= CHUNK {
            member.update(&chunk);
            chunk.clear();
        }
    }
    members.sort_unstable();
    Ok(member.update(&chunk).update(members.as_flattened()).finalize())
}

/// Reads what follows a backslash.
fn unescape(bytes: &mut impl Iterator<Item = io::Result<u8>>) -> io::Result<char> {
    let mut escape = br#""\"#.to_vec();
    // The longest is a pair of UTF-16 codes.
    for byte in bytes.take(r"ud83d\ude00".len()) {
        escape.extend([byte?, b'"']);
        if let Ok(character) = serde_json::from_slice(&escape) {
            return Ok(character);
        }
        escape.pop();
    }
    Ok(char::REPLACEMENT_CHARACTER)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_jobs_values_count() {
        let hash = |json: &str| of_text(json.as_bytes()).unwrap();
        assert_eq!(hash(r#"{ "a\\": [1, 2] }"#), hash(r#"{"a\\":[1,2]}"#));
        assert_ne!(hash(r#"["\"1 23"]"#), hash(r#"["\"12 3"]"#));
        assert_eq!(
            hash(r#"{"a": {"b": "µ😀/", "c": "\n"}, "d": 1}"#),
            hash(r#"{"d": 1, "a": {"c": "\u000a", "b": "\u00b5\ud83d\ude00\/"}}"#)
        );
        assert_ne!(hash(r#"{"a": "1", "b": "2"}"#), hash(r#"{"a": "2", "b": "1"}"#));
        assert_ne!(hash(r#"{"a": {"b": 1}, "c": 2}"#), hash(r#"{"a": {"c": 2}, "b": 1}"#));
        assert_ne!(hash(r#"{"a": "1,2"}"#), hash(r#"{"a": "2,1"}"#));
    }
}
