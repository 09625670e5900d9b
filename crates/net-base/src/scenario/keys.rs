//! Checking the values of a scenario's keys, with complaints that name the key.

use std::fmt::Display;
use std::ops::RangeInclusive;

use warpsim_model::{Invalid, LpId, Time};

/// The longest that any one delay may be: an hour. Thousands of them fit in virtual time.
pub const LONGEST_DELAY: Time = Time::from_ns(3_600_000_000_000);

/// Checks the values in one table of a scenario. A value that is `None` is reported as missing.
#[derive(Clone, Copy)]
pub struct Keys<'a>(
    /// The table's path, such as `topology` or `traffic.0`.
    pub &'a str,
);

impl Keys<'_> {
    /// A problem with one of its keys, and the fix.
    pub fn invalid(self, key: &str, problem: impl Into<String>, fix: impl Into<String>) -> Invalid {
        Invalid::new(format!("{}.{key}", self.0), problem, fix)
    }

    /// A value that must be given.
    pub fn required<T>(self, key: &str, value: Option<T>) -> Result<T, Invalid> {
        value.ok_or_else(|| self.missing(key))
    }

    pub(crate) fn missing(self, key: &str) -> Invalid {
        self.invalid(key, format!("`{key}` is missing"), format!("add it to {}", self.0))
    }

    /// Refuses a value that means nothing without an `other` key.
    pub fn only_beside<T>(
        self,
        key: &str,
        value: Option<T>,
        other: &str,
        has_other: bool,
    ) -> Result<(), Invalid> {
        match value.is_some() && !has_other {
            true => Err(self.invalid(key, format!("it needs `{other}`"), "add that, or leave this out")),
            false => Ok(()),
        }
    }

    /// A value that must be given, and lie in `range`.
    pub fn within<T: PartialOrd + Display>(
        self,
        key: &str,
        value: impl Into<Option<T>>,
        range: RangeInclusive<T>,
    ) -> Result<T, Invalid> {
        let value = self.required(key, value.into())?;
        if range.contains(&value) {
            return Ok(value);
        }
        let fix = format!("use a value from {} to {}", range.start(), range.end());
        Err(self.invalid(key, format!("{value} is out of range"), fix))
    }

    /// A number of routers, endpoints or ports: at least one.
    pub fn count(self, key: &str, value: impl Into<Option<u64>>) -> Result<u32, Invalid> {
        Ok(self.within(key, value.into(), 1..=LpId::LIMIT.into())? as u32)
    }

    /// A number of repetitions, which may be none.
    pub fn repeats(self, key: &str, value: impl Into<Option<u64>>) -> Result<u32, Invalid> {
        Ok(self.within(key, value.into(), 0..=u32::MAX.into())? as u32)
    }

    /// A delay, from zero to an hour.
    pub fn delay(self, key: &str, value: impl Into<Option<Time>>) -> Result<Time, Invalid> {
        self.within(key, value.into(), Time::ZERO..=LONGEST_DELAY)
    }

    /// A delay after which something repeats, so that time must pass.
    pub fn period(self, key: &str, value: impl Into<Option<Time>>) -> Result<Time, Invalid> {
        self.within(key, value.into(), Time(1)..=LONGEST_DELAY)
    }

    /// The number of one of the network's `count` routers or endpoints.
    pub fn member(
        self,
        key: &str,
        value: impl Into<Option<u64>>,
        what: &str,
        count: u32,
    ) -> Result<u32, Invalid> {
        let number = self.required(key, value.into())?;
        if number < count.into() {
            return Ok(number as u32);
        }
        let fix = format!("this network's {what}s are numbered from 0 to {}", count - 1);
        Err(self.invalid(key, format!("there is no {what} {number}"), fix))
    }
}
