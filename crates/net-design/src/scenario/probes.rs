//! `[[output.probes]]` as it is written.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::Time;
use warpsim_net_base::scenario::number_or_text::NumberOrText;

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ProbeKeys {
    /// Watches the link from the first router to the second, as in `[0, 1]` or `["leaf1", "spine2"]`. Parallel links count
    /// as one. Default: none.
    pub routers: Option<Vec<NumberOrText>>,
    /// Watches the link that leads to this endpoint, as in `3` or `"gpu004"`, in the first plane. Default: none.
    pub endpoint: Option<NumberOrText>,
    /// Under `uet` or `roce`, watches the connections from this endpoint. Default: none.
    pub from: Option<NumberOrText>,
    /// The endpoint that those lead to. Default: none.
    pub to: Option<NumberOrText>,
    /// The time between samples. Default: `"1us"`.
    pub every: Option<Time>,
}
