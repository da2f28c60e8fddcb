//! Plots: a claim costs earned coins, and is kept up with earned materials.
//!
//! Nothing happens to a plot whose time has run out until somebody else claims it. Its house is then
//! packed up for its owner, so that abandoning land loses the place and nothing else.

use crate::{
    Citizen, Failure, Good, Outcome, PageKind, Plot, Record,
    founding::house_pages,
    moment,
    page::in_turn,
    turn::{Acted, Turn, require},
};

pub const CLAIM_COINS: u64 = 10;

pub const DAY_TICKS: u32 = 144_000;

/// How far ahead a plot can be paid for. A claim pays for a day, and so does each point built.
pub const TENURE_TICKS_MAX: u32 = 90 * DAY_TICKS;

impl Plot {
    /// Whether anyone may claim it.
    pub fn is_free(&self, tick: u64) -> bool {
        self.owner.is_none() || moment(tick) > self.held_until
    }
}

impl Turn<'_> {
    /// Claiming takes being there. After that, the owner can send materials home from anywhere.
    pub(crate) fn build(&mut self, id: u32, material: Good) -> Acted {
        let Some(Record::Plot(mut plot)) = self.record(id) else {
            return Err(Failure::NoSuchTarget);
        };
        let growth = material.house_size().ok_or(Failure::WrongGood)?;
        let claimed = plot.owner != Some(self.call.citizen);
        if claimed {
            require(plot.is_free(self.tick), Failure::PlotTaken)?;
            require(self.citizen.plot.is_none(), Failure::HasOtherPlot)?;
            self.require_in_reach(plot.tile)?;
        }
        require(self.citizen.bag[material] > 0, Failure::NotEnough)?;
        self.citizen.part_with(&[(Good::Coin, if claimed { CLAIM_COINS } else { 0 })])?;

        if claimed {
            self.take_over(id, &mut plot);
        }
        let earned = if self.citizen.spare(material) > 0 { growth } else { 0 };
        self.citizen.use_up(material, 1);
        let days = earned.saturating_add(claimed.into());
        let paid = plot.held_until.max(self.now()).saturating_add(days.saturating_mul(DAY_TICKS));
        if days > 0 {
            plot.held_until = paid.min(self.now().saturating_add(TENURE_TICKS_MAX));
        }
        plot.size = plot.size.saturating_add(growth);
        Record::Plot(plot).write(id, self.ledger);
        let number = in_turn(house_pages(self.params, id), self.call.sequence);
        let chronicle = self.page(id, number, PageKind::House);
        self.write_page(id, number, chronicle);
        Ok(Outcome::Built { plot: id, material, claimed, size: plot.size })
    }

    fn take_over(&mut self, id: u32, plot: &mut Plot) {
        if let Some(former) = plot.owner.replace(self.call.citizen) {
            let _ = Citizen::update(former, self.ledger, |former, _| {
                (former.plot, former.dealings.packed_house) = (None, plot.size);
                Ok(())
            });
        }
        plot.size = core::mem::take(&mut self.citizen.dealings.packed_house);
        self.citizen.plot = Some(id);
    }
}
