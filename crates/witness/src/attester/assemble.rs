//! Adds the shares first and checks once: 2 ms, against 45 ms one by one. Only a sum that fails
//! starts the search for the cheat.

use hollowmere_protocol::{
    Attestation, Certificate, Certified, Founding, Header, Signers, Tick, WitnessId,
    keys::BlsSignature,
};

type Share = (WitnessId, Attestation);

pub struct Assembly {
    pub(super) header: Header,
    pub(super) trusted: Vec<Share>,
    pub(super) suspect: Vec<Share>,
}

pub struct Assembled {
    pub tick: Tick,
    pub certified: Option<Certified>,
    /// The verdicts on the shares that were checked alone.
    pub(super) checked: Vec<(WitnessId, bool)>,
}

impl Assembled {
    pub fn false_signers(&self) -> impl Iterator<Item = WitnessId> {
        self.checked.iter().filter(|(_, is_valid)| !is_valid).map(|&(witness, _)| witness)
    }
}

impl Assembly {
    pub fn of(header: Header, shares: Vec<Share>) -> Self {
        Self { header, trusted: shares, suspect: Vec::new() }
    }

    pub fn run(self, founding: &Founding) -> Assembled {
        let mut checked = Vec::new();
        let mut is_valid = |&(witness, share): &Share| {
            let valid = share.is_from(witness, founding);
            checked.push((witness, valid));
            valid
        };
        let quorum = founding.committees.at(self.header.tick).quorum();
        let short = quorum.saturating_sub(self.trusted.len());
        let cleared: Vec<_> = self.suspect.into_iter().filter(&mut is_valid).take(short).collect();
        let certified = sum(founding, self.header, [&self.trusted[..], &cleared].concat())
            .unwrap_or_else(|Spoiled| {
                let valid = self.trusted.into_iter().filter(is_valid).chain(cleared);
                sum(founding, self.header, valid.collect()).unwrap_or(None)
            });
        Assembled { tick: self.header.tick, certified, checked }
    }
}

struct Spoiled;

fn sum(
    founding: &Founding,
    header: Header,
    shares: Vec<Share>,
) -> Result<Option<Certified>, Spoiled> {
    let committee = founding.committees.at(header.tick);
    if shares.len() < committee.quorum() {
        return Ok(None);
    }
    let signers = Signers::new(committee, shares.iter().map(|share| share.0));
    let signature =
        BlsSignature::sum(shares.iter().map(|share| &share.1.signature)).ok_or(Spoiled)?;
    Certificate { header, signers, signature }.verify(founding).map(Some).map_err(|_| Spoiled)
}
