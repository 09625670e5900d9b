//! The tutorials quote code that is compiled. What the queue lock prints is tested in its own crate.

use crate::{figure, files, read, run_commands_in};

/// Without indentation, which a quotation may drop.
fn flush_left(code: &str) -> String {
    Vec::from_iter(code.lines().map(str::trim)).join("\n").trim().to_owned()
}

/// A line `// …` stands for code that is left out.
fn assert_quotes(tutorial: &str, folder: &str) {
    let sources: String = [files(folder, "rs"), files(folder, "toml")].concat().iter().map(read).collect();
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
    assert_quotes("docs/tutorial-model.md", "examples/queue-lock");
}

#[test]
fn the_routing_tutorial_quotes_its_rule() {
    assert_quotes("docs/tutorial-routing.md", "crates/network/src/routing");
}

#[test]
fn two_choices_come_between_spraying_and_adaptive_routing() {
    let [spray, two, all] =
        run_commands_in("docs/tutorial-routing.md").map(|run| figure(&run, "packet_latency_ps/mean"));
    assert!(all < two && two < (all + spray) / 2.0, "{spray} {two} {all}");
}
