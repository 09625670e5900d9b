//! warpsim, with three more kinds. See `docs/tutorial-extending.md`.

mod flowlet;
mod halo;
mod slim_fly;

use warpsim::ModelKind;
use warpsim_network::{Kinds, Network};

fn main() -> std::process::ExitCode {
    Kinds::built_in()
        .topology("slim-fly", slim_fly::ABOUT, slim_fly::SlimFly::new)
        .routing("flowlet", flowlet::ABOUT, flowlet::Flowlets::new)
        .traffic("halo", halo::ABOUT, halo::Halo::new)
        .install();
    warpsim::main(&[ModelKind::of::<Network>()])
}
