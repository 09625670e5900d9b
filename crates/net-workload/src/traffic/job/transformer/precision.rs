//! The precision of a layer's matrix products, which the machine must have.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::Invalid;

use crate::traffic::blueprint::Blueprint;

#[derive(Clone, Copy, PartialEq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Precision {
    /// 16 bits.
    Bf16,
    /// The same as `bf16` here.
    Fp16,
    /// The layers' products run at twice the rate, and tokens go out to experts with a byte for each element. In inference a
    /// weight has a byte too.
    Fp8,
}

impl Precision {
    /// The `given` one, or else the preset's if the machine has it.
    pub fn choose(given: Option<Self>, preset: Option<Self>, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let wanted = given.or(preset).unwrap_or(Self::Bf16);
        if wanted != Self::Fp8 || !entry.host_costs().lacks_fp8 {
            return Ok(wanted);
        }
        if given.is_some() {
            let problem = "the GPUs of `servers.machine` can't compute in FP8";
            return Err(entry.keys.invalid("precision", problem, "use \"bf16\", or a later machine"));
        }
        let problem = "its model uses FP8, which the GPUs of `servers.machine` lack, so it runs in 16 bits";
        entry.inputs.warn(entry.keys.invalid("preset", problem, "give `precision = \"bf16\"` to say so"));
        Ok(Self::Bf16)
    }

    /// Its rate of products, over that of 16 bits.
    pub fn speed_up(self) -> f64 {
        if self == Self::Fp8 { 2.0 } else { 1.0 }
    }
}
