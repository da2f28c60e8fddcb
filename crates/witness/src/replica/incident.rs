//! What an operator must look into. Each incident is logged, and written to a file beside the state.

use super::{Effect, Effects, SplitVote, Unstable};
use hollowmere_ordering::Fork;
use hollowmere_protocol::{Certified, Conflict, Founding, Header};
use hollowmere_state::{Describer, Divergence, Executed, Rulebook, World};
use serde_json::{Value, json};
use std::sync::Arc;

pub enum Incident {
    /// A witness signed two hashes for one tick.
    Equivocation(Conflict),
    /// `next` does not follow `base`, or is another certificate of the same tick.
    Fork { base: Certified, next: Certified },
    /// Ordering has met a final cut of another branch.
    ForkOfCuts(Box<Fork>),
    /// This node computed `ours`, and is now repaired with a certified `world` and its `header`.
    Divergence { ours: Arc<Executed>, world: World, header: Header },
    /// One tick gave this node different results, more often than a flipped bit explains.
    Unstable(Unstable),
    /// The world has halted on a tick whose previews are split, and this node's result is stable.
    SplitVote(SplitVote),
}

impl Incident {
    pub(super) fn record(self, effects: &mut Effects) {
        let what = match self {
            Self::Equivocation(_) => "a witness signed two hashes for one tick",
            Self::Fork { .. } | Self::ForkOfCuts(_) => {
                "the world forked: over a third of the witnesses cheated or forgot"
            }
            Self::Divergence { .. } => "this witness had computed a wrong state, and is repaired",
            Self::Unstable(ref unstable) => &unstable.reason(),
            Self::SplitVote(_) => "the vote is split, and this build will sign no other result",
        };
        tracing::error!(file = self.file_name(), "{what}");
        effects.push_back(Effect::Record(self));
    }

    pub fn file_name(&self) -> String {
        match self {
            Self::Equivocation(it) => format!("evidence-{}-{}.json", it.witness, it.first.tick),
            Self::Fork { next, .. } => format!("fork-{}.json", next.tick()),
            Self::ForkOfCuts(fork) => format!("fork-of-cuts-{}.json", fork.tick),
            Self::Divergence { ours, .. } => format!("divergence-{}.json", ours.header.tick),
            Self::Unstable(unstable) => unstable.file_name(),
            Self::SplitVote(_) => SplitVote::FILE_NAME.into(),
        }
    }

    /// Slow for a divergence, which compares two worlds.
    pub fn to_json(&self, rulebook: Rulebook, founding: &Founding) -> Value {
        match self {
            Self::Equivocation(conflict) => json!(conflict),
            Self::Unstable(unstable) => json!(unstable),
            Self::SplitVote(split) => json!(split),
            Self::Fork { base, next } => json!([**base, **next]),
            Self::ForkOfCuts(fork) => json!({
                "cuts": fork.cuts.each_ref().map(|it| format!("{it:x}")),
                "finalizations": fork.finalizations.each_ref().map(|it| format!("{it:x}")),
            }),
            Self::Divergence { ours, world, header } => {
                let tick = ours.header.tick;
                let describer = Describer::new(Some(rulebook), founding, world);
                // The fields of a later tick's world cannot be compared.
                let divergence = (header.tick == tick).then(|| {
                    Divergence::between(describer, (&ours.world, &ours.header), (world, header))
                });
                let differing = divergence.iter().flat_map(|divergence| &divergence.entities);
                let entities: String = differing.map(|it| format!(" --entity {}", it.id)).collect();
                let replay =
                    "hollowmere replay --founding FOUNDING --from ARCHIVE --from LOG_FOLDER";
                json!({
                    "tick": tick,
                    "our_header": ours.header,
                    "divergence": divergence,
                    "reproduce": format!("{replay} --to {tick}{entities}"),
                })
            }
        }
    }
}
