//! A value for each virtual channel of each port. A channel takes no room until it or a higher one is used.

use std::fmt::{self, Debug};

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, prefetch_at};
use warpsim_net_base::ids::{Channel, PortId};

#[derive(Clone, Serialize, Deserialize, Portable)]
pub struct PerChannel<T> {
    /// By channel, then by port.
    values: Vec<T>,
    ports: usize,
}

impl<T: Default> PerChannel<T> {
    pub fn new(ports: usize) -> Self {
        Self { values: Vec::new(), ports }
    }

    #[inline(always)]
    pub fn at(&mut self, port: PortId, channel: Channel) -> &mut T {
        let place = channel.index() * self.ports + port.index();
        if place >= self.values.len() {
            self.grow(channel);
        }
        &mut self.values[place]
    }

    /// A value that has its room.
    #[inline(always)]
    pub fn get(&self, port: PortId, channel: Channel) -> Option<&T> {
        self.values.get(channel.index() * self.ports + port.index())
    }

    #[inline(always)]
    pub fn prefetch(&self, port: PortId, channel: Channel) {
        let place = channel.index() * self.ports + port.index();
        prefetch_at(self.values.as_ptr().wrapping_add(place));
    }

    #[cold]
    #[inline(never)]
    fn grow(&mut self, channel: Channel) {
        let length = (channel.index() + 1) * self.ports;
        self.values.reserve_exact(length - self.values.len());
        self.values.resize_with(length, T::default);
    }

    /// Those of one port, by channel, as far as they have their room.
    pub fn of_port(&self, port: PortId) -> impl Iterator<Item = &T> {
        self.values.iter().skip(port.index()).step_by(self.ports.max(1))
    }

    /// All that have their room.
    pub fn iter(&self) -> impl Iterator<Item = ((PortId, Channel), &T)> {
        let name = |place: usize| (PortId((place % self.ports) as u16), Channel((place / self.ports) as u8));
        self.values.iter().enumerate().map(move |(place, value)| (name(place), value))
    }

    pub fn values(&self) -> &[T] {
        &self.values
    }
}

/// Shows only the values that are in use.
impl<T: Debug + Default> Debug for PerChannel<T> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let unused = format!("{:?}", T::default());
        f.debug_map().entries(self.iter().filter(|(_, value)| format!("{value:?}") != unused)).finish()
    }
}
