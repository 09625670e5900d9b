//! Which features each seed has. A seed's scenario stays as it is when a later family is added.

use std::ops::Range;

use crate::dice::Dice;

/// These seeds make Ethernet fabrics, and so do those that are a multiple of the range's end higher.
pub const ETHERNET_SEEDS: Range<u64> = 400..550;

/// From the first of these seeds on, the traffic of credit routers has priority classes.
pub const PRIORITY_SEEDS: Range<u64> = 1_100_000..1_100_100;

/// From the first of these seeds on, an endpoint takes thousands of steps at one instant. Half of them are Ethernet's.
pub const CROWDED_SEEDS: Range<u64> = 2_200_394..2_200_406;

/// From the first of these seeds on, only one in ten is crowded, and more have [mixtures](super::mixtures). Half of these are Ethernet's.
pub const MIXED_SEEDS: Range<u64> = 3_300_360..3_300_440;

/// These seeds have servers on [rails](super::rails). Half of them are Ethernet's.
pub const RAIL_SEEDS: Range<u64> = 9_900_376..9_900_424;

/// The jobs of these seeds reduce in the network. Half of them are Ethernet's.
pub const REDUCING_SEEDS: Range<u64> = 11_000_340..11_000_460;

/// These seeds have an [application](super::applications). Half of them are Ethernet's.
pub const APPLICATION_SEEDS: Range<u64> = 12_100_360..12_100_440;

/// These seeds have [imports](super::imports). Half of them are Ethernet's.
pub const IMPORT_SEEDS: Range<u64> = 13_200_380..13_200_420;

/// From the first of these seeds on, Ethernet fabrics may have DCTCP, Swift and selective RoCE.
pub const TRANSPORT_SEEDS: Range<u64> = 22_000_400..22_000_450;

/// These seeds are [aimed](super::aimed) at busy leaves, late acknowledgements and long streams, and have none of the features below.
/// So are those that follow them, up to so many in each family.
pub const BUSY_SEEDS: Range<u64> = 44_000_000..44_000_070;
pub const LATE_SEEDS: Range<u64> = 45_000_000..45_000_100;
pub const STREAM_SEEDS: Range<u64> = 46_000_000..46_000_042;
pub const AIMED_FAMILY: u64 = 1_000_000;

/// These seeds have `uet` or `roce` among routers with credits, and so do the next ones up to Ethernet's.
pub const CONNECTED_CREDIT_SEEDS: Range<u64> = 66_000_550..66_000_620;

/// These seeds, and the Ethernet seeds that directly follow them, have HPCC under RoCE, and may mark on arrival.
pub const TELEMETRY_SEEDS: Range<u64> = 66_000_950..66_001_010;

/// From the first of these seeds on, links and switches may have the features of [hardware](super::hardware). A third of these are Ethernet's.
pub const HARDWARE_SEEDS: Range<u64> = 55_000_300..55_000_450;

/// From the first of these seeds on, and without end, each feature is drawn independently of the others.
pub const OPEN_SEEDS: Range<u64> = 77_000_000..77_000_100;

/// What only some scenarios have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Feature {
    Rails,
    Ethernet,
    ConnectedCredits,
    LaterTransports,
    Telemetry,
    Applications,
    Imports,
    CreditClasses,
    Mixtures,
    Crowds,
    Reduction,
    BitErrors,
    Flits,
    Circuits,
    Overrides,
    Probes,
}

impl Feature {
    /// Whether a seed's scenario gets it, if the rest of that allows.
    pub fn is_drawn(self, seed: u64) -> bool {
        let chance = |purpose: &str, chance| Dice::new(seed, purpose).chance(chance);
        if seed >= OPEN_SEEDS.start {
            return chance(&format!("{self:?}"), if self == Self::Crowds { 0.2 } else { 0.5 });
        }
        let as_hardware = |purpose| seed >= HARDWARE_SEEDS.start && chance(purpose, 0.4);
        match self {
            Self::Rails => RAIL_SEEDS.contains(&seed),
            Self::Ethernet => ETHERNET_SEEDS.contains(&(seed % ETHERNET_SEEDS.end)),
            Self::ConnectedCredits => (CONNECTED_CREDIT_SEEDS.start
                ..CONNECTED_CREDIT_SEEDS.start + ETHERNET_SEEDS.start)
                .contains(&seed),
            Self::LaterTransports => seed >= TRANSPORT_SEEDS.start,
            Self::Telemetry => seed / ETHERNET_SEEDS.end == TELEMETRY_SEEDS.start / ETHERNET_SEEDS.end,
            Self::Applications => APPLICATION_SEEDS.contains(&seed),
            Self::Imports => IMPORT_SEEDS.contains(&seed),
            Self::CreditClasses => seed >= PRIORITY_SEEDS.start,
            Self::Mixtures => seed >= MIXED_SEEDS.start,
            Self::Crowds => {
                seed >= CROWDED_SEEDS.start && (seed < MIXED_SEEDS.start || chance("is crowded", 0.1))
            }
            Self::Reduction => REDUCING_SEEDS.contains(&seed),
            Self::BitErrors => as_hardware("has bit errors"),
            Self::Flits => as_hardware("has flits"),
            Self::Circuits => as_hardware("has circuits"),
            Self::Overrides => as_hardware("has overrides"),
            Self::Probes => chance("is probed", 0.2),
        }
    }

    /// Whether no scenario can have both. It is said of one of the two only.
    fn excludes(self, other: Self) -> bool {
        match self {
            Self::Ethernet | Self::LaterTransports | Self::Telemetry => {
                matches!(other, Self::ConnectedCredits | Self::CreditClasses | Self::Flits)
            }
            Self::ConnectedCredits => other == Self::Flits,
            _ => false,
        }
    }
}

#[test]
fn any_two_features_that_can_meet_do_so_in_the_open_seeds() {
    let scenarios = Vec::from_iter(OPEN_SEEDS.map(|seed| super::generate(seed).features));
    let all = std::collections::BTreeSet::from_iter(scenarios.iter().flatten().copied());
    assert_eq!(all.len(), Feature::Probes as usize + 1, "some feature never occurs: {all:?}");
    let pairs = all.iter().flat_map(|&one| all.range(one..).map(move |&other| [one, other]));
    let wrong = pairs.filter(|&[one, other]| {
        let meet = scenarios.iter().any(|features| features.contains(&one) && features.contains(&other));
        meet == (one.excludes(other) || other.excludes(one))
    });
    assert_eq!(Vec::from_iter(wrong), [[Feature::Rails; 2]; 0]);
}
