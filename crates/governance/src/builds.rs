//! Whether a seat should stand by its pledge to the next [upgrade](crate::upgrades), by what its links show.
//!
//! A pledge outlives its build, and an older build cannot take it back. Nor can the gate learn to doubt it, since
//! older builds must compute the gate alike. So the other seats hold the gate shut: a witness withholds its own
//! pledge, or withdraws it, while it knows of a seat that has pledged and gone back. And it first pledges only
//! while it has links with a quorum, so that the last pledge is never given blind. None of this enters a tick.

use crate::{
    Records,
    upgrades::{Upgrades, pledged_in},
};
use hollowmere_protocol::{Founding, Tick, Upgrade, WitnessId, keys::PublicKey};
use std::collections::BTreeMap;

/// A link outlives a process that was killed by up to 5 s, and the witness notices its end a little later.
const LINK_LINGER_MS: u64 = 8_000;

/// What one witness has seen of all builds.
#[derive(Clone, Debug)]
pub struct Builds {
    own_key: PublicKey,
    own_build: Upgrade,
    peers: BTreeMap<PublicKey, Sighting>,
}

#[derive(Clone, Copy, Debug)]
struct Sighting {
    /// The newest upgrade that both builds have.
    shared: Upgrade,
    /// The witness's newest ticks when it first and last had the link.
    since: Tick,
    tick: Tick,
    is_linked: bool,
}

impl Sighting {
    /// The last tick in which the peer surely still ran this build.
    fn sure_tick(&self, founding: &Founding) -> Tick {
        self.since.max(self.tick.saturating_sub(LINK_LINGER_MS.div_ceil(founding.tick_ms.into())))
    }
}

/// Where a seat stands on the world's next upgrade.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Readiness {
    Pledged,
    /// Its pledge stands, but its build has lacked the upgrade since then.
    GoneBack,
    /// Its build has the upgrade, but it has no pledge to it.
    Withholding,
    /// It has not pledged, and is not known to have a build with the upgrade.
    Awaited,
}

impl Builds {
    pub fn new(own_key: PublicKey, own_build: Upgrade) -> Self {
        Self { own_key, own_build, peers: BTreeMap::new() }
    }

    /// Takes all links that the witness has now: each peer's key, and the newest upgrade that both ends have.
    pub fn handle_links(&mut self, links: &[(PublicKey, Upgrade)], tick: Tick) {
        let seen = Vec::from_iter(links.iter().map(|&(key, shared)| {
            let same = self.peers.get(&key).filter(|it| it.is_linked && it.shared == shared);
            (
                key,
                Sighting { shared, since: same.map_or(tick, |it| it.since), tick, is_linked: true },
            )
        }));
        self.peers.values_mut().for_each(|peer| peer.is_linked = false);
        self.peers.extend(seen);
    }

    fn sighting(&self, seat: WitnessId, tick: Tick, founding: &Founding) -> Option<Sighting> {
        let key = founding.committees.at(tick).cards()[usize::from(seat)].ed25519;
        let own = Sighting { shared: self.own_build, since: tick, tick, is_linked: true };
        if key == self.own_key { Some(own) } else { self.peers.get(&key).copied() }
    }

    /// Of each seat of `tick`, which follows these records.
    pub fn readiness(
        &self,
        records: &impl Records,
        tick: Tick,
        founding: &Founding,
    ) -> Vec<Readiness> {
        let next = Upgrades::of(records).newest.next();
        // A link shows nothing of an upgrade that this build lacks.
        let lacks = |seen: &Sighting| seen.shared < next.min(self.own_build);
        let of = |seat| match (
            pledged_in(records, seat, tick, founding),
            self.sighting(seat, tick, founding),
        ) {
            (Some(at), Some(seen))
                if lacks(&seen) && (seen.is_linked || at <= seen.sure_tick(founding)) =>
            {
                Readiness::GoneBack
            }
            (Some(_), _) => Readiness::Pledged,
            (None, Some(seen)) if seen.is_linked && seen.shared >= next => Readiness::Withholding,
            (None, _) => Readiness::Awaited,
        };
        founding.committees.at(tick).witness_ids().map(of).collect()
    }

    /// The upgrade that the witness's pledges should name in `tick`. Only the world's next one counts.
    pub fn to_pledge(&self, records: &impl Records, tick: Tick, founding: &Founding) -> Upgrade {
        let (upgrades, committee) = (Upgrades::of(records), founding.committees.at(tick));
        let all = self.readiness(records, tick, founding);
        let own = committee.witness_with(&self.own_key).map(|seat| all[usize::from(seat)]);
        let sightings = committee.witness_ids().flat_map(|it| self.sighting(it, tick, founding));
        let sees_quorum = sightings.filter(|it| it.is_linked).count() >= committee.quorum();
        let is_ready =
            !all.contains(&Readiness::GoneBack) && (sees_quorum || own == Some(Readiness::Pledged));
        upgrades.to_pledge(self.own_build).min(if is_ready {
            self.own_build
        } else {
            upgrades.newest
        })
    }
}
