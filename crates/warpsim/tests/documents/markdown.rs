//! The project's pages of Markdown, in the parts that the tests look at.

use std::path::{Path, PathBuf};

use pulldown_cmark::{CodeBlockKind, Event, Options, Parser, Tag, TagEnd};

use crate::{files, read};

#[derive(Default)]
pub struct Page {
    /// Relative to the top of the project.
    pub path: PathBuf,
    /// Where its links and pictures point, as written.
    pub links: Vec<String>,
    pub headings: Vec<String>,
    pub blocks: Vec<CodeBlock>,
}

pub struct CodeBlock {
    pub language: String,
    pub text: String,
}

impl Page {
    pub fn read(path: impl AsRef<Path>) -> Self {
        let mut page = Self { path: path.as_ref().to_owned(), ..Self::default() };
        let (mut text, mut language) = (String::new(), String::new());
        for event in Parser::new_ext(&read(path), Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    page.links.push(dest_url.into_string());
                }
                Event::Start(Tag::Heading { .. }) => text.clear(),
                Event::Start(Tag::CodeBlock(kind)) => {
                    text.clear();
                    language = if let CodeBlockKind::Fenced(name) = kind {
                        name.into_string()
                    } else {
                        String::new()
                    };
                }
                Event::Text(piece) | Event::Code(piece) => text += &piece,
                Event::End(TagEnd::Heading(_)) => page.headings.push(text.clone()),
                Event::End(TagEnd::CodeBlock) => {
                    page.blocks.push(CodeBlock { language: language.clone(), text: text.clone() });
                }
                _ => {}
            }
        }
        page
    }

    /// The pages that describe the program as it is now.
    pub fn current() -> Vec<Self> {
        files("docs", "md").iter().map(Self::read).chain([Self::read("README.md")]).collect()
    }

    pub fn journal() -> Vec<Self> {
        files("journal", "md").iter().map(Self::read).collect()
    }
}
