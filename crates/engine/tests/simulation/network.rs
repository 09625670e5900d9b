//! A host's connections to its peers. Each keeps its frames in order, and takes every other liberty.

use std::collections::{BTreeMap, VecDeque};

use warpsim_engine::worker::Transport;
use warpsim_model::Random;

use crate::dice::Dice;
use crate::setup::Timing;

/// A frame, or a part of one.
pub struct Piece {
    bytes: Vec<u8>,
    ends_frame: bool,
}

#[derive(Default)]
pub struct Port {
    /// What has been sent and is yet to arrive, each with its receiver.
    sent: VecDeque<(usize, Piece)>,
    /// What has arrived and is yet to be read, by sender.
    arrived: BTreeMap<usize, VecDeque<Piece>>,
    /// Whether a link has ever been left with a part of a frame.
    pub gave_partial_frame: bool,
}

impl Port {
    /// The oldest piece for a random peer, with that peer.
    pub fn take_sent(&mut self, random: &mut Random) -> Option<(usize, Piece)> {
        let &(peer, _) = self.sent.get(random.index(self.sent.len()))?;
        self.sent.remove(self.sent.iter().position(|&(other, _)| other == peer)?)
    }

    pub fn deliver(&mut self, from: usize, piece: Piece) {
        self.arrived.entry(from).or_default().push_back(piece);
    }
}

/// A port, as a worker sees it during one step.
pub struct Access<'a> {
    pub port: &'a mut Port,
    pub timing: &'a Timing,
    pub random: &'a mut Random,
}

impl Transport for Access<'_> {
    fn send(&mut self, peer: usize, mut frame: &[u8]) {
        while self.random.chance(self.timing.fragmentation) {
            let (part, rest) = frame.split_at(self.random.index(frame.len() + 1));
            self.port.sent.push_back((peer, Piece { bytes: part.to_vec(), ends_frame: false }));
            frame = rest;
        }
        self.port.sent.push_back((peer, Piece { bytes: frame.to_vec(), ends_frame: true }));
    }

    fn receive(&mut self, peer: usize, frame: &mut Vec<u8>) -> bool {
        let Some(pieces) = self.port.arrived.get_mut(&peer) else { return false };
        while let Some(piece) = pieces.pop_front_if(|_| self.random.chance(self.timing.attention)) {
            frame.extend(piece.bytes);
            if piece.ends_frame {
                return true;
            }
        }
        self.port.gave_partial_frame |= !frame.is_empty();
        false
    }

    fn has_input(&self, peer: usize) -> bool {
        self.port.arrived.get(&peer).is_some_and(|pieces| !pieces.is_empty())
    }
}
