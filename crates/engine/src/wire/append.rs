//! Serialising many small values into one buffer.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

/// Serialises `value` onto the end of `bytes`.
#[inline]
pub(crate) fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    struct Append<'a>(&'a mut Vec<u8>);

    impl Flavor for Append<'_> {
        type Output = ();

        #[inline]
        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.0.push(byte);
            Ok(())
        }

        // Most slices are a few bytes long, for which a loop beats a call to `memcpy`.
        #[inline]
        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            if bytes.len() > 16 {
                self.0.extend_from_slice(bytes);
                return Ok(());
            }
            bytes.iter().try_for_each(|&byte| self.try_push(byte))
        }

        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }

    postcard::serialize_with_flavor(value, Append(bytes)).expect("states and events must be serialisable");
}
