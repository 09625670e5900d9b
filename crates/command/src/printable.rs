//! Text that a terminal shows and does not obey. Much of what is printed quotes the user's files, or a colleague's.

use std::borrow::Cow;

use miette::{MietteHandlerOpts, Report, ReportHandler};

/// Spells out control characters, but for tabs and the ends of lines. It does so as JSON does, so a JSON line keeps its values.
pub(crate) fn text(text: &str) -> Cow<'_, str> {
    let is_obeyed = |(at, letter): (usize, char)| {
        letter.is_control() && !matches!(letter, '\n' | '\t') && !text[at..].starts_with("\r\n")
    };
    if !text.char_indices().any(is_obeyed) {
        return text.into();
    }
    let spell =
        |it: (usize, char)| if is_obeyed(it) { format!("\\u{:04x}", u32::from(it.1)) } else { it.1.into() };
    String::from_iter(text.char_indices().map(spell)).into()
}

/// The same for a report. It has its colours, unless those can't be told from codes that it quotes.
pub(crate) fn report(report: &Report) -> String {
    let plain = MietteHandlerOpts::new().color(false).terminal_links(false).build();
    match text(&std::fmt::from_fn(|f| plain.debug(report.as_ref(), f)).to_string()) {
        Cow::Borrowed(_) => format!("{report:?}"),
        Cow::Owned(spelt_out) => spelt_out,
    }
}
