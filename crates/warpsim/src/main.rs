//! The `warpsim` program.

use warpsim::ModelKind;

fn main() -> std::process::ExitCode {
    // Only this program's sources are all known. One of your own leaves this out.
    if let Some(hash) = option_env!("WARPSIM_SOURCE_HASH") {
        warpsim_cluster::set_source_hash(hash);
    }
    warpsim::main(&[warpsim::network(), ModelKind::of::<warpsim_phold::Phold>()])
}
