//! A host whose output is not read for a while.

use std::io::{self, BufRead, BufReader, Write};
use std::process::Command;

use serde_json::Value;

use crate::site::Site;
use crate::wiring::{Wiring, shell};

#[test]
fn a_commit_line_that_has_waited_for_room_is_not_printed_after_later_ones() -> io::Result<()> {
    let mut site = Site::new(Wiring::loopback(4));
    let (path, host) = (site.path("pipe"), site.host_command(3));
    shell(&format!("mkfifo {path:?}"));
    let pipe = std::fs::File::options().read(true).write(true).open(&path)?;
    let mut redirected = Command::new("sh");
    redirected.args(["-c", r#"exec "$@" > "$0""#]).arg(&path).arg(host.get_program()).args(host.get_args());
    site.checkpoint_every = "1s";
    (0..3).for_each(|host| site.start(host));
    site.spawn(redirected, site.disk(3));
    let lines = BufReader::new(&pipe).lines().map_while(Result::ok);
    let lines = lines.filter_map(|line| serde_json::from_str::<Value>(&line).ok());
    let mut lines = lines.filter(|line| line["type"] == "commit" || line["type"] == "full");
    lines.next();

    let flags = rustix::fs::OFlags::WRONLY | rustix::fs::OFlags::NONBLOCK | rustix::fs::OFlags::CLOEXEC;
    let mut filler = std::fs::File::from(rustix::fs::open(&path, flags, rustix::fs::Mode::empty())?);
    // The host's next line must be a commit, so the pipe is filled as the host records one.
    let records = crate::files::records_in(&site.disk(3)).len();
    while crate::files::records_in(&site.disk(3)).len() == records {}
    let page = format!("{:4095}\n", r#"{"type": "full"}"#);
    let pages = std::iter::from_fn(|| filler.write(page.as_bytes()).ok()).count();
    (0..3).for_each(|_| site.await_commit());
    let latest = site.committed();
    assert_eq!(lines.by_ref().filter(|line| line["type"] == "full").take(pages).count(), pages);
    assert!(lines.next().unwrap()["time_ps"].as_u64() >= Some(latest), "it printed a late line");
    Ok(())
}
