//! Ticks and epochs: places in a sequence, each of its own type.
//!
//! A place plus a count is a place, and the difference of two places is a count. Counts are plain
//! `u64`. So the compiler refuses a tick where a view, a number of ticks or a time is meant.

/// Defines such a type. Its bytes, its JSON and its text are those of the number.
#[macro_export]
macro_rules! ordinal {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserializeBounded)]
        pub struct $name(pub u64);

        impl $name {
            pub const MAX: Self = Self(u64::MAX);

            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }

            /// How many lie after `earlier`, up to this one. Zero if `earlier` is in fact later.
            pub const fn since(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }

            /// This one's index in a list that begins with `first`.
            pub fn index_from(self, first: Self) -> Option<usize> {
                self.0.checked_sub(first.0)?.try_into().ok()
            }

            pub const fn abs_diff(self, other: Self) -> u64 {
                self.0.abs_diff(other.0)
            }

            pub const fn saturating_add(self, count: u64) -> Self {
                Self(self.0.saturating_add(count))
            }

            pub const fn saturating_sub(self, count: u64) -> Self {
                Self(self.0.saturating_sub(count))
            }

            pub fn checked_add(self, count: u64) -> Option<Self> {
                self.0.checked_add(count).map(Self)
            }

            pub fn checked_sub(self, count: u64) -> Option<Self> {
                self.0.checked_sub(count).map(Self)
            }

            /// Whether something that recurs every `period`, from number 0 on, falls on this one.
            pub const fn is_multiple_of(self, period: u64) -> bool {
                self.0.is_multiple_of(period)
            }

            /// Iterates over `self..=last`.
            pub fn through(self, last: Self) -> impl DoubleEndedIterator<Item = Self> + Clone {
                (self.0..=last.0).map(Self)
            }

            /// Iterates over `self..end`.
            pub fn until(self, end: Self) -> impl DoubleEndedIterator<Item = Self> + Clone {
                (self.0..end.0).map(Self)
            }
        }

        impl std::ops::Add<u64> for $name {
            type Output = Self;

            fn add(self, count: u64) -> Self {
                Self(self.0 + count)
            }
        }

        impl std::ops::AddAssign<u64> for $name {
            fn add_assign(&mut self, count: u64) {
                self.0 += count;
            }
        }

        impl std::ops::Sub<u64> for $name {
            type Output = Self;

            fn sub(self, count: u64) -> Self {
                Self(self.0 - count)
            }
        }

        impl std::ops::Sub for $name {
            type Output = u64;

            fn sub(self, earlier: Self) -> u64 {
                self.0 - earlier.0
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

ordinal! {
    /// A tick's number. Tick 0 is the first state; tick n's boundary is n tick lengths after the founding.
    #[derive(serde::Serialize, serde::Deserialize)]
    #[serde(transparent)]
    Tick
}

ordinal! {
    /// A committee's number. The founding committee's is 0.
    #[derive(serde::Serialize, serde::Deserialize)]
    #[serde(transparent)]
    Epoch
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode;

    #[test]
    fn a_tick_is_written_like_its_number() {
        assert_eq!(encode(&Tick(258)), encode(&258u64));
        assert_eq!(serde_json::to_string(&Tick(258)).unwrap(), "258");
        assert_eq!(format!("{:04}", Tick(258)).parse(), Ok(Tick(258)));
    }

    #[test]
    fn counts_lie_between_ticks() {
        assert_eq!((Tick(7) - Tick(4), Tick(7).since(Tick(4)), Tick(4).since(Tick(7))), (3, 3, 0));
        assert!(Tick(4).through(Tick(5)).eq([Tick(4), Tick(5)]));
        assert!(Tick(4).until(Tick(5)).eq([Tick(4)]));
    }
}
