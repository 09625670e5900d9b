//! The requests of an inference job. They are drawn before the run, so a rank needs only a request's number to know it.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer};
use warpsim_model::{Bytes, Invalid, Random, Time};

use crate::scenario::text_or_table::text_or_table;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::sizes::{Size, Sizes};

/// Of a job's requests, and of the tokens in a prompt or an output.
pub const MOST: u64 = 1 << 24;

#[derive(Deserialize, JsonSchema)]
pub struct RequestKeys {
    /// How many requests come in all.
    requests: u64,
    /// The mean number of requests in a second.
    rate: f64,
    /// The coefficient of variation of the gaps between requests: 0 for even gaps, 1 for Poisson arrivals, and more
    /// for bursts. Default: `1`.
    burstiness: Option<f64>,
    /// The tokens that a request brings.
    prompt: Tokens,
    /// The tokens of its answer.
    output: Tokens,
}

/// A number of tokens, or `{ cdf = "FILE" }` to draw each request's from a measured distribution.
#[derive(JsonSchema)]
#[schemars(untagged)]
enum Tokens {
    /// The tokens of every request.
    Fixed(u64),
    /// A measured distribution.
    Measured(TokenFile),
}

/// A measured distribution of numbers of tokens.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct TokenFile {
    /// A file with lines of tokens and cumulative share, ascending to 1 or to 100.
    cdf: String,
}

impl<'de> Deserialize<'de> for Tokens {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        text_or_table(deserializer, "a number of tokens, or { cdf = \"FILE\" }", Self::Fixed, Self::Measured)
    }
}

impl Tokens {
    /// As sizes in which a byte stands for a token.
    fn sizes(&self, key: &str, entry: &mut Blueprint) -> Result<Sizes, Invalid> {
        match self {
            &Self::Fixed(count) => Ok(Sizes::Fixed(Bytes(entry.keys.within(key, count, 1..=MOST)?))),
            Self::Measured(file) => Sizes::new(key, &Size::counts_in(&file.cdf), entry),
        }
    }
}

#[derive(Clone, Copy)]
pub struct Request {
    pub arrival: Time,
    pub prompt: u32,
    pub output: u32,
}

impl Request {
    /// The tokens that its cache has in the end, at an instance that `decodes` or at one that does not.
    pub fn cached(self, decodes: bool) -> u64 {
        u64::from(self.prompt) + if decodes { self.output.into() } else { 0 }
    }
}

impl RequestKeys {
    /// The first comes at the entry's start. Another `rate` only scales the gaps, and more `requests` only add to the end.
    pub fn draw(&self, entry: &mut Blueprint) -> Result<Vec<Request>, Invalid> {
        let keys = entry.keys;
        let count = keys.within("requests", self.requests, 0..=MOST)?;
        let gap = 1e12 / keys.within("rate", self.rate, 1e-3..=1e12)?;
        let burstiness = keys.within("burstiness", self.burstiness.unwrap_or(1.0), 0.0..=100.0)?;
        let (prompts, outputs) = (self.prompt.sizes("prompt", entry)?, self.output.sizes("output", entry)?);
        entry.end("requests", 0.0, count as f64 * gap)?;
        let (mut requests, mut elapsed) = (Vec::new(), 0.0);
        for _ in 0..count {
            requests.push(Request {
                arrival: entry.end("requests", 0.0, elapsed)?,
                prompt: keys.within("prompt.cdf", prompts.draw(&mut entry.random).0, 1..=MOST)? as u32,
                output: keys.within("output.cdf", outputs.draw(&mut entry.random).0, 1..=MOST)? as u32,
            });
            elapsed += gap * varied(burstiness, &mut entry.random);
        }
        Ok(requests)
    }
}

/// A draw from the gamma distribution that has a mean of 1 and this standard deviation, by Marsaglia and Tsang's method.
fn varied(deviation: f64, random: &mut Random) -> f64 {
    if deviation < 1e-6 {
        return 1.0;
    }
    let (shape, mut uniform) = (1.0 / (deviation * deviation), || 1.0 - random.fraction());
    // The method needs a shape of 1 or more. So it draws for one more, and a power of a uniform draw takes that back.
    let scale = shape + 2.0 / 3.0;
    loop {
        let normal = (-2.0 * libm::log(uniform())).sqrt() * libm::cos(std::f64::consts::TAU * uniform());
        let cube = libm::pow(1.0 + normal / (9.0 * scale).sqrt(), 3.0);
        if cube > 0.0 && libm::log(uniform()) < normal * normal / 2.0 + scale * (1.0 - cube + libm::log(cube))
        {
            return scale * cube * libm::pow(uniform(), 1.0 / shape) / shape;
        }
    }
}
