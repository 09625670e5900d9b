//! The wrapping of every stored file: a format tag, then a checksum, then the contents.

use std::io::{self, Read};

use bytes::Bytes;
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

const TAG: &[u8; 8] = b"warpsim1";
const HEADER: usize = TAG.len() + blake3::OUT_LEN;

/// Bytes that are not what was written.
#[derive(Debug, thiserror::Error)]
#[error("it is damaged: its checksum or its name does not match its contents")]
pub struct Damaged;

pub(crate) fn encoded_size(contents: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(contents, Size::default()).expect("a file holds plain data")
}

pub(crate) fn wrap(contents: &impl Serialize) -> Bytes {
    wrap_in(Vec::new(), contents)
}

/// Likewise in the memory of an empty `file`, if that is enough.
pub(crate) fn wrap_in(mut file: Vec<u8>, contents: &impl Serialize) -> Bytes {
    file.reserve_exact(HEADER + encoded_size(contents));
    file.extend(TAG);
    file.resize(HEADER, 0);
    postcard::to_io(contents, &mut file).expect("a vector can always be written");
    let checksum = blake3::hash(&file[HEADER..]);
    file[TAG.len()..HEADER].copy_from_slice(checksum.as_bytes());
    file.into()
}

pub(crate) fn check(file: &[u8]) -> Result<(), Damaged> {
    let (header, contents) = file.split_at_checked(HEADER).ok_or(Damaged)?;
    let intact = header.strip_prefix(TAG) == Some(blake3::hash(contents).as_bytes());
    intact.then_some(()).ok_or(Damaged)
}

/// Whether a file is intact, and its contents begin with this `name`.
pub(crate) fn check_stream(mut file: impl Read, name: &impl Serialize) -> io::Result<bool> {
    let name = postcard::to_stdvec(name).expect("a name is plain data");
    let mut start = vec![0; HEADER + name.len()];
    file.read_exact(&mut start)?;
    let checksum = blake3::Hasher::new().update(&start[HEADER..]).update_reader(file)?.finalize();
    Ok(start == [&TAG[..], checksum.as_bytes(), &name].concat())
}

/// Reads the contents, or the beginning of them, of a file that has been [`check`]ed.
pub(crate) fn read<'f, T: Deserialize<'f>>(file: &'f [u8]) -> Result<T, Damaged> {
    postcard::from_bytes(&file[HEADER..]).map_err(|_| Damaged)
}
