//! How [metered](crate::Discipline::Metered) rules share a tick's fuel.
//! `docs/reference/modules.md` is the specification.
//!
//! Each call knows its fuel before it begins, and no action's fuel depends on another turn. So turns
//! still run side by side, and a flood cannot take what an honest action was promised. All that runs
//! on one thread draws on fixed parts of the world's cap on work.

/// An action always has this for each unit of its price. It is twice what Hollowmere's heaviest uses.
pub const PER_UNIT: u64 = 48 << 10;
/// For one entity of the first state.
pub(crate) const FIRST: u64 = 1 << 32;
/// While the tick has fuel to spare, second tries and settlements get so many times [`PER_UNIT`].
const MARGIN: u32 = 32;
/// A settlement may have to go through all that earlier ticks have left, for the sake of one action.
const SETTLEMENT_BASE_UNITS: u32 = 128;

/// The units for all second tries, and again for all bases. The floor lets a small world have the largest of each.
fn share(tick_work: u32) -> u32 {
    (tick_work / 16).max(256)
}

pub(crate) fn of(units: u32) -> u64 {
    u64::from(units) * PER_UNIT
}

/// What one call may use.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    /// Of work, which decide its steps.
    pub units: u32,
    pub fuel: u64,
}

impl Allowance {
    pub fn of(units: u32) -> Self {
        Self { units, fuel: of(units) }
    }
}

/// The fuel for a tick's second tries, at actions that ran out of their own.
pub(crate) struct Reserve(u64);

impl Reserve {
    pub fn new(tick_work: u32) -> Self {
        Self(of(share(tick_work)))
    }

    /// `None` if that would be no more than the action has had.
    pub fn offer(&self, price: u32) -> Option<Allowance> {
        let fuel = self.0.min(of(MARGIN * price));
        (fuel > of(price)).then_some(Allowance { units: price, fuel })
    }

    /// A try that turns out short is still charged one action's fuel, which bounds their number.
    pub fn charge(&mut self, price: u32, used: u64) {
        self.0 -= used.max(of(price));
    }
}

/// What each of a tick's settlements may use. It does not depend on how the others fare.
pub(crate) struct Settlements {
    base_units: u32,
    fuel_per_unit: u64,
}

impl Settlements {
    /// For native rules, whose settlements have the prices of their actions and no more.
    pub const PLAIN: Self = Self { base_units: 0, fuel_per_unit: 0 };

    /// For `count` settlements, whose waiting actions have these prices together.
    pub fn new(tick_work: u32, count: u32, prices: u32) -> Self {
        let base_units = (share(tick_work) / count.max(1)).min(SETTLEMENT_BASE_UNITS);
        // Just after the cap was lowered, a tick may still hold more work than that.
        let pool = of(tick_work.max(prices)) / 4;
        Self { base_units, fuel_per_unit: (pool / u64::from(prices.max(1))).min(of(MARGIN)) }
    }

    pub fn allowance(&self, prices: u32) -> Allowance {
        let fuel = of(self.base_units) + u64::from(prices) * self.fuel_per_unit;
        Allowance { units: self.base_units + prices, fuel }
    }
}
