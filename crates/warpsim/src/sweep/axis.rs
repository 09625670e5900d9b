//! `--vary KEY=A,B,C`.

use std::str::FromStr;

use crate::scenario::Override;

/// A scenario key, and the values that it is to take, as they were typed.
#[derive(Clone, Debug)]
pub(crate) struct Axis {
    pub key: String,
    pub values: Vec<String>,
}

impl FromStr for Axis {
    type Err = &'static str;

    fn from_str(argument: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "write a key, = and values with commas between, as in traffic.0.load=0.2,0.4";
        let Override { key, .. } = argument.parse().map_err(|_| FORM)?;
        let values =
            split(argument.split_once('=').ok_or(FORM)?.1).ok_or("a bracket or a quote is unmatched")?;
        if values.contains(&"") {
            return Err("one of the values is empty");
        }
        Ok(Self { key, values: values.into_iter().map(String::from).collect() })
    }
}

/// Splits at the commas that are in no TOML list, table or string.
fn split(text: &str) -> Option<Vec<&str>> {
    let (mut values, mut start, mut depth, mut quote) = (Vec::new(), 0, 0_usize, None);
    let mut characters = text.char_indices();
    while let Some((at, character)) = characters.next() {
        match (quote, character) {
            (Some('"'), '\\') => _ = characters.next(),
            (Some(opening), _) => quote = quote.filter(|_| character != opening),
            (None, '"' | '\'') => quote = Some(character),
            (None, '[' | '{') => depth += 1,
            (None, ']' | '}') => depth = depth.checked_sub(1)?,
            (None, ',') if depth == 0 => {
                values.push(text[start..at].trim());
                start = at + 1;
            }
            (None, _) => {}
        }
    }
    values.push(text[start..].trim());
    (depth == 0 && quote.is_none()).then_some(values)
}

/// One value from each axis, in every way. The last axis varies fastest.
pub(super) fn combinations(axes: &[Axis]) -> Vec<Vec<String>> {
    axes.iter().fold(vec![Vec::new()], |heads, axis| {
        let extend = |head: Vec<String>| {
            axis.values.iter().map(move |value| [&head[..], std::slice::from_ref(value)].concat())
        };
        heads.into_iter().flat_map(extend).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commas_in_lists_tables_and_strings_do_not_split() {
        let axis: Axis = r#"a.b=1, [2,[3,4]],{c=5,d="],"},"e\",f",'g,\'"#.parse().unwrap();
        assert_eq!(axis.key, "a.b");
        assert_eq!(axis.values, ["1", "[2,[3,4]]", r#"{c=5,d="],"}"#, r#""e\",f""#, r"'g,\'"]);
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["a", "=1", "a=", "a=1,,2", "a=[1,2", "a=1]", "a=\"1,2"] {
            assert!(text.parse::<Axis>().is_err(), "{text}");
        }
    }
}
