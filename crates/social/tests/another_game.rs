//! The least that a game needs to have handles and letters. `docs/reference/social.md` sends authors here.

use hollowmere_game::{Applied, Call, Context, Entity, EntityId, Game, Ledger, Reads};
use hollowmere_social::{Claim, Directory, Letter, Mailbox, Member, Refusal};
use hollowmere_testing::TestWorld;

/// Both cost 8 units.
const CLAIM: u8 = 0xf0;
const WRITE: u8 = 0xf1;
const DONE: u8 = 0;

/// A citizen's body is this byte, and then its handle. It has no pages of its own.
const CITIZEN: u8 = 0;

#[derive(Debug)]
struct Post;

fn member(citizen: EntityId) -> Member {
    Member { citizen, first_page: 0 }
}

fn act(context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Result<(), Refusal> {
    match *call.verb {
        [CLAIM, ref handle @ ..] => {
            let directory = Directory::below_slots(context.world, context.world.first_ids()[1].end);
            let (directory, own) = (directory.ok_or(Refusal::Full)?, member(call.citizen));
            let text = str::from_utf8(handle).or(Err(Refusal::BadText))?;
            Claim::check(ledger, directory, own, text, &["postmaster"])?.make(ledger);
            ledger.set_entity(call.citizen, &Entity::unseen(&[&[CITIZEN], handle].concat()));
            Ok(())
        }
        [WRITE, a, b, c, d, ref sealed @ ..] => {
            let has_handle = ledger.entity(call.citizen).is_some_and(|own| own.body.len() > 1);
            has_handle.then_some(()).ok_or(Refusal::NoHandle)?;
            let letter =
                Letter { from: call.citizen, tick: context.tick as u32, sealed: sealed.into() };
            member(u32::from_le_bytes([a, b, c, d])).post(ledger, letter)
        }
        _ => Err(Refusal::BadText),
    }
}

impl Game for Post {
    fn name(&self) -> &'static str {
        "post"
    }

    fn strict_since(&self) -> Option<u32> {
        Some(1)
    }

    fn first(&self, _: &Context, _: EntityId, _: &mut dyn Ledger) {}

    fn join(&self, _: &Context, id: EntityId, _: &str, ledger: &mut dyn Ledger) -> Vec<u8> {
        ledger.set_entity(id, &Entity::unseen(&[CITIZEN]));
        vec![DONE]
    }

    fn apply(&self, context: &Context, call: &Call, ledger: &mut dyn Ledger) -> Applied {
        let outcome =
            act(context, call, ledger).map_or_else(|refusal| 1 + refusal as u8, |()| DONE);
        Applied { outcome: vec![outcome], has_earned: outcome == DONE, settle: None }
    }

    fn reads(&self, _: &Context, call: &Call) -> Reads {
        let page = match *call.verb {
            [WRITE, a, b, c, d, ..] => {
                let to = member(u32::from_le_bytes([a, b, c, d]));
                (to.citizen, to.mailbox_page(call.citizen))
            }
            _ => (call.citizen, member(call.citizen).lists_page()),
        };
        Reads { page: Some(page), ..Reads::default() }
    }
}

#[test]
fn another_game_has_handles_and_letters() {
    let mut world = TestWorld::new(&Post);
    let [ada, bram] = ["ada", "bram"].map(|name| world.join(name).unwrap());
    let claim = |handle: &str| [&[CLAIM], handle.as_bytes()].concat();
    let write = [&[WRITE], &ada.to_le_bytes()[..], b"sealed"].concat();
    assert_eq!(world.act(ada, &claim("ada")), [DONE]);
    assert_eq!(world.act(bram, &claim("acla")), [1 + Refusal::Taken as u8]);
    assert_eq!(world.act(bram, &write), [1 + Refusal::NoHandle as u8]);
    assert_eq!([world.act(bram, &claim("bram")), world.act(bram, &write)], [[DONE]; 2]);

    let page = world.page(ada, member(ada).mailbox_page(bram)).unwrap();
    let letter = Letter { from: bram, tick: world.tick() as u32, sealed: b"sealed".into() };
    assert_eq!(Mailbox::decode(&page).unwrap().letters, [letter]);
    assert_eq!(world.faults(), []);
}
