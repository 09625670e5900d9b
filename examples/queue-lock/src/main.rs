//! A simulator of one protocol, with all of warpsim's command line. See `docs/tutorial-model.md`.

mod protocol;
mod scenario;

fn main() -> std::process::ExitCode {
    warpsim::main(&[warpsim::ModelKind::of::<scenario::QueueLock>()])
}
