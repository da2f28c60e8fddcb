//! Version 5: handles, friends, mute lists and letters, as this game includes `hollowmere-social`.
//!
//! A client of version 0.1.0 stops at any sight, record or outcome that it cannot read. So a handle travels inside the
//! name's text, and these verbs have only outcomes that version 1 had: `Said`, or the failure that [`REFUSALS`] gives.

use crate::{
    Citizen, Failure, Outcome, Params, Verb, Walk,
    founding::first_vaults,
    moment,
    page::make_first_pages,
    sight::{name_of, walk_of},
    terrain,
    turn::{Acted, Turn},
};
use hollowmere_game::{Call, Context, Ledger, Reads};
use hollowmere_social::{Claim, Directory, Letter, Member, Refusal};

/// The first version of the rules that has these verbs.
pub const VERSION_SOCIAL: u32 = 5;

/// Between a name and its handle. No join can put a tab into a name.
const HANDLE_MARK: &str = "\t@";

/// Nobody has these offices, so whoever seems to is a cheat.
const RESERVED: [&str; 4] = ["admin", "hollowmere", "moderator", "official"];

const REFUSALS: [(Refusal, Failure); 7] = [
    (Refusal::BadText, Failure::BadText),
    (Refusal::NotOwner, Failure::Unskilled),
    (Refusal::Taken, Failure::PlotTaken),
    (Refusal::HasHandle, Failure::HasOtherPlot),
    (Refusal::NoHandle, Failure::NotEnough),
    (Refusal::NoMember, Failure::NoSuchTarget),
    (Refusal::Full, Failure::Exhausted),
];

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        REFUSALS.iter().find(|row| row.0 == refusal).map_or(Failure::Malformed, |row| row.1)
    }
}

impl Verb {
    /// What this outcome means, if the verb is one of version 5 and was refused.
    pub fn refusal(&self, outcome: &Outcome) -> Option<Refusal> {
        let row = REFUSALS.iter().find(|row| Outcome::Failed(row.1) == *outcome);
        row.map(|row| row.0).filter(|_| self.is_social() || matches!(self, Verb::Visit { .. }))
    }

    /// Whether `society` has all that it does.
    pub(crate) fn is_social(&self) -> bool {
        matches!(
            self,
            Verb::ClaimHandle { .. }
                | Verb::Befriend { .. }
                | Verb::Mute { .. }
                | Verb::Subscribe { .. }
                | Verb::Letter { .. }
        )
    }
}

/// The name and the handle in the text of a [`Citizen::name`], or of a name in sight.
pub fn split_name(text: &str) -> (&str, Option<&str>) {
    text.split_once(HANDLE_MARK).map_or((text, None), |(name, handle)| (name, Some(handle)))
}

impl Citizen {
    pub fn handle(&self) -> Option<&str> {
        split_name(&self.name).1
    }
}

impl Params {
    /// `None` in a world whose first state leaves too few ids.
    pub fn directory(&self) -> Option<Directory> {
        Directory::below_slots(self, self.spare_list())
    }

    /// A citizen's vaults and journals come first, and their number follows from its id.
    pub fn member(&self, citizen: u32) -> Member {
        Member { citizen, first_page: first_vaults(self, citizen).max(1).saturating_mul(2) }
    }
}

fn has_handle(ledger: &dyn Ledger, id: u32) -> bool {
    name_of(id, ledger).is_some_and(|name| name.contains('\t'))
}

/// Kept out of the code that runs for every other action.
#[inline(never)]
pub(crate) fn act(context: &Context, call: &Call, ledger: &mut dyn Ledger, verb: Verb) -> Acted {
    let (params, id) = (&Params(*context.world), call.citizen);
    let own = params.member(id);
    match verb {
        Verb::ClaimHandle { handle } => claim(params, own, ledger, &handle)?,
        _ if !has_handle(ledger, id) => Err(Refusal::NoHandle)?,
        Verb::Befriend { citizen, is_on: true } | Verb::Subscribe { citizen, is_on: true }
            if citizen == id || !has_handle(ledger, citizen) =>
        {
            Err(Refusal::NoMember)?
        }
        Verb::Befriend { citizen, is_on } => own.befriend(ledger, citizen, is_on)?,
        Verb::Subscribe { citizen, is_on } => own.subscribe(ledger, citizen, is_on)?,
        Verb::Mute { citizens, is_on } => own.mute(ledger, &citizens, is_on)?,
        Verb::Letter { to, sealed } => {
            let letter = Letter { from: id, tick: moment(context.tick), sealed };
            params.member(to).post(ledger, letter)?
        }
        _ => Err(Failure::Malformed)?,
    }
    Ok(Outcome::Said)
}

fn claim(
    params: &Params,
    own: Member,
    ledger: &mut dyn Ledger,
    handle: &str,
) -> Result<(), Failure> {
    let directory = params.directory().ok_or(Refusal::Full)?;
    let claim = Claim::check(ledger, directory, own, handle, &RESERVED)?;
    let name = name_of(own.citizen, ledger).ok_or(Failure::NoSuchTarget)?;
    Citizen::update(own.citizen, ledger, |citizen, ledger| {
        citizen.name = [&name, HANDLE_MARK, handle].concat();
        make_first_pages(own.citizen, citizen, ledger);
        claim.make(ledger);
        Ok(())
    })
}

#[inline(never)]
pub(crate) fn reads(params: &Params, id: u32, verb: &Verb) -> Reads {
    let own = params.member(id);
    let (entity, page) = match *verb {
        Verb::ClaimHandle { ref handle } => {
            (params.directory().map(|it| it.id_of(handle)), (id, own.lists_page()))
        }
        Verb::Befriend { citizen, .. } => (Some(citizen), (id, own.mailbox_page(citizen))),
        Verb::Subscribe { citizen, .. } => (Some(citizen), (id, own.lists_page())),
        Verb::Letter { to, .. } => (Some(to), (to, params.member(to).mailbox_page(id))),
        _ => (None, (id, own.lists_page())),
    };
    Reads { entity, page: Some(page), ..Reads::default() }
}

impl Turn<'_> {
    /// Stands beside the end of the other's walk, or on it if no tile beside it is open.
    #[inline(never)]
    pub(crate) fn visit(&mut self, other: u32) -> Acted {
        let is_member = other != self.call.citizen && has_handle(self.ledger, other);
        let to = walk_of(other, self.ledger).filter(|_| is_member).ok_or(Refusal::NoMember)?.to;
        let mut beside =
            [(1, 0), (-1, 0), (0, 1), (0, -1)].map(|(dx, dy)| to.offset(dx, dy)).into_iter();
        let at = beside.find(|&tile| tile != to && terrain(self.params, tile).is_open());
        self.citizen.walk = Walk::standing(at.unwrap_or(to), self.tick);
        Ok(Outcome::Moved(self.citizen.walk))
    }
}
