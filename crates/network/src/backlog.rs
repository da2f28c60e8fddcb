//! What a link tells its sender, so that the sender queues no more than the link carries.

use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backlog {
    /// Of the messages that wait to be sent. Downloads do not count, since they give way.
    pub bytes: usize,
    /// The pace at which they leave.
    pub bytes_per_s: usize,
    /// Whether the path's queue has lately overflowed. More is then on its way than `bytes` shows.
    pub is_choked: bool,
}

impl Backlog {
    /// Until the last byte has left.
    pub fn time(self) -> Duration {
        Duration::from_secs_f64(self.bytes as f64 / self.bytes_per_s.max(1) as f64)
    }

    /// How many more bytes can leave in so much time.
    pub fn room_within(self, time: Duration) -> usize {
        ((self.bytes_per_s as f64 * time.as_secs_f64()) as usize).saturating_sub(self.bytes)
    }
}
