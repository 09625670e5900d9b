//! Says what a run or a host waits for as it starts, when nothing else watches its disk yet.

use std::sync::mpsc::{self, RecvTimeoutError};

use warpsim_recovery::timeouts;
use warpsim_store::held;

/// Has `say` tell the user that `what` is being waited for, unless the guard is dropped within seconds.
/// That happens on a thread of its own, which touches no disk.
#[must_use]
pub fn say_if_slow(what: String, say: impl FnOnce(String) + Send + 'static) -> mpsc::Sender<()> {
    let (guard, dropped) = mpsc::channel();
    // A process that can't have another thread can do without the notice.
    _ = std::thread::Builder::new().stack_size(128 << 10).spawn(move || {
        if dropped.recv_timeout(timeouts::WAIT_NOTICE) == Err(RecvTimeoutError::Timeout) {
            say(format!("waiting for {}", held::named(&what)));
        }
    });
    guard
}

#[cfg(test)]
mod tests {
    use std::fs::{Permissions, set_permissions};
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_folder_that_is_held_is_waited_for_by_its_name() {
        let above = tempfile::tempdir().unwrap();
        set_permissions(above.path(), Permissions::from_mode(0o777)).unwrap();
        let (name, (say, said)) = (above.path().join("out"), mpsc::channel());
        let path = held::hold(&name).unwrap().display().to_string();
        let _guard = say_if_slow(path, move |text| say.send(text).unwrap());
        assert_eq!(said.recv().unwrap(), format!("waiting for {}", name.display()));
    }
}
