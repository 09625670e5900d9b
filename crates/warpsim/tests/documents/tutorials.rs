//! The tutorials quote code that is compiled. What the queue lock prints is tested in its own crate.

use crate::{files, read};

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
fn the_tutorial_on_extending_quotes_its_crate() {
    assert_quotes("docs/tutorial-extending.md", "examples/slim-fly");
}
