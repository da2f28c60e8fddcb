//! The erasure code and its manifests, as `docs/reference/fragment-format.md` specifies them. No I/O is done here.
//!
//! A pack is cut into stripes, and each stripe is coded to one block for each fragment. A stripe's blocks
//! are the leaves of one Merkle tree, and the stripes' roots those of another, so each block proves
//! itself against the manifest, and whoever can restore a stripe can prove any block of it.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use hollowmere_protocol::{
    Certificate, Domain, Hash, Tick, decode_first, encode,
    merkle::{Proof, Tree},
    pledge::Code,
};
use reed_solomon_simd::ReedSolomonEncoder;
use std::{
    collections::{BTreeMap, VecDeque},
    ops::{Range, RangeInclusive},
};

const BLOCK: Domain = Domain::named("hollowmere/block");
const MANIFEST: Domain = Domain::named("hollowmere/manifest");
const BLOCK_BYTES_MAX: usize = 64 << 10;
/// The library promises the same parity in all its versions only for multiples of this.
const BLOCK_STEP_BYTES: usize = 64;
/// For 16 to 256 seats.
const CODES: RangeInclusive<Code> = Code(4)..=Code(64);
/// A full pack and then the largest tick.
const PACK_BYTES_MAX: u32 = 1 << 30;

/// The same at every seat.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Manifest {
    pub world: Hash,
    pub code: Code,
    /// The hash of the manifest of the chapter before, in the same code. Empty for chapter 0.
    pub previous: Hash,
    /// That of the chapter's last tick.
    pub state_hash: Hash,
    pub packs: Vec<CodedPack>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct CodedPack {
    pub first: Tick,
    pub last: Tick,
    pub length: u32,
    pub root: Hash,
}

impl Manifest {
    /// Refuses any manifest on whose figures the rest of this module could not safely compute.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let manifest: Self = hollowmere_protocol::decode(bytes).ok()?;
        let is_sound = |pack: &CodedPack| {
            pack.first <= pack.last
                && pack.last < Tick::MAX
                && (1..=PACK_BYTES_MAX).contains(&pack.length)
        };
        let holds = CODES.contains(&manifest.code)
            && !manifest.packs.is_empty()
            && manifest.packs.iter().all(is_sound)
            && manifest.packs.is_sorted_by(|a, b| a.last.next() == b.first);
        holds.then_some(manifest)
    }

    pub fn hash(&self) -> Hash {
        MANIFEST.hash_encoded(self)
    }

    pub fn first(&self) -> Tick {
        self.packs[0].first
    }

    pub fn last(&self) -> Tick {
        self.packs[self.packs.len() - 1].last
    }

    /// Whether these headers are exactly the chapter's. Their signatures are not checked.
    pub fn has_headers_of(&self, certificates: &[Certificate]) -> bool {
        certificates.first().is_some_and(|first| first.header.tick == self.first())
            && certificates.is_sorted_by(|a, b| a.header.state_hash() == b.header.previous)
            && certificates.last().is_some_and(|last| last.header.state_hash() == self.state_hash)
    }

    pub fn layouts(&self) -> impl Iterator<Item = Layout> + '_ {
        self.packs.iter().map(|&pack| Layout { code: self.code, pack })
    }

    pub fn layout_of(&self, tick: Tick) -> Option<Layout> {
        self.layouts().find(|it| (it.pack.first..=it.pack.last).contains(&tick))
    }
}

/// Where the bytes of one pack lie in its fragments. A fragment's file has one *entry* for each stripe:
/// the block, its [`BlockProof`], and zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub code: Code,
    pub pack: CodedPack,
}

#[derive(BorshSerialize, BorshDeserializeBounded)]
struct BlockProof {
    in_stripe: Proof,
    stripe_root: Hash,
    in_pack: Proof,
}

/// The proven entries of one run of stripes, by the number of their fragment.
pub type Entries = BTreeMap<u16, Bytes>;

/// The wanted blocks of one stripe, and the tree of all.
struct CodedStripe {
    blocks: BTreeMap<u16, Vec<u8>>,
    tree: Tree,
}

impl Layout {
    /// Codes the pack that is made of these parts, and gives the files of the `wanted` fragments. The first
    /// stripe is restored from parity alone, and `None` means that it came out differently. One is enough,
    /// since the code is linear, and a fault of this machine gives a root that no other seat counts.
    pub fn encode(
        code: Code,
        ticks: RangeInclusive<Tick>,
        parts: &[Bytes],
        wanted: &[u16],
    ) -> Option<(Self, Vec<Vec<u8>>)> {
        let length = u32::try_from(parts.iter().map(Bytes::len).sum::<usize>()).ok();
        let length = length.filter(|length| (1..=PACK_BYTES_MAX).contains(length))?;
        let mut unread = VecDeque::from_iter(parts.iter().map(|part| &part[..]));
        let (first, last) = ticks.into_inner();
        let mut layout = Self { code, pack: CodedPack { first, last, length, root: Hash::EMPTY } };
        let (mut stripes, mut data, mut encoder) = (Vec::new(), Vec::new(), layout.encoder());
        for at in layout.stripes() {
            data.clear();
            while let Some(part) = unread.front_mut().filter(|_| data.len() < layout.stripe_bytes())
            {
                let count = part.len().min(layout.stripe_bytes() - data.len());
                data.extend_from_slice(part.split_off(..count)?);
                unread.pop_front_if(|part| part.is_empty());
            }
            data.resize(layout.stripe_bytes(), 0);
            let parity =
                (0..code.fragment_count()).rev().take(if at == 0 { code.needed() } else { 0 });
            let kept = Vec::from_iter(parity.clone().chain(wanted.iter().copied()));
            let stripe = layout.code_stripe(&mut encoder, &data, &kept);
            let parity = parity.map(|number| (number, &stripe.blocks[&number][..]));
            if at == 0 && layout.restore_stripe(&parity.collect())? != data {
                return None;
            }
            stripes.push(stripe);
        }
        let roots = (0..).zip(stripes.iter().map(|stripe| stripe.tree.root()));
        let tree = Tree::build(layout.pack_depth(), roots.collect());
        layout.pack.root = tree.root();
        let file = |&number: &u16| {
            let mut file = Vec::with_capacity(stripes.len() * layout.entry_bytes());
            for (at, stripe) in (0..).zip(&stripes) {
                layout.push_entry(&mut file, stripe, number, tree.prove(&[at]));
            }
            layout.proves(number, layout.stripes(), &file).then_some(file)
        };
        Some((layout, wanted.iter().map(file).collect::<Option<_>>()?))
    }

    pub fn stripes(&self) -> Range<u32> {
        0..self.pack.length.div_ceil((self.code.needed() * BLOCK_BYTES_MAX) as u32)
    }

    pub fn stripe_bytes(&self) -> usize {
        self.code.needed() * self.block_bytes()
    }

    /// With room for the longest proof.
    pub fn entry_bytes(&self) -> usize {
        let proof_bytes = |depth: u8| {
            let siblings = 3 * usize::from(depth);
            2 * size_of::<u32>() + siblings.div_ceil(8) + siblings * size_of::<Hash>()
        };
        let proofs_bytes = proof_bytes(self.stripe_depth()) + proof_bytes(self.pack_depth());
        self.block_bytes() + size_of::<Hash>() + proofs_bytes
    }

    /// Where these stripes lie in a fragment's file.
    pub fn place_of(&self, stripes: &Range<u32>) -> Range<u64> {
        let entry_bytes = self.entry_bytes() as u64;
        u64::from(stripes.start) * entry_bytes..u64::from(stripes.end) * entry_bytes
    }

    /// Whether `entries` are exactly those of these stripes in this fragment.
    pub fn proves(&self, number: u16, stripes: Range<u32>, entries: &[u8]) -> bool {
        let is_proven = |(stripe, entry): (u32, &[u8])| {
            let (block, mut rest) = entry.split_at(self.block_bytes());
            let Ok(BlockProof { in_stripe, stripe_root, in_pack }) = decode_first(&mut rest) else {
                return false;
            };
            let leaf = (number.into(), BLOCK.hash(block));
            in_stripe.verify(self.stripe_depth(), &[leaf], &stripe_root).is_ok()
                && in_pack
                    .verify(self.pack_depth(), &[(stripe, stripe_root)], &self.pack.root)
                    .is_ok()
                && rest.iter().all(|&byte| byte == 0)
        };
        number < self.code.fragment_count()
            && entries.len() == stripes.len() * self.entry_bytes()
            && stripes.zip(entries.chunks(self.entry_bytes())).all(is_proven)
    }

    /// Each stripe's bytes, padding included. `None` if the fragments are too few.
    pub fn restore(&self, entries: &Entries) -> Option<Vec<Bytes>> {
        let starts = (0..entries.values().next()?.len()).step_by(self.entry_bytes());
        let stripes = starts.map(|start| {
            let place = start..start + self.block_bytes();
            let blocks =
                entries.iter().map(|(&number, all)| Some((number, all.get(place.clone())?)));
            let blocks = blocks.take(self.code.needed()).collect::<Option<_>>()?;
            self.restore_stripe(&blocks).map(Bytes::from)
        });
        stripes.collect()
    }

    /// The entries of the same stripes in fragment `number`.
    pub fn rebuild(&self, number: u16, entries: &Entries) -> Option<Vec<u8>> {
        let any = entries.values().next().filter(|_| number < self.code.fragment_count())?;
        let (mut rebuilt, mut encoder) = (Vec::with_capacity(any.len()), self.encoder());
        for (data, entry) in self.restore(entries)?.iter().zip(any.chunks(self.entry_bytes())) {
            let BlockProof { in_pack, .. } =
                decode_first(&mut &entry[self.block_bytes()..]).ok()?;
            self.push_entry(
                &mut rebuilt,
                &self.code_stripe(&mut encoder, data, &[number]),
                number,
                in_pack,
            );
        }
        Some(rebuilt)
    }

    /// Blocks shrink to fit, so that a quiet world's fragments are not mostly padding.
    fn block_bytes(&self) -> usize {
        let block_count = self.code.needed() * self.stripes().len();
        (self.pack.length as usize).div_ceil(block_count).next_multiple_of(BLOCK_STEP_BYTES)
    }

    fn parity_count(&self) -> usize {
        usize::from(self.code.fragment_count()) - self.code.needed()
    }

    fn stripe_depth(&self) -> u8 {
        depth_for(self.code.fragment_count().into())
    }

    fn pack_depth(&self) -> u8 {
        depth_for(self.stripes().end)
    }

    fn encoder(&self) -> ReedSolomonEncoder {
        ReedSolomonEncoder::new(self.code.needed(), self.parity_count(), self.block_bytes())
            .expect("the library takes every code and block size of ours")
    }

    fn code_stripe(
        &self,
        encoder: &mut ReedSolomonEncoder,
        data: &[u8],
        wanted: &[u16],
    ) -> CodedStripe {
        for block in data.chunks(self.block_bytes()) {
            encoder.add_original_shard(block).expect("a stripe is made of whole blocks");
        }
        let parity = encoder.encode().expect("the stripe has all its blocks");
        let (mut leaves, mut blocks) = (Vec::new(), BTreeMap::new());
        for (number, block) in
            (0..).zip(data.chunks(self.block_bytes()).chain(parity.recovery_iter()))
        {
            leaves.push((u32::from(number), BLOCK.hash(block)));
            if wanted.contains(&number) {
                blocks.insert(number, block.to_vec());
            }
        }
        CodedStripe { tree: Tree::build(self.stripe_depth(), leaves), blocks }
    }

    fn push_entry(&self, file: &mut Vec<u8>, stripe: &CodedStripe, number: u16, in_pack: Proof) {
        let (in_stripe, stripe_root) = (stripe.tree.prove(&[number.into()]), stripe.tree.root());
        let end = file.len() + self.entry_bytes();
        file.extend(&stripe.blocks[&number]);
        file.extend(encode(&BlockProof { in_stripe, stripe_root, in_pack }));
        file.resize(end, 0);
    }

    fn restore_stripe(&self, blocks: &BTreeMap<u16, &[u8]>) -> Option<Vec<u8>> {
        let needed = self.code.needed();
        let numbered = blocks.iter().map(|(&number, &block)| (usize::from(number), block));
        let data = numbered.clone().filter(|(number, _)| *number < needed);
        let parity = numbered.filter_map(|(number, it)| Some((number.checked_sub(needed)?, it)));
        let restored = reed_solomon_simd::decode(needed, self.parity_count(), data, parity).ok()?;
        let block = |number: usize| {
            blocks.get(&(number as u16)).copied().or(restored.get(&number).map(Vec::as_slice))
        };
        Some((0..needed).map(block).collect::<Option<Vec<_>>>()?.concat())
    }
}

/// That of the lowest tree that has room for so many leaves.
fn depth_for(leaf_count: u32) -> u8 {
    leaf_count.next_power_of_two().ilog2().div_ceil(2) as u8
}
