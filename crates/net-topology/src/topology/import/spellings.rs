//! Refuses a name that may be a slip for another, since it would make a node of its own.

use foldhash::HashMap;
use icu_properties::CodePointSetData;
use icu_properties::props::{Dash, DefaultIgnorableCodePoint};
use unicode_normalization::UnicodeNormalization;

use super::builder::{Id, Kind, Node};

/// A prefix of up to so many letters may begin any word by chance, as `s` does `Spine1`.
const SHORT_PREFIX: usize = 2;

/// The names so far, by their [plain] forms.
#[derive(Default)]
pub struct Spellings(HashMap<String, String>);

impl Spellings {
    pub fn add(&mut self, node: Node, endpoint_prefix: Option<&str>) -> Result<(), String> {
        let Id::Name(name) = node.id else { return Ok(()) };
        let plain_name = plain(name);
        if let Some(prefix) = endpoint_prefix.filter(|&prefix| node.kind == Kind::Router && prefix != "e")
            && let Some(rest) = plain_name.strip_prefix(&plain(prefix))
            && (prefix.len() > SHORT_PREFIX || !rest.starts_with(char::is_alphabetic))
        {
            let how = difference(name, prefix);
            return Err(format!(
                "`{name:.40}` may be an endpoint, but does not begin with `{prefix:.40}`{how}"
            ));
        }
        let is_numbered =
            Node::parse(&plain_name, endpoint_prefix).is_ok_and(|it| matches!(it.id, Id::Number(_)));
        let other = if is_numbered { Some(plain_name) } else { self.0.insert(plain_name, name.into()) };
        other.filter(|other| other != name).map_or(Ok(()), |other| {
            Err(format!("`{name:.40}` may be another spelling of `{other:.40}`{}", difference(name, &other)))
        })
    }
}

/// In lower case, with single spaces, one kind of dash, and nothing that can't be seen or that ends a sentence.
fn plain(name: &str) -> String {
    let (unseen, dashes) =
        (CodePointSetData::new::<DefaultIgnorableCodePoint>(), CodePointSetData::new::<Dash>());
    let seen = name.nfkc().filter(|&c| !unseen.contains(c)).map(|c| if dashes.contains(c) { '-' } else { c });
    let plain = String::from_iter(seen).to_lowercase();
    Vec::from_iter(plain.trim_end_matches(['.', ',', ';']).split_whitespace()).join(" ")
}

/// Names a character that only one of two texts has, if it may be hard to see.
fn difference(one: &str, other: &str) -> String {
    let mut odd = one.chars().chain(other.chars()).filter(|c| !c.is_ascii());
    let odd = odd.find(|&c| one.contains(c) != other.contains(c));
    odd.map_or(String::new(), |c| format!(" (mind the character U+{:04X})", u32::from(c)))
}
