//! The *usual* update is that of a citizen who stays in its area, outside a thinned crowd. Its packed bytes are copied
//! straight from the tick's trees, by the tables of a [`Broadcast`], and cost the same for every tick in memory.

use super::Session;
use crate::{Changes, Proofs, Ticks, broadcast::Snapshot, frame::Frame};
use hollowmere_protocol::{Area, CrowdFilter, CrowdSize, Scene, Tick, area_of, packed};
use std::hint::black_box;

/// The surroundings of the last usual update, which are the same for many ticks.
#[derive(Clone, Copy)]
pub(super) struct Around {
    centre: Area,
    areas: [Area; 9],
    count: u8,
}

impl Around {
    fn of(centre: Area, areas_per_side: u32) -> Self {
        let (all, mut areas) = (centre.surroundings(areas_per_side), [centre; 9]);
        areas[..all.len()].copy_from_slice(&all);
        Self { centre, areas, count: all.len() as u8 }
    }

    fn areas(&self) -> &[Area] {
        &self.areas[..self.count.into()]
    }
}

impl Session {
    /// Stands in for [`Self::poll`] and [`Self::pack`], if the next update is the usual one.
    pub(crate) fn push_usual(&mut self, frame: &mut Frame, ticks: &Snapshot) -> bool {
        if self.citizen().is_none() {
            return self.push_shared(frame, ticks).is_some();
        }
        let due = self.due(&*ticks.recent).filter(|_| self.packing.base.is_some());
        due.and_then(|due| self.write_usual(frame, due, ticks)).is_some()
    }

    /// Reads what a usual update of this tick needs of the session, if that is next. Returns the areas that it would show.
    pub(crate) fn warm(&self, tick: Tick) -> &[Area] {
        let base = self.packing.base.as_ref().filter(|_| self.next == tick);
        let Some((base, around)) = base.zip(self.around.as_ref()) else { return &[] };
        let record = &base.record.record;
        black_box((base.header.epoch, record.first().copied(), record.last().copied()));
        black_box((self.meter, self.room_bytes, self.follow));
        around.areas()
    }

    /// The next tick, if it is in memory and nothing has to be said before it.
    pub(super) fn due<'a>(
        &self,
        recent: &'a dyn Ticks,
    ) -> Option<(&'a dyn Proofs, &'a dyn Changes)> {
        let (first, _) = self.in_memory(recent)?;
        let proofs =
            self.proofs(recent, first).filter(|_| first == self.next && !self.lacks_handover())?;
        Some((proofs, proofs.changes()?))
    }

    fn write_usual(
        &mut self,
        frame: &mut Frame,
        (proofs, changes): (&dyn Proofs, &dyn Changes),
        ticks: &Snapshot,
    ) -> Option<()> {
        let broadcast = ticks.broadcast(changes);
        let (certified, params) = (proofs.certified(), &self.founding.world);
        let citizen = self.citizen().filter(|&citizen| citizen < params.citizen_slots)?;
        let (centre, base) = (self.centre?, self.packing.base.as_mut()?);
        let row = broadcast.entities.has(citizen).then(|| proofs.row(citizen));
        let record = row.as_ref().map(|(_, record)| record);
        if !self.meter.is_calm(self.next)
            || !base.leads_to(&certified.header, record.unwrap_or(&base.record.record))
            || record.is_some_and(|record| area_of(record) != Some(centre))
        {
            return None;
        }

        self.around.take_if(|around| around.centre != centre);
        let around = *self.around.get_or_insert_with(|| Around::of(centre, params.areas_per_side));
        let areas = around.areas();
        let (mut leaves, mut deltas) = ([0; 9], [&[][..]; 9]);
        for (at, &area) in areas.iter().enumerate() {
            leaves[at] = area.leaf();
            if let Some(place) = broadcast.delta_place(area) {
                deltas[at] = changes.delta(place);
            }
        }
        let delta_bytes = deltas.iter().map(|delta| delta.len()).sum();
        let count_room = || Scene::room_bytes(areas.iter().map(|&area| proofs.scene(area)));
        self.room_bytes = self.room_bytes.checked_sub(delta_bytes).or_else(count_room)?;

        let has_receipts = record.is_some_and(|record| *record != base.record.record);
        let receipts = has_receipts.then(|| changes.receipts(citizen));
        let path = proofs.entity_path(citizen, broadcast.entities.lowest_level(citizen));
        let write_deltas = |out: &mut Vec<u8>| {
            let mut scenes = packed::SceneWriter::new(out);
            for (&area, delta) in areas.iter().zip(deltas) {
                let place = (self.next, area, CrowdFilter::default());
                let lean =
                    self.is_lean.then(|| self.lean_scenes.delta(delta, place, &*ticks.recent));
                match lean.flatten() {
                    Some(lean) => scenes.push(&lean),
                    None => scenes.push_delta(delta),
                }
            }
        };
        frame.push_packed(|out| {
            packed::write_certificate(out, certified);
            base.write_own(out, receipts, row.as_ref().map(|(pages, record)| (pages, &record[..])));
            broadcast.entities.write_proof(out, &[citizen], |level, _| path[usize::from(level)]);
            borsh::to_writer(&mut *out, &centre).expect("writing to memory cannot fail");
            let family = |level, parent| proofs.scene_family(level, parent);
            broadcast.scenes.write_proof(out, &leaves[..areas.len()], family);
            broadcast.share_deltas(out, (centre, self.is_lean), delta_bytes, write_deltas)
        });

        base.header = certified.header;
        if let Some(row) = row {
            (base.record.pages, base.record.record) = row;
        }
        self.lacks_proofs = true;
        self.has_told_a_fate |= has_receipts;
        self.meter.record_bytes(self.next, 0, CrowdSize::default(), delta_bytes);
        self.next += 1;
        Some(())
    }

    /// Usual updates keep no proofs, but any other is packed against them. If their tick has left memory, it goes unpacked.
    pub(super) fn restore_proofs(&mut self, recent: &dyn Ticks) {
        if std::mem::take(&mut self.lacks_proofs) {
            self.packing.base = self.packing.base.take().and_then(|mut base| {
                let proofs = self.proofs(recent, base.header.tick)?;
                let areas = self.centre?.surroundings(self.founding.world.areas_per_side);
                base.record = proofs.prove_entity(self.citizen()?);
                base.scenes_proof = proofs.prove_scenes(&areas);
                Some(base)
            });
        }
    }
}
