//! warpsim, with six more kinds. See `docs/tutorial-extending.md`.

mod flowlet;
mod halo;
mod longest;
mod rehash;
mod slim_fly;
mod swift;

use warpsim_network::Kinds;

fn main() -> std::process::ExitCode {
    Kinds::built_in()
        .topology("slim-fly", slim_fly::ABOUT, slim_fly::SlimFly::new)
        .routing("flowlet", flowlet::ABOUT, flowlet::Flowlets::new)
        .traffic("halo", halo::ABOUT, halo::Halo::new)
        .congestion_control("swift", swift::ABOUT, swift::Swift::new)
        .load_balancing("rehash", rehash::ABOUT, rehash::Rehash::new)
        .scheduler("longest", longest::ABOUT, longest::Longest::new)
        .install();
    warpsim::main(&[warpsim::network()])
}
