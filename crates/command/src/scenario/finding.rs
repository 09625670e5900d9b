//! An error or a warning about a scenario, which a terminal shows in its place and a script reads as JSON.

use std::fmt::{self, Display};
use std::ops::Range;

use miette::{
    Diagnostic, LabeledSpan, MietteError, MietteSpanContents, Severity, SourceCode, SourceSpan, SpanContents,
};
use serde_json::{Value, json};
use warpsim_model::Invalid;

/// No place is shown in a longer line. It would help nobody, and the renderer panics on some.
const LONGEST_LINE: usize = 10_000;

#[derive(Clone, Debug)]
pub struct Finding {
    pub severity: Severity,
    /// What sort of finding it is, for scripts.
    pub code: &'static str,
    /// Its key is empty if the scenario could not be parsed.
    pub invalid: Invalid,
    pub source: Excerpt,
}

/// The flag that is at fault, or the lines of the file. There may be a finding for each of a long file's entries.
#[derive(Clone, Debug)]
pub struct Excerpt {
    pub name: String,
    pub text: String,
    pub lines_before: usize,
    /// Within that text.
    pub span: Option<Range<usize>>,
}

impl SourceCode for Excerpt {
    fn read_span<'a>(
        &'a self,
        span: &SourceSpan,
        before: usize,
        after: usize,
    ) -> Result<Box<dyn SpanContents<'a> + 'a>, MietteError> {
        let found = self.text.read_span(span, before, after)?;
        let (name, line) = (self.name.clone(), self.lines_before + found.line());
        Ok(Box::new(MietteSpanContents::new_named(
            name,
            found.data(),
            *found.span(),
            line,
            found.column(),
            found.line_count(),
        )))
    }
}

impl Finding {
    pub fn json(&self) -> Value {
        let Invalid { key, problem, fix } = &self.invalid;
        json!({
            "code": self.code,
            "text": self.to_string(),
            "key": (!key.is_empty()).then_some(key),
            "problem": problem,
            "fix": fix,
            "source": self.source.name,
            "line": self.line(),
        })
    }

    fn line(&self) -> Option<usize> {
        let Excerpt { text, lines_before, span, .. } = &self.source;
        Some(lines_before + text.get(..span.as_ref()?.start)?.matches('\n').count() + 1)
    }

    /// The span, unless a line that it touches is too long to be shown.
    fn shown_span(&self) -> Option<Range<usize>> {
        let (span, mut start) = (self.source.span.clone()?, 0);
        for line in self.source.text.split_inclusive('\n') {
            if line.len() > LONGEST_LINE && start <= span.end && span.start <= start + line.len() {
                return None;
            }
            start += line.len();
        }
        Some(span)
    }

    /// As a terminal shows it.
    pub fn render(&self) -> String {
        format!("{:?}", miette::Report::new(self.clone()))
    }
}

impl Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Invalid { key, problem, .. } = &self.invalid;
        let is_shown = self.shown_span().is_some();
        if !is_shown {
            write!(f, "{}: ", self.source.name)?;
        }
        if key.is_empty() { f.write_str(problem) } else { write!(f, "{key}: {problem}") }?;
        self.line().filter(|_| !is_shown).map_or(Ok(()), |line| write!(f, " (line {line})"))
    }
}

impl std::error::Error for Finding {}

impl Diagnostic for Finding {
    fn severity(&self) -> Option<Severity> {
        Some(self.severity)
    }

    fn help(&self) -> Option<Box<dyn Display + '_>> {
        Some(Box::new(&self.invalid.fix))
    }

    fn source_code(&self) -> Option<&dyn SourceCode> {
        Some(&self.source)
    }

    fn labels(&self) -> Option<Box<dyn Iterator<Item = LabeledSpan>>> {
        Some(Box::new(self.shown_span().map(LabeledSpan::underline).into_iter()))
    }
}
