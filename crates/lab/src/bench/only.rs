//! Ticks of one kind of action, for the verbs' prices and for the worst inputs.

use hollowmere_protocol::{Action, Inputs, WorldParams, account::AccountVerb, keys::SecretKey};
use hollowmere_rules::{Good, Params, SPEECH_BYTES_MAX, Side, Verb, play::Kind};
use hollowmere_testing::Random;

#[derive(Clone, Copy, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Only {
    Move,
    Gather,
    Attack,
    Craft,
    Trade,
    Stash,
    Build,
    /// The longest speech.
    Say,
    /// To any area.
    Travel,
    /// Adds keys, until each citizen has all that it may.
    Keys,
    /// The longest verb that is none.
    Junk,
    /// Attacks on the next citizen who acts, so that all turns hang together.
    Chain,
    /// Trades of one good, so that one settlement has them all.
    Book,
    /// Attacks on one citizen, so that all turns read one entity.
    Star,
}

impl Only {
    /// What the bots are asked for. They walk if they find nothing to do it with.
    pub fn kind(self) -> Option<Kind> {
        match self {
            Self::Move => Some(Kind::Move),
            Self::Gather => Some(Kind::Gather),
            Self::Attack => Some(Kind::Attack),
            Self::Craft => Some(Kind::Craft),
            Self::Trade => Some(Kind::Trade),
            Self::Stash => Some(Kind::Stash),
            Self::Build => Some(Kind::Build),
            Self::Say
            | Self::Travel
            | Self::Keys
            | Self::Junk
            | Self::Chain
            | Self::Book
            | Self::Star => None,
        }
    }

    /// Puts in the verbs that no sensible bot would choose.
    pub fn rewrite(self, inputs: &Inputs, world: &WorldParams) -> Inputs {
        let params = Params(*world);
        let mut actions = inputs.to_vec();
        for (at, Action { body, .. }) in actions.iter_mut().enumerate() {
            let mut random = Random(body.sequence << 32 | u64::from(body.citizen));
            let verb = match self {
                Self::Say => {
                    let letter = |_| char::from(b'a' + random.below(26) as u8);
                    Verb::Say { text: (0..SPEECH_BYTES_MAX).map(letter).collect() }.encode()
                }
                Self::Travel => {
                    Verb::Travel { area: params.area(random.below(params.area_count())) }.encode()
                }
                Self::Keys => {
                    let key = SecretKey::of_founding_citizen(body.sequence, body.citizen).public();
                    AccountVerb::AddKey { key, owner: false }.encode()
                }
                Self::Junk => vec![0x1f; Action::VERB_BYTES_MAX],
                Self::Chain => {
                    Verb::Attack { creature: inputs[(at + 1) % inputs.len()].citizen }.encode()
                }
                Self::Star => Verb::Attack { creature: inputs[0].citizen }.encode(),
                Self::Book => {
                    let side = if random.below(2) == 0 { Side::Buy } else { Side::Sell };
                    Verb::Trade { side, good: Good::Wood, price: 2, amount: 1 }.encode()
                }
                _ => continue,
            };
            body.verb = verb.into();
        }
        Inputs::new(actions)
    }
}
