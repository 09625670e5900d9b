use std::io::Write;
use std::os::unix::net::UnixStream;
use std::thread;

use warpsim_model::mix;

use super::*;

const CHANNEL: usize = 7;

fn sockets(file: UnixStream, [sending, receiving]: [u8; 2]) -> Sockets {
    let keys = ChannelKeys { sending: [sending; 32], receiving: [receiving; 32] };
    Sockets::new(vec![CHANNEL], [(file.into(), keys)].into_iter())
}

fn pair() -> ([Sockets; 2], Region) {
    let (left, right) = UnixStream::pair().unwrap();
    ([sockets(left, [1, 2]), sockets(right, [2, 1])], Region::create(3).unwrap())
}

/// Its last byte says whether it has a report.
fn frame(length: usize, last: u8) -> Vec<u8> {
    Vec::from_iter((1..length).map(|place| mix((place + length) as u64) as u8).chain([last]))
}

fn receive(transport: &mut WorkerTransport) -> Vec<u8> {
    let mut frame = Vec::new();
    while !transport.receive(CHANNEL, &mut frame) {
        assert!(!transport.sockets.of(CHANNEL).incoming.lock().is_forged);
        transport.wait();
    }
    frame
}

#[test]
fn frames_far_longer_than_a_sockets_buffer_go_both_ways_at_once_whole_and_in_order() {
    let ((ends, region), frames) = (pair(), [1, 20 << 20, 128 << 10, 13].map(|length| frame(length, 1)));
    let exchange = |end: usize| {
        let mut transport = WorkerTransport::new(&ends[end], &region, end);
        frames.iter().for_each(|frame| transport.send(CHANNEL, frame));
        assert!(frames.iter().all(|frame| receive(&mut transport) == *frame));
        transport.finish();
    };
    thread::scope(|scope| [0, 1].map(|end| scope.spawn(move || exchange(end))).map(drop));
}

#[test]
fn long_frames_that_two_workers_send_by_one_channel_at_once_are_not_mixed() {
    let (([sender, receiver], region), frames) =
        (pair(), [1, 2].map(|last| frame(400_000 + last, last as u8)));
    let send = |worker: usize| {
        let mut transport = WorkerTransport::new(&sender, &region, worker);
        (0..30).for_each(|_| transport.send(CHANNEL, &frames[worker]));
        transport.finish();
    };
    thread::scope(|scope| {
        _ = [0, 1].map(|worker| scope.spawn(move || send(worker)));
        let mut transport = WorkerTransport::new(&receiver, &region, 2);
        assert!((0..60).all(|_| frames.contains(&receive(&mut transport))));
    });
}

#[test]
fn a_worker_that_ends_waits_for_its_report_to_leave_and_counts_as_asleep_but_not_for_what_follows() {
    let (([sender, receiver], region), reported) = (pair(), frame(4 << 20, 1));
    let mut transport = WorkerTransport::new(&sender, &region, 0);
    transport.send(CHANNEL, &reported);
    transport.send(CHANNEL, &frame(20 << 20, 0));
    thread::scope(|scope| {
        let ending = scope.spawn(|| transport.finish());
        while !region.futex(0).is_asleep() {
            assert!(!ending.is_finished());
        }
        assert!(receive(&mut WorkerTransport::new(&receiver, &region, 1)) == reported);
    });
    assert_eq!(sender.backed_up.load(Relaxed), 1);
}

#[test]
fn a_record_of_another_epoch_gives_no_frame_and_closes_the_link() {
    let ((old, new), region) = (UnixStream::pair().unwrap(), Region::create(1).unwrap());
    let (mut peer, old, new) = (old.try_clone().unwrap(), sockets(old, [1, 2]), sockets(new, [4, 3]));
    WorkerTransport::new(&old, &region, 0).send(CHANNEL, &frame(100, 1));
    let (mut transport, mut received) = (WorkerTransport::new(&new, &region, 0), Vec::new());
    assert!(!transport.receive(CHANNEL, &mut received) && received.is_empty());
    assert!(peer.write(&[0]).is_err());
}
