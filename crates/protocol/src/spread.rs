//! How a caller lends its threads to this crate, which starts none.

/// Work may be split by [`Self::count`], but no result may depend on it.
pub trait Spread: Sync {
    fn count(&self) -> usize;

    /// The results are in the order of the items.
    fn map<T: Send, U: Send>(&self, items: Vec<T>, each: impl Fn(T) -> U + Send + Sync) -> Vec<U>;

    fn join<A: Send, B: Send>(
        &self,
        a: impl FnOnce() -> A + Send,
        b: impl FnOnce() -> B + Send,
    ) -> (A, B) {
        (a(), b())
    }
}

/// Everything runs on the caller's thread.
pub struct Serial;

impl Spread for Serial {
    fn count(&self) -> usize {
        1
    }

    fn map<T: Send, U: Send>(&self, items: Vec<T>, each: impl Fn(T) -> U + Send + Sync) -> Vec<U> {
        items.into_iter().map(each).collect()
    }
}
