//! Frames as they cross the network: cut into *records*, each of which is encrypted and authenticated.
//!
//! ```text
//! its length, and whether it ends a frame | its part of the frame, encrypted | the tag of both
//! ```
//!
//! Both ends count the records, and each has a key of its own, made from the epoch's key and its number. So one that is
//! changed, left out, repeated or of another epoch can't be opened, and no key wears out. A number is used up before its
//! record is sealed, and a worker's death ends the epoch, so none is ever used twice.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

const HEADER: usize = 4;
const TAG: usize = 16;
/// The most of a frame that one record holds, so that it stays in the cache from the cipher to the socket.
const LONGEST_PART: usize = 128 << 10;

/// A record that is not the next one that the peer has sealed.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Forged;

/// One end of one direction of a link, in one epoch.
pub(super) struct Cipher {
    key: [u8; 32],
    records: u64,
}

/// The length of the record that the `bytes` begin with, or as much of that as they show.
pub(super) fn length(bytes: &[u8]) -> usize {
    let part = |&header| (u32::from_le_bytes(header) as usize >> 1).min(LONGEST_PART);
    HEADER + bytes.first_chunk().map_or(0, part) + TAG
}

impl Cipher {
    pub fn new(key: [u8; 32]) -> Self {
        Self { key, records: 0 }
    }

    fn next(&mut self) -> (LessSafeKey, Nonce) {
        let mut number = [0; 12];
        number[..8].copy_from_slice(&self.records.to_le_bytes());
        self.records += 1;
        let key = UnboundKey::new(&AES_256_GCM, blake3::keyed_hash(&self.key, &number).as_bytes());
        (LessSafeKey::new(key.expect("it has 32 bytes")), Nonce::assume_unique_for_key(number))
    }

    /// Takes the next part off a `frame`, and makes its record in `room`.
    pub fn seal<'r>(&mut self, frame: &mut &[u8], room: &'r mut Vec<u8>) -> &'r [u8] {
        let part;
        (part, *frame) = frame.split_at(frame.len().min(LONGEST_PART));
        let header = ((part.len() as u32) << 1 | u32::from(frame.is_empty())).to_le_bytes();
        room.resize(room.len().max(length(&header)), 0);
        let record = &mut room[..length(&header)];
        record[..HEADER].copy_from_slice(&header);
        let ((sealed, tag), (key, nonce)) = (record[HEADER..].split_at_mut(part.len()), self.next());
        key.seal_out_of_place_scatter(nonce, Aad::from(header), part, sealed, &[], tag)
            .expect("the lengths match");
        record
    }

    /// Appends a whole record's part to its `frame`, and says whether that was the last.
    pub fn open(&mut self, record: &mut [u8], frame: &mut Vec<u8>) -> Result<bool, Forged> {
        let ((&mut header, sealed), (key, nonce)) =
            (record.split_first_chunk_mut::<HEADER>().ok_or(Forged)?, self.next());
        frame.extend_from_slice(key.open_in_place(nonce, Aad::from(header), sealed).map_err(|_| Forged)?);
        Ok(header[0] & 1 == 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &[u8] = b"the same frame each time";

    fn two_records(key: u8) -> [Vec<u8>; 2] {
        let mut cipher = Cipher::new([key; 32]);
        [(); 2].map(|()| cipher.seal(&mut { TEXT }, &mut Vec::new()).to_vec())
    }

    fn open(records: &[&[u8]]) -> Result<Vec<u8>, Forged> {
        let (mut cipher, mut frames) = (Cipher::new([1; 32]), Vec::new());
        records.iter().try_for_each(|record| cipher.open(&mut record.to_vec(), &mut frames).map(drop))?;
        Ok(frames)
    }

    #[test]
    fn equal_frames_are_sealed_differently_and_do_not_show() {
        let [first, second] = two_records(1);
        assert_eq!(open(&[&first, &second]), Ok(TEXT.repeat(2)));
        let parts = [&first[HEADER..][..TEXT.len()], &second[HEADER..][..TEXT.len()]];
        assert!(parts[0] != parts[1] && !parts.contains(&TEXT));
    }

    #[test]
    fn a_record_that_is_changed_skipped_repeated_or_of_another_epoch_is_refused() {
        let ([first, second], [stale, _]) = (two_records(1), two_records(2));
        for records in [&[&second[..]][..], &[&first, &first], &[&stale]] {
            assert_eq!(open(records), Err(Forged));
        }
        for place in 0..first.len() {
            let mut changed = first.clone();
            changed[place] ^= 1;
            assert_eq!(open(&[&changed]), Err(Forged));
        }
    }
}
