//! Real GPU servers, as defaults for `[servers]` and `[host]`. `docs/hardware.md` says which figures were fitted, and to what.

use warpsim_model::{Bandwidth, Bytes, Time};

use crate::scenario::server_keys::{HostCosts, Library, LibraryChoice, Machine, ScaleUpKeys, ServerKeys};

/// From a machine's data sheet. Memory is in what those call GB, which is GiB. Rates are in GB/s, and the peak is that of dense 16-bit products.
struct Sheet {
    gpus: u64,
    port: u64,
    memory: u64,
    memory_rate: u64,
    peak: f64,
    generation: Generation,
}

/// What was fitted. Times are in nanoseconds, and shares are of the peak or of the port.
struct Generation {
    products: f64,
    attention: f64,
    launch: u64,
    hop: u64,
    share: f64,
    reduction_share: Option<f64>,
    has_fp8: bool,
}

const AMPERE: Generation = Generation {
    products: 0.884,
    attention: 0.311,
    launch: 5290,
    hop: 1330,
    share: 0.679,
    reduction_share: None,
    has_fp8: false,
};
const HOPPER: Generation = Generation {
    products: 0.705,
    attention: 0.433,
    launch: 7170,
    hop: 560,
    share: 0.736,
    reduction_share: Some(0.637),
    has_fp8: true,
};
const BLACKWELL: Generation = Generation {
    products: 0.572,
    attention: 0.414,
    launch: 7740,
    hop: 1250,
    share: 0.656,
    reduction_share: Some(0.496),
    has_fp8: true,
};

/// Fitted to InfiniBand and RoCE.
const NIC_HOP: Time = Time::from_ns(3500);
const NIC_SHARE: f64 = 0.935;

/// Not fitted.
const POST: Time = Time::from_ns(2000);
const SWITCH_LATENCY: Time = Time::from_ns(200);
const OVERLAP_COST: f64 = 0.45;

impl Machine {
    fn sheet(self) -> Sheet {
        let (gpus, port, memory, memory_rate, peak, generation) = match self {
            Self::DgxA100 => (8, 300, 80, 2000, 312e12, AMPERE),
            Self::DgxH100 => (8, 450, 80, 3350, 989e12, HOPPER),
            Self::DgxB200 => (8, 900, 180, 8000, 2250e12, BLACKWELL),
            Self::Gb200Nvl72 => (72, 900, 186, 8000, 2500e12, BLACKWELL),
        };
        Sheet { gpus, port, memory, memory_rate, peak, generation }
    }

    /// The `given` keys, with the machine's for those that are left out.
    pub fn servers(self, given: ServerKeys) -> ServerKeys {
        let (sheet, switch) = (self.sheet(), given.scale_up.unwrap_or_default());
        let scale_up = ScaleUpKeys {
            bandwidth: switch.bandwidth.or(Some(gigabytes_a_second(sheet.port))),
            latency: switch.latency.or(Some(SWITCH_LATENCY)),
            reduction: switch.reduction.or(Some(sheet.generation.reduction_share.is_some())),
            ..switch
        };
        ServerKeys { endpoints: given.endpoints.or(Some(sheet.gpus)), scale_up: Some(scale_up), ..given }
    }

    /// Likewise.
    pub fn host(self, given: HostCosts) -> HostCosts {
        let Sheet { memory, memory_rate, peak, generation, .. } = self.sheet();
        // A GPU that is given another rate of products keeps its ratio, so `inf` alone takes all arithmetic away.
        let flops = given.flops.unwrap_or(peak * generation.products);
        HostCosts {
            flops: Some(flops),
            attention_flops: given
                .attention_flops
                .or(Some((flops * generation.attention / generation.products).max(1.0))),
            memory: given.memory.or(Some(Bytes(memory << 30))),
            memory_bandwidth: given
                .memory_bandwidth
                .or(flops.is_finite().then(|| gigabytes_a_second(memory_rate))),
            lacks_fp8: !generation.has_fp8,
            library: LibraryChoice::Table(self.library(given.library())),
            ..given
        }
    }

    /// Likewise.
    pub fn library(self, given: Library) -> Library {
        let Generation { launch, hop, share, reduction_share, .. } = self.sheet().generation;
        Library {
            kind: given.kind,
            launch: given.launch.or(Some(Time::from_ns(launch))),
            hop: given.hop.or(Some(Time::from_ns(hop))),
            nic_hop: given.nic_hop.or(Some(NIC_HOP)),
            post: given.post.or(Some(POST)),
            share: given.share.or(Some(share)),
            reduction_share: given.reduction_share.or(reduction_share),
            nic_share: given.nic_share.or(Some(NIC_SHARE)),
            overlap_cost: given.overlap_cost.or(Some(OVERLAP_COST)),
        }
    }
}

fn gigabytes_a_second(rate: u64) -> Bandwidth {
    Bandwidth(rate * 8_000_000_000)
}
