//! The commands in the documents can be typed as they stand, and the guides show what those really print.

use std::path::Path;
use std::process::{Command, Output};
use std::{env, fs};

use regex::Regex;
use tempfile::TempDir;

use crate::markdown::Page;
use crate::{locate, read};

const WARPSIM: &str = env!("CARGO_BIN_EXE_warpsim");
/// The pages whose `console` blocks are quick enough to run.
const GUIDES: &[&str] = &[
    "README.md",
    "docs/cluster-guide.md",
    "docs/estimates.md",
    "docs/ethernet.md",
    "docs/explain.md",
    "docs/failures.md",
    "docs/getting-started.md",
    "docs/importing.md",
    "docs/jobs.md",
    "docs/training.md",
    "docs/inference.md",
    "docs/links-and-switches.md",
    "docs/racks.md",
    "docs/collectives.md",
    "docs/measuring.md",
    "docs/report.md",
    "docs/saturation.md",
    "docs/screening.md",
    "docs/sign-off.md",
    "docs/sweeps.md",
    "docs/what-if.md",
];

fn warpsim(arguments: &[&str]) -> Output {
    Command::new(WARPSIM).args(arguments).current_dir(locate(".")).output().unwrap()
}

/// The arguments of each `warpsim` command in a page's shell blocks. A placeholder such as `N` becomes `1`.
fn commands_in(page: &Page) -> Vec<Vec<String>> {
    let command = Regex::new(r"(?m)^(?:\$ |exec )?warpsim ([a-z].*?)(?: [>|&].*)?$").unwrap();
    let placeholder = Regex::new("^[A-Z]+$").unwrap();
    let fill_in = |word: String| placeholder.replace(&word, "1").into_owned();
    let mut found = Vec::new();
    for block in page.blocks.iter().filter(|block| ["sh", "console"].contains(&&*block.language)) {
        for line in command.captures_iter(&block.text.replace("\\\n", "")) {
            found.push(shlex::split(&line[1]).unwrap().into_iter().map(fill_in).collect());
        }
    }
    found
}

#[test]
fn every_command_in_the_documents_has_flags_that_the_program_accepts() {
    let commands = Vec::from_iter(Page::current().iter().flat_map(commands_in));
    assert!(commands.len() > 30);
    for command in commands {
        // The flags before `--help` are parsed, and nothing is run.
        let own = command.iter().map(String::as_str).take_while(|word| *word != "--");
        let output = warpsim(&Vec::from_iter(own.chain(["--help"])));
        assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    }
}

#[test]
fn the_command_reference_is_current() {
    let words = |text: &str| Vec::from_iter(text.split_whitespace()).join(" ");
    let help = |arguments: &[&str]| String::from_utf8(warpsim(arguments).stdout).unwrap();
    let (page, overview) = (words(&read("docs/command-reference.md")), help(&["--help"]));
    let listed = Regex::new("(?m)^  ([a-z]+) ").unwrap();
    let commands = Vec::from_iter(listed.captures_iter(&overview).map(|line| line[1].to_owned()));
    assert!(commands.iter().any(|command| command == "run"));
    for command in commands.iter().filter(|command| *command != "help") {
        let section = format!("```text {} ```", words(&help(&[command, "--help"])));
        assert!(page.contains(&section), "`{command}` is out of date in the reference: run scripts/schema");
    }
}

/// Types a line into a shell that has the program on its path, and returns all that it prints.
fn type_in(folder: &Path, line: &str) -> String {
    let path = format!("{}:{}", Path::new(WARPSIM).parent().unwrap().display(), env::var("PATH").unwrap());
    let mut shell = Command::new("sh");
    shell
        .args(["-c", &format!("{line} 2>&1")])
        .current_dir(folder)
        .env("PATH", path)
        .env_remove("SLURM_JOB_ID");
    let output = shell.output().unwrap();
    let printed = String::from_utf8(output.stdout).unwrap();
    // A guide may show an impossible state or an unmet expectation, but no other failure.
    assert!(matches!(output.status.code(), Some(0 | 3 | 4)), "{line}:\n{printed}");
    printed
}

/// The lines that are `shown` must be among those `printed`, in order. `…` stands for any text.
fn assert_shows(shown: &str, printed: &str, guide: &str) {
    let mut lines = printed.lines();
    for line in shown.lines().filter(|line| !["", "…"].contains(line)) {
        let pattern = Regex::new(&format!("^{}$", regex::escape(line).replace('…', ".*"))).unwrap();
        assert!(lines.any(|line| pattern.is_match(line)), "{guide} shows\n{line}\nbut it prints\n{printed}");
    }
}

/// Each guide is followed in a folder that has only the examples. A block that begins `# NAME` is saved as that file.
#[test]
fn the_guides_show_what_their_commands_print() {
    let file_name = Regex::new(r"^# (\w+\.\w+)\n").unwrap();
    for guide in GUIDES {
        let folder = TempDir::new().unwrap();
        type_in(folder.path(), "warpsim examples");
        for block in Page::read(guide).blocks {
            if let Some(name) = file_name.captures(&block.text) {
                fs::write(folder.path().join(&name[1]), &block.text).unwrap();
            } else if block.language == "console" {
                for step in format!("\n{}", block.text).split("\n$ ").skip(1) {
                    let (line, shown) = step.split_once('\n').unwrap_or((step, ""));
                    assert_shows(shown, &type_in(folder.path(), line), guide);
                }
            }
        }
    }
}
