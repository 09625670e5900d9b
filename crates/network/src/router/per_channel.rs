//! A value for each virtual channel of each port, which takes no room until it is used.

use std::fmt::{self, Debug};

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use crate::ids::{Channel, PortId};

#[derive(Serialize, Deserialize, Portable)]
pub struct PerChannel<T> {
    /// By channel, then by port.
    rows: Vec<Vec<T>>,
}

impl<T> Default for PerChannel<T> {
    fn default() -> Self {
        Self { rows: Vec::new() }
    }
}

impl<T: Default> PerChannel<T> {
    #[inline(never)]
    pub fn at(&mut self, port: PortId, channel: Channel) -> &mut T {
        grown(grown(&mut self.rows, channel.index()), port.index())
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.rows.iter().flatten()
    }
}

#[inline]
fn grown<T: Default>(list: &mut Vec<T>, place: usize) -> &mut T {
    if list.len() <= place {
        grow(list, place + 1);
    }
    &mut list[place]
}

#[cold]
fn grow<T: Default>(list: &mut Vec<T>, length: usize) {
    list.resize_with(length, T::default);
}

/// Shows only the values that are in use.
impl<T: Debug + Default> Debug for PerChannel<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let unused = format!("{:?}", T::default());
        let mut map = f.debug_map();
        for (channel, row) in self.rows.iter().enumerate() {
            for (port, value) in row.iter().enumerate().filter(|(_, value)| format!("{value:?}") != unused) {
                map.entry(&(PortId(port as u16), Channel(channel as u8)), value);
            }
        }
        map.finish()
    }
}
