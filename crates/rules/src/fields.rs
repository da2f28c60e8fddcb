//! Reads and writes the fields that every action touches, as borsh lays them out.
//!
//! Borsh's errors hold text, so its derived code passes every field through memory. In a module, that
//! was half of an action's time: `journal/game-kit.md`. A test holds these to the derived encodings.

use crate::{
    Career, Experience, Gear, Good, Tile, Verb, Walk, Worn,
    verb::{ATTACK_TAG, GATHER_TAG, MOVE_TAG},
};
use borsh::{BorshSerialize, io};

/// What is left to read.
pub(crate) struct Fields<'a>(pub &'a [u8]);

impl Fields<'_> {
    #[inline(always)]
    fn bytes<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*bytes)
    }

    #[inline(always)]
    fn u8(&mut self) -> Option<u8> {
        self.bytes().map(u8::from_le_bytes)
    }

    #[inline(always)]
    fn u16(&mut self) -> Option<u16> {
        self.bytes().map(u16::from_le_bytes)
    }

    #[inline(always)]
    pub fn u32(&mut self) -> Option<u32> {
        self.bytes().map(u32::from_le_bytes)
    }

    #[inline(always)]
    pub fn option<T>(&mut self, some: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        match self.u8()? {
            0 => Some(None),
            1 => some(self).map(Some),
            _ => None,
        }
    }

    /// `None` if anything follows it.
    #[inline(always)]
    pub fn walk(self) -> Option<Walk> {
        let mut fields = Fields(<&[u8; 10]>::try_from(self.0).ok()?);
        let to = Tile { x: fields.u16()?, y: fields.u16()? };
        let [from_dx, from_dy] = fields.bytes()?.map(u8::cast_signed);
        Some(Walk { to, from_dx, from_dy, started: fields.u32()? })
    }

    /// The three verbs that make four fifths of all actions. Every version has them.
    #[inline(always)]
    pub fn common_verb(self) -> Option<Verb> {
        let mut fields = Fields(<&[u8; 5]>::try_from(self.0).ok()?);
        match fields.u8()? {
            MOVE_TAG => Some(Verb::Move { to: Tile { x: fields.u16()?, y: fields.u16()? } }),
            GATHER_TAG => Some(Verb::Gather { resource: fields.u32()? }),
            ATTACK_TAG => Some(Verb::Attack { creature: fields.u32()? }),
            _ => None,
        }
    }

    #[inline(always)]
    pub fn career(&mut self) -> Option<Career> {
        // One check of the length then serves all of these.
        let mut head = Fields(self.0.split_off(..CAREER_HEAD_BYTES)?);
        let (rested_at, strokes) = (head.u32()?, head.u8()?);
        let (woodcraft, mining, herbalism) = (head.u32()?, head.u32()?, head.u32()?);
        let xp =
            Experience { woodcraft, mining, herbalism, crafting: head.u32()?, combat: head.u32()? };
        let gear = Gear { tool: self.worn()?, weapon: self.worn()?, armour: self.worn()? };
        Some(Career { rested_at, strokes, xp, gear, quest: self.u8()?, progress: self.u16()? })
    }

    #[inline(always)]
    fn worn(&mut self) -> Option<Option<Worn>> {
        self.option(|it| {
            Some(Worn { good: *Good::ALL.get(usize::from(it.u8()?))?, uses: it.u16()? })
        })
    }
}

const CAREER_HEAD_BYTES: usize = 25;

/// What is left of a buffer on the stack. Each has room for the longest values that the rules can
/// make, which the tests pin.
pub(crate) struct Room<'a>(pub &'a mut [u8]);

impl<'a> Room<'a> {
    /// Encodes `value` at the front, and takes those bytes off.
    #[inline(always)]
    pub fn put(&mut self, value: &impl BorshSerialize) -> &'a [u8] {
        self.fill(|room| room.add(value))
    }

    /// Takes off the bytes that `write` adds.
    #[inline(always)]
    pub fn fill(&mut self, write: impl FnOnce(&mut Room)) -> &'a [u8] {
        let mut rest = Room(self.0);
        write(&mut rest);
        let left = rest.0.len();
        self.0.split_off_mut(..self.0.len().saturating_sub(left)).unwrap_or_default()
    }

    #[inline(always)]
    pub fn add(&mut self, value: &impl BorshSerialize) {
        let _ = value.serialize(self);
    }

    #[inline(always)]
    pub fn copy(&mut self, bytes: &[u8]) -> &'a [u8] {
        let Some(place) = self.0.split_off_mut(..bytes.len()) else { return &[] };
        place.copy_from_slice(bytes);
        place
    }

    #[inline(always)]
    pub fn add_career(&mut self, career: &Career) {
        let Career { rested_at, strokes, xp, gear, quest, progress } = career;
        let mut head = Room(self.0.split_off_mut(..CAREER_HEAD_BYTES).unwrap_or_default());
        head.add(rested_at);
        head.add(strokes);
        for xp in [xp.woodcraft, xp.mining, xp.herbalism, xp.crafting, xp.combat] {
            head.add(&xp);
        }
        for worn in [gear.tool, gear.weapon, gear.armour] {
            match worn.map(|it| (it.good as u8, it.uses.to_le_bytes())) {
                Some((good, [low, high])) => self.copy(&[1, good, low, high]),
                None => self.copy(&[0]),
            };
        }
        self.add(quest);
        self.add(progress);
    }
}

/// A slice could be written to as it is, but that calls `memcpy` for every integer.
impl io::Write for Room<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(self.copy(bytes).len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.copy(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, decode_first, hash};

    #[test]
    fn the_common_verbs_are_read_as_borsh_does() {
        let bytes = (0..=255)
            .flat_map(|tag| (0..7).map(move |end| [tag, 1, 2, 3, 4, 5].split_at(end).0.to_vec()));
        let read = bytes.filter_map(|bytes| Some((Fields(&bytes).common_verb()?, decode(&bytes))));
        assert_eq!(
            read.inspect(|(ours, theirs)| assert_eq!(Some(ours), theirs.as_ref())).count(),
            3
        );
    }

    #[test]
    fn any_bytes_are_read_and_written_as_borsh_does() {
        let mut careers = 0;
        for seed in 0..20_000 {
            // From the gear on, most bytes are sound tags.
            let modulus = |at| if at < 25 || hash(seed, at, 1).is_multiple_of(8) { 256 } else { 2 };
            let bytes: [u8; 44] =
                core::array::from_fn(|at| (hash(seed, at as u32, 0) % modulus(at as u32)) as u8);
            let bytes = bytes.split_at((seed % 45) as usize).0;
            assert_eq!(Fields(bytes).walk(), decode(bytes));
            let (mut ours, mut theirs) = (Fields(bytes), bytes);
            let career = ours.career();
            assert_eq!(career, decode_first(&mut theirs));
            if let Some(career) = career {
                assert_eq!(
                    [Room(&mut [0; 44]).fill(|it| it.add_career(&career)), ours.0].concat(),
                    bytes
                );
                careers += 1;
            }
        }
        assert!(careers > 1000, "{careers}");
    }
}
