//! Founding a world among strangers: cards in, a draft, everyone's endorsement, the record out.
//!
//! Whoever assembles and seals needs no secret and no trust. An endorsement signs the world id,
//! which covers every byte of the record.

use anyhow::{bail, ensure};
use hollowmere_governance::chunks::ModuleName;
use hollowmere_protocol::{
    Card, Founding, FoundingRecord, Hash,
    keys::{Namespace, Signature, WitnessKey},
};
use hollowmere_sandbox::Library;
use serde::{Deserialize, Serialize};

use crate::{Program, candidate::Candidate};

const YEAR_9999_MS: u64 = 253_370_764_800_000;

/// A record that is not endorsed yet. Its file differs, so that no witness starts on one by mistake.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Draft {
    pub draft: FoundingRecord,
    /// The module that the record names, if any.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    pub module: Vec<u8>,
}

impl Draft {
    /// Refuses duplicate and rogue keys, an unsafe quorum, and names that cannot be told apart.
    /// Also gives the rules that make the first state.
    pub fn check(self, program: Program) -> anyhow::Result<(Founding, &'static Library)> {
        let founding = self.draft.check()?;
        program.check(&founding)?;
        ensure!(
            founding.founding_module().is_some() || !program.has_unguarded_rules_of(&founding),
            "no new world is founded on the native rules of {:?}, since they can certify a tick that \
             never replays; make their module with `hollowmere build`, and assemble with --module",
            founding.game
        );
        let library = program.library(&founding);
        ensure!(
            ModuleName::of(&self.module).map(|name| name.hash) == founding.founding_module(),
            "the draft does not hold the module that its record names"
        );
        if founding.founding_module().is_some() {
            library.found_on(&self.module)?;
            Candidate::new(self.module)?.version_in(&founding, Some(founding.rules_version))?;
        }
        ensure!(founding.founded_at_ms < YEAR_9999_MS, "the world would never start");
        for (place, Card { name, .. }) in founding.witnesses.iter().enumerate() {
            check_name(name)?;
            let earlier = &founding.witnesses[..place];
            ensure!(earlier.iter().all(|card| card.name != *name), "two cards are named {name:?}");
        }
        Ok((founding, library))
    }
}

/// Names stand in address lists, file names, terminals and metrics.
pub fn check_name(name: &str) -> anyhow::Result<()> {
    ensure!(
        hollowmere_protocol::Card::is_plain_name(name),
        "the name {name:?} must be 1 to 32 lower-case letters, digits or hyphens"
    );
    Ok(())
}

/// "I checked this record, and computed the same first state."
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endorsement {
    pub witness: String,
    pub world: Hash,
    pub signature: Signature,
}

fn namespace(founding: &Founding) -> Namespace {
    Namespace::new("hollowmere/endorsement", &founding.id())
}

impl Endorsement {
    pub fn sign(founding: &Founding, name: &str, key: &WitnessKey) -> Self {
        let signature = key.ed25519().sign(&namespace(founding), &[]);
        Self { witness: name.to_owned(), world: founding.id(), signature }
    }
}

/// Every witness must endorse, not only a quorum: a card is public, so anyone could have put it in.
pub fn check_endorsements(founding: &Founding, endorsements: &[Endorsement]) -> anyhow::Result<()> {
    for Endorsement { witness, world, signature } in endorsements {
        let Some(card) = founding.witnesses.iter().find(|card| card.name == *witness) else {
            bail!("an endorsement is from {witness:?}, whom the record does not name");
        };
        ensure!(*world == founding.id(), "{witness} endorsed another draft, {world:.16}");
        let valid = card.ed25519.verify(&namespace(founding), &[], signature);
        ensure!(valid, "the endorsement of {witness} is not signed by the key on its card");
    }
    let names = founding.witnesses.iter().map(|card| card.name.as_str());
    let missing: Vec<_> =
        names.filter(|name| endorsements.iter().all(|one| one.witness != *name)).collect();
    ensure!(missing.is_empty(), "endorsements are missing from: {}", missing.join(", "));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::TestCommittee;

    fn refusal_of(spoil: impl FnOnce(&mut FoundingRecord)) -> String {
        let mut draft = FoundingRecord::clone(&TestCommittee::of(4).founding);
        spoil(&mut draft);
        Draft { draft, module: Vec::new() }
            .check(Program::HOLLOWMERE)
            .err()
            .expect("it is refused")
            .to_string()
    }

    #[test]
    fn an_unsafe_draft_is_refused_by_name() {
        let copied = refusal_of(|draft| draft.witnesses[3].bls = draft.witnesses[0].bls);
        assert!(copied.contains("\"witness-3\" has a duplicate key"), "{copied}");
        let unowned = WitnessKey::from_seed(&[7; 32]).card("").bls;
        let rogue = refusal_of(|draft| draft.witnesses[2].bls = unowned);
        assert!(rogue.contains("\"witness-2\" has a rogue key"), "{rogue}");
        assert!(refusal_of(|draft| draft.quorum = 2).contains("a quorum of 2 is unsafe"));
        let other = refusal_of(|draft| draft.game = "chess".into());
        assert!(
            other.contains("game is \"chess\", and this program runs \"hollowmere\""),
            "{other}"
        );
        assert!(refusal_of(|draft| draft.game_params = "x".into()).contains("takes no parameters"));
        let twins = refusal_of(|draft| draft.witnesses[1].name = "witness-0".into());
        assert!(twins.contains("two cards are named \"witness-0\""), "{twins}");
        assert!(refusal_of(|draft| draft.witnesses[1].name = "../a".into()).contains("\"../a\""));
    }

    #[test]
    fn a_record_needs_every_witness_to_endorse_this_very_draft() {
        let TestCommittee { founding, keys } = TestCommittee::of(4);
        let sign =
            |founding, id: usize, key| Endorsement::sign(founding, &format!("witness-{id}"), key);
        let three: Vec<_> = (0..3).map(|id| sign(&founding, id, &keys[id])).collect();
        let with = |last: &[Endorsement]| {
            check_endorsements(&founding, &[&three, last].concat())
                .map_err(|error| error.to_string())
        };
        assert_eq!(with(&[sign(&founding, 3, &keys[3])]), Ok(()));
        assert_eq!(with(&three[..1]).unwrap_err(), "endorsements are missing from: witness-3");
        assert!(
            with(&[sign(&founding, 3, &keys[0])]).unwrap_err().contains("witness-3 is not signed")
        );

        let other = FoundingRecord { tick_ms: 601, ..FoundingRecord::clone(&founding) };
        let other = other.check().unwrap();
        let stale = sign(&other, 3, &keys[3]);
        let relabelled = Endorsement { world: founding.id(), ..stale.clone() };
        assert!(with(&[stale]).unwrap_err().contains("witness-3 endorsed another draft"));
        assert!(with(&[relabelled]).unwrap_err().contains("witness-3 is not signed"));
    }
}
