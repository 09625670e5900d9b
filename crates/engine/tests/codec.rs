//! Batches come back as they were sent, in few bytes.

use serde::{Deserialize, Serialize};
use warpsim_engine::{Codec, Dictionary, Entry, Malformed};
use warpsim_model::kernel::{Envelope, Key};
use warpsim_model::{Event, LpId, Packed, Portable, mix};

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
enum Sample {
    Serialised([u64; 5]),
    OnLink([u32; 2]),
    Credit(u32),
    /// Only a wrong guess makes one that takes more than a field.
    Count(u64),
    Widest([u32; Packed::FIELDS]),
}

impl Event for Sample {
    fn pack(&self) -> Option<Packed> {
        match *self {
            Self::Serialised(_) => None,
            Self::OnLink(fields) => Some(Packed::new(0, fields).on_link()),
            Self::Credit(size) => Some(Packed::new(1, [size]).on_link()),
            Self::Count(count) => Some(Packed::new(2, [count.try_into().unwrap()])),
            Self::Widest(fields) => Some(Packed::new(Packed::FORMS - 1, fields)),
        }
    }

    fn unpack(&Packed { form, fields, .. }: &Packed) -> Option<Self> {
        Some(match form {
            0 => Self::OnLink([fields[0], fields[1]]),
            1 => Self::Credit(fields[0]),
            2 => Self::Count(fields[0].into()),
            _ => Self::Widest(fields),
        })
    }
}

#[derive(Default)]
struct Connection {
    codec: Codec,
    sent: Dictionary,
    received: Dictionary,
}

impl Connection {
    fn write(&mut self, entries: &[Entry<Sample>]) -> Vec<u8> {
        let mut frame = Vec::new();
        entries.iter().for_each(|&entry| self.codec.push(entry, &mut self.sent, &mut frame));
        self.codec.finish(&mut self.sent, &mut frame);
        frame
    }

    fn read(&mut self, frame: &[u8]) -> Result<Vec<Entry<Sample>>, Malformed> {
        let mut entries = Vec::new();
        self.codec.read(frame, &mut self.received, |entry| {
            entries.push(entry);
            Ok(())
        })?;
        Ok(entries)
    }

    /// Checks that the entries come back, and says how many bytes they took.
    fn carry(&mut self, entries: &[Entry<Sample>]) -> usize {
        let as_set = |entries: &[Entry<Sample>]| {
            let mut all = Vec::from_iter(entries.iter().map(|entry| postcard::to_stdvec(entry).unwrap()));
            all.sort_unstable();
            all
        };
        let frame = self.write(entries);
        assert!(as_set(&self.read(&frame).unwrap()) == as_set(entries));
        frame.len()
    }
}

/// An entry of any kind, on one of this many links, with numbers of any size.
fn assorted(number: u64, links: u64) -> Entry<Sample> {
    let link = mix(mix(number) % links);
    let key = Key::from_plain([mix(!number) >> (number % 64), mix(number) << 36 | link >> 28]);
    let (envelope, field) =
        (Envelope { key, to: LpId(link as u32 % LpId::LIMIT), event: () }, mix(number) as u32);
    match mix(number + 1) % 5 {
        0 => Entry::AntiMessage(envelope.map(|()| link >> (number % 64))),
        1 => Entry::Event(envelope.map(|()| Sample::Credit(link as u32))),
        2 => Entry::Event(envelope.map(|()| Sample::Serialised([!number >> (number % 64); 5]))),
        3 => Entry::Event(envelope.map(|()| Sample::OnLink([link as u32, field]))),
        _ => Entry::Event(envelope.map(|()| Sample::Widest(std::array::from_fn(|shift| field >> shift)))),
    }
}

#[test]
fn entries_of_all_kinds_come_back_in_batch_after_batch() {
    let (mut connection, mut numbers) = (Connection::default(), 0..);
    for (entries, compresses) in
        (0..40).chain([700, 20_000, 3]).flat_map(|entries| [(entries, true), (entries, false)])
    {
        connection.codec = Codec::new(compresses);
        connection.carry(&Vec::from_iter(numbers.by_ref().take(entries).map(|number| assorted(number, 900))));
    }
}

#[test]
fn a_batch_may_hold_one_event_many_times_as_a_wrong_guess_may_send_it() {
    let event = Entry::Event(Envelope { key: Key::ZERO, to: LpId(5), event: Sample::OnLink([7, 0]) });
    let mut connection = Connection::default();
    for copies in [1, 1000] {
        connection.carry(&vec![event; copies]);
    }
}

#[test]
fn both_ends_forget_their_links_together_when_there_are_too_many() {
    let event =
        |link| Entry::Event(Envelope { key: Key::ZERO, to: LpId(link), event: Sample::OnLink([7, 0]) });
    let mut connection = Connection::default();
    for links in [0..200_000, 190_000..300_000, 100_000..310_000] {
        connection.carry(&Vec::from_iter(links.map(event)));
    }
}

#[test]
fn an_event_on_a_known_link_takes_little_more_than_what_is_new_in_it() {
    // Each of a thousand links carries an event in each round, with twelve bits of news in its time.
    let round = |round: u64| {
        let event = |link: u64| {
            let key = Key::from_plain([(round << 12) + mix(link ^ round << 20) % 4096, mix(link) >> 40]);
            Entry::Event(Envelope { key, to: LpId(mix(!link) as u32 >> 8), event: Sample::OnLink([3, 4]) })
        };
        Vec::from_iter((0..1000).map(event))
    };
    let mut connection = Connection::default();
    assert!(connection.carry(&round(0)) > 7000);
    assert!(connection.carry(&round(1)) < 1900);
}

#[test]
fn a_link_is_known_again_whatever_the_sizes_of_its_packets_and_credits() {
    let round = |round: u64| {
        let entry = |link: u64| {
            let (key, size) =
                (Key::from_plain([round, mix(link / 2) >> 40]), mix(link ^ round << 20) as u32 % 4096);
            let envelope = Envelope { key, to: LpId(mix(!link / 2) as u32 >> 8), event: size };
            if link.is_multiple_of(2) {
                Entry::Event(envelope.map(Sample::Credit))
            } else {
                Entry::Event(envelope.map(|_| Sample::OnLink([size, 4])))
            }
        };
        Vec::from_iter((0..1000).map(entry))
    };
    let mut connection = Connection::default();
    connection.carry(&round(0));
    assert!(connection.carry(&round(1)) < 2200);
}

#[test]
fn a_batch_that_is_cut_short_or_garbled_causes_no_panic() {
    for compresses in [true, false] {
        let mut sender = Connection { codec: Codec::new(compresses), ..Connection::default() };
        let frame = sender.write(&Vec::from_iter((0..40).map(|number| assorted(number, 3))));
        for at in 1..frame.len() {
            assert_eq!(Connection::default().read(&frame[..at]).err(), Some(Malformed::Framing));
            let mut garbled = frame.clone();
            garbled[at] ^= mix(at as u64) as u8;
            _ = Connection::default().read(&garbled);
        }
    }
}

#[test]
fn an_event_whose_packing_panics_is_serialised() {
    let envelope =
        |count| Envelope { key: Key::from_plain([count, 1]), to: LpId(1), event: Sample::Count(count) };
    Connection::default().carry(&[7, 1 << 40].map(envelope).map(Entry::Event));
}
