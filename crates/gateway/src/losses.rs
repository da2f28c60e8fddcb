//! Whether a player's line loses packets, by the kernel's count of what it had to send again.

use std::os::fd::AsFd;

/// The kernel is asked once in so many times.
const LOOK_EVERY: u8 = 4;
/// A loss counts for so many looks. For a usual player that is about three minutes, in which a line that loses 1% of
/// its packets loses eight.
const LOSSY_LOOKS: u8 = 25;

#[derive(Default)]
pub(crate) struct Losses {
    resent_count: u32,
    asked_count: u8,
    lossy_looks_left: u8,
}

impl Losses {
    /// `count_resent` gives `None` if the kernel does not say.
    pub fn is_lossy(&mut self, count_resent: impl FnOnce() -> Option<u32>) -> bool {
        if self.asked_count == 0 {
            let count = count_resent().unwrap_or(self.resent_count);
            let has_lost = std::mem::replace(&mut self.resent_count, count) != count;
            self.lossy_looks_left =
                if has_lost { LOSSY_LOOKS } else { self.lossy_looks_left.saturating_sub(1) };
        }
        self.asked_count = (self.asked_count + 1) % LOOK_EVERY;
        self.lossy_looks_left > 0
    }
}

#[cfg(target_os = "linux")]
pub(crate) fn count_resent(socket: &impl AsFd) -> Option<u32> {
    use nix::{
        getsockopt_impl, libc,
        sys::socket::{getsockopt, sockopt::GetStruct},
    };
    /// The start of `tcp_info`, which every kernel has.
    type Words = [u32; std::mem::offset_of!(libc::tcp_info, tcpi_total_retrans) / 4 + 1];
    #[derive(Clone, Copy)]
    struct TcpInfo;
    getsockopt_impl!(TcpInfo, libc::IPPROTO_TCP, libc::TCP_INFO, Words, GetStruct<Words>);

    getsockopt(socket, TcpInfo).ok().map(|[.., resent_count]| resent_count)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn count_resent(_: &impl AsFd) -> Option<u32> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_lossy_only_for_a_while_after_each_loss() {
        let (mut losses, mut looks) = (Losses::default(), 0);
        let mut lossy_count = |resent_count| {
            let mut look = || {
                looks += 1;
                resent_count
            };
            (0..200).filter(|_| losses.is_lossy(&mut look)).count()
        };
        let counts = [Some(0), Some(1), Some(1), None, Some(3)].map(&mut lossy_count);
        assert_eq!((counts, looks), ([0, 100, 0, 0, 100], 250));
    }
}
