//! Reads the output of `ibnetdiscover`, and `ibsim`'s net files. Each node is followed by its ports that have a cable:
//!
//! ```text
//! Switch  40 "S-0a"        # "leaf1" enhanced port 0 lid 1 lmc 0
//! [1]     "H-1b"[1](1c)    # "node01 mlx5_0" lid 5 4xHDR
//! ```
//!
//! Each port of an adapter is an endpoint, since it has an address of its own.

use foldhash::HashMap;
use warpsim_model::Bandwidth;

use super::builder::{Builder, Id, Kind, Node};
use super::rating::Rating;
use crate::text_file::{self, Flaw, at};

const FORM: &str = "give the whole output of `ibnetdiscover`, run without options that change its form";

/// The rate of data on one lane, in Mb/s.
const LANES: [(&str, u64); 9] = [
    ("SDR", 2000),
    ("DDR", 4000),
    ("QDR", 8000),
    ("FDR10", 10_000),
    ("FDR", 13_636),
    ("EDR", 25_000),
    ("HDR", 50_000),
    ("NDR", 100_000),
    ("XDR", 200_000),
];

/// `ibsim` gives a port the masks of what it allows: `w=` for these numbers of lanes, and `s=` and `e=` for these speeds.
const WIDTH_BITS: [u64; 5] = [1, 4, 8, 12, 2];
const SPEED_BITS: [(&str, &[&str]); 2] =
    [("s=", &["SDR", "DDR", "QDR"]), ("e=", &["FDR", "EDR", "HDR", "NDR"])];
const USUAL_WIDTH: u64 = 4;

struct Device<'a> {
    kind: Kind,
    ports: u16,
    description: Option<&'a str>,
}

impl Device<'_> {
    /// A switch that can reduce shows that part of itself as an adapter, on a port of its own.
    fn is_inside_a_switch(&self) -> bool {
        self.description.is_some_and(|it| it.ends_with("Aggregation Node"))
    }
}

/// A device's id, and the number of its port.
type Port<'a> = (&'a str, u32);

struct Cable<'a> {
    line: u32,
    ends: [Port<'a>; 2],
    bandwidth: Option<Bandwidth>,
}

/// Whether a file begins like such a file.
pub fn begins(text: &str) -> bool {
    text_file::lines(text).take(20).any(|(_, line)| device(line).is_some())
}

pub fn parse(text: &str) -> Result<Builder, Flaw> {
    let (mut builder, mut devices, mut listed) = (Builder::default(), HashMap::default(), Vec::new());
    // For each port, the one at its cable's far end, and that cable's place.
    let (mut cables, mut far_ends) = (Vec::<Cable>::new(), HashMap::default());
    for (line, text) in (1..).zip(text.lines().map(str::trim)) {
        if let Some((id, device)) = device(text) {
            devices.insert(id, device);
            listed.push((id, line));
        } else if let Some(&(id, _)) = listed.last().filter(|_| text.starts_with('[')) {
            let cable = cable(line, id, text, &mut builder).map_err(at(line, FORM))?;
            // Each cable is listed from both of its ends.
            let [near, far] = cable.ends;
            match [near, far].map(|end| far_ends.get(&end).copied()) {
                [None, None] => {
                    far_ends.extend([(near, (far, cables.len())), (far, (near, cables.len()))]);
                    cables.push(cable);
                }
                [Some((known, place)), _] if known == far => {
                    let first: &mut Cable = &mut cables[place];
                    first.bandwidth = first.bandwidth.into_iter().chain(cable.bandwidth).min();
                }
                _ => {
                    return Err(at(line, FORM)(
                        "an earlier line has another cable in one of these ports".into(),
                    ));
                }
            }
        } else if !is_remark(text) {
            return Err(at(line, FORM)(format!("`{text:.40}` is neither a node nor a port")));
        }
    }
    let mut uses = HashMap::<_, u32>::default();
    devices.values().for_each(|device| *uses.entry(device.description).or_default() += 1);
    let name = |id| devices[id].description.filter(|&it| uses[&Some(it)] == 1).unwrap_or(id);
    let [mut cabled, mut inner] = <[HashMap<_, u32>; 2]>::default();
    for (&(id, _), &((far, _), _)) in &far_ends {
        *cabled.entry(id).or_default() += 1;
        *inner.entry(id).or_default() += u32::from(devices.get(far).is_some_and(Device::is_inside_a_switch));
    }
    for Cable { line, ends, bandwidth } in cables {
        let find = |(id, port)| {
            let device = devices
                .get(id)
                .ok_or_else(|| at(line, FORM)(format!("the file has no node \"{id:.40}\"")))?;
            let has_several = device.kind == Kind::Endpoint && cabled[id] > 1;
            Ok((id, device, if has_several { format!("{}/{port}", name(id)) } else { name(id).to_owned() }))
        };
        let ends = [find(ends[0])?, find(ends[1])?];
        if ends.iter().any(|(_, device, _)| device.is_inside_a_switch()) {
            continue;
        }
        let nodes = ends.each_ref().map(|(_, device, name)| Node { kind: device.kind, id: Id::Name(name) });
        builder.link(nodes, Rating { latency: None, bandwidth }, line).map_err(at(line, FORM))?;
        for (node, (id, device, _)) in nodes.into_iter().zip(&ends).filter(|it| it.0.kind == Kind::Router) {
            let key = builder.add(node);
            builder.wiring.radices.insert(key, u32::from(device.ports).saturating_sub(inner[id]));
        }
    }
    for (id, line) in listed {
        if devices[id].kind == Kind::Endpoint && !cabled.contains_key(id) {
            builder.declare(Node { kind: Kind::Endpoint, id: Id::Name(name(id)) }, line);
        }
    }
    Ok(builder)
}

/// Such as `vendid=0x2c9`, or what the program wrote to its standard error.
fn is_remark(line: &str) -> bool {
    let first = line.split_whitespace().next().unwrap_or("#");
    first.starts_with('#')
        || first.contains('=')
        || first.ends_with(':')
        || first.ends_with(';') && first.contains(".c:")
        || ["Chassis", "Non-Chassis"].contains(&first)
}

fn device(line: &str) -> Option<(&str, Device<'_>)> {
    let mut parts = line.split('"');
    let (head, id) = (parts.next()?, parts.next()?);
    let (kind, ports) = match Vec::from_iter(head.split_whitespace())[..] {
        ["Switch", ports] => (Kind::Router, ports.parse().ok()?),
        ["Ca" | "Hca" | "Rt", ports] => (Kind::Endpoint, ports.parse().ok()?),
        _ => return None,
    };
    let description = parts.nth(1).map(str::trim).filter(|description| !description.is_empty());
    Some((id, Device { kind, ports, description }))
}

fn cable<'a>(line: u32, id: &'a str, text: &'a str, builder: &mut Builder) -> Result<Cable<'a>, String> {
    let port = |text: &str| text.trim_start().strip_prefix('[')?.split_once(']')?.0.parse().ok();
    let ends = match Vec::from_iter(text.splitn(3, '"'))[..] {
        [near, far_id, far] => port(near).zip(port(far)).map(|(near, far)| [(id, near), (far_id, far)]),
        _ => None,
    };
    let ends = ends.ok_or("a port's line is like `[1] \"S-0a\"[7]`")?;
    let after_names = text.rsplit('"').next().unwrap_or_default();
    let speed = after_names.split_whitespace().find_map(|word| {
        word.split_once('x')
            .and_then(|(lanes, speed)| Some((lanes.parse::<u8>().ok().filter(|&it| it > 0)?, speed)))
    });
    let (lanes, rate) = match speed {
        Some((lanes, speed)) => {
            let rate =
                lane_rate(speed).ok_or_else(|| format!("`{speed:.40}` is not a speed from SDR to XDR"))?;
            (Some(lanes.into()), Some(rate))
        }
        None => {
            let speeds = SPEED_BITS.iter().flat_map(|(key, bits)| allowed(after_names, key, bits));
            (allowed(after_names, "w=", &WIDTH_BITS).max(), speeds.filter_map(lane_rate).max())
        }
    };
    if lanes.is_some() && rate.is_none() {
        builder.warn(
            line,
            "a width without a speed is left out".into(),
            "give the port an `s=` or an `e=` too",
        );
    }
    let bandwidth = rate.map(|rate| Bandwidth(lanes.unwrap_or(USUAL_WIDTH) * rate * 1_000_000));
    Ok(Cable { line, ends, bandwidth })
}

fn lane_rate(speed: &str) -> Option<u64> {
    LANES.iter().find(|(name, _)| *name == speed).map(|&(_, rate)| rate)
}

/// Those of the `bits` that are set in the mask after `key`.
fn allowed<T: Copy>(options: &str, key: &str, bits: &[T]) -> impl Iterator<Item = T> {
    let mask = options.split_whitespace().find_map(|word| {
        let mask = word.strip_prefix(key)?;
        mask.strip_prefix("0x").map_or(mask.parse(), |digits| u32::from_str_radix(digits, 16)).ok()
    });
    (0..).zip(bits).filter(move |(bit, _)| mask.unwrap_or(0) >> bit & 1_u32 == 1).map(|(_, &it)| it)
}
