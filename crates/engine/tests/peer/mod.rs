//! Two hosts with one worker each, of which a test runs one and plays the other.

use std::collections::VecDeque;

use warpsim_engine::Codec;
use warpsim_engine::gvt::{Grid, Report};
use warpsim_engine::partition::{Partition, Shape};
use warpsim_engine::worker::{BadInput, Options, Pool, Step, Transport, Worker};
use warpsim_model::{Model, Time};

/// The frames to and from the host that the test plays.
#[derive(Default)]
pub struct Peer {
    pub inbox: VecDeque<Vec<u8>>,
    sent: Vec<Vec<u8>>,
}

impl Transport for Peer {
    fn send(&mut self, _: usize, frame: &[u8]) {
        self.sent.push(frame.to_vec());
    }

    fn receive(&mut self, _: usize, frame: &mut Vec<u8>) -> bool {
        self.inbox.pop_front().map(|next| frame.extend(next)).is_some()
    }

    fn has_input(&self) -> bool {
        !self.inbox.is_empty()
    }
}

impl Peer {
    /// Lets the worker go on until it needs another frame.
    pub fn run<M: Model>(&mut self, worker: &mut Worker<M>) -> Result<(), BadInput> {
        while !matches!(worker.step(self, false)?, Step::AwaitsFrames) {}
        Ok(())
    }
}

pub fn pool<M: Model>(model: &M, rank: usize, options: &Options) -> Pool<M> {
    let plan = Partition::new(&model.layout(), &Shape::even(2, 2)).plan(rank, 1);
    Pool::new(&model.layout(), &plan, Grid::new(2), options, Time::ZERO)
}

/// The events that the second host sends the first at the start of the run.
pub fn first_batch<M: Model>(model: &M) -> Vec<u8> {
    let (pool, mut peer) = (pool(model, 1, &Options::default()), Peer::default());
    peer.run(&mut Worker::new(model, &pool, 0, None)).unwrap();
    let [frame] = &peer.sent[..] else { panic!("the batch and the report should be one frame") };
    let (&report_length, rest) = frame.split_last().unwrap();
    let mut batch = Vec::new();
    Codec::default().expand(&rest[..rest.len() - usize::from(report_length)], &mut batch).unwrap();
    batch.into_flattened()
}

pub fn frame_of_batch(batch: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    Codec::default().compress(batch, &mut frame);
    frame.push(0);
    frame
}

pub fn frame_of_report(report: &Report) -> Vec<u8> {
    let mut frame = postcard::to_stdvec(report).unwrap();
    frame.push(frame.len() as u8);
    frame
}
