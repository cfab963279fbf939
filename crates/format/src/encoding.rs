//! Postcard encoding onto the end of a buffer.

use bytes::BufMut;
use postcard::ser_flavors::Flavor;
use serde::Serialize;

struct Onto<'a, B>(&'a mut B);

impl<B: BufMut> Flavor for Onto<'_, B> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.put_u8(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.put_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends `value` to `out`.
#[inline]
pub fn append(value: &impl Serialize, out: &mut impl BufMut) {
    postcard::serialize_with_flavor(value, Onto(out)).expect("a buffer takes any value");
}
