//! The tutorials quote code that is compiled. What the queue lock prints is tested in its own crate.

use std::process::Command;

use crate::{files, read};

/// Without indentation, which a quotation may drop.
fn flush_left(code: &str) -> String {
    Vec::from_iter(code.lines().map(str::trim)).join("\n").trim().to_owned()
}

/// A line `// …` stands for code that is left out. Besides its crate, a tutorial may quote the files of `traits`.
fn assert_quotes(tutorial: &str, folder: &str, traits: &[&str]) {
    let own = [files(folder, "rs"), files(folder, "toml")].concat();
    let sources: String = own.iter().map(read).chain(traits.iter().map(read)).collect();
    let (sources, text) = (flush_left(&sources), read(tutorial));
    let blocks =
        text.split("```").filter_map(|block| block.strip_prefix("rust\n").or(block.strip_prefix("toml\n")));
    let quotes = Vec::from_iter(blocks.flat_map(|block| block.split("// …")).map(flush_left));
    assert!(!quotes.is_empty());
    for quote in quotes {
        assert!(sources.contains(&quote), "{tutorial} quotes what is not in {folder}:\n{quote}");
    }
}

#[test]
fn the_model_tutorial_quotes_its_crate() {
    assert_quotes("docs/tutorial-model.md", "examples/queue-lock", &[]);
}

#[test]
fn the_tutorial_on_extending_quotes_its_crate() {
    let traits = ["crates/net-design/src/congestion/control.rs"];
    assert_quotes("docs/tutorial-extending.md", "examples/slim-fly", &traits);
}

/// `scripts/test` checks that it compiles that way too.
#[test]
fn a_model_of_ones_own_depends_on_no_other_model_and_on_no_client_of_etcd_or_s3() {
    let dependencies = |package: &str| {
        let mut cargo = Command::new(env!("CARGO"));
        cargo.args(["tree", "--offline", "--edges=normal,build", "--prefix=none", "--package", package]);
        let output = cargo.output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    };
    let (own, full) = (dependencies("queue-lock"), dependencies("warpsim"));
    // etcd and S3 both need `reqwest`. Only etcd needs `prost`, and only S3 `quick-xml`.
    for name in ["warpsim-network", "warpsim-phold", "reqwest", "prost", "quick-xml"] {
        let is_in = |tree: &str| tree.lines().any(|line| line.split(' ').next() == Some(name));
        assert!(is_in(&full) && !is_in(&own), "{name}");
    }
}
