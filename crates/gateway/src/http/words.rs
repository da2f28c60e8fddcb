//! Answers that hold the game's words. The rules describe on no thread that serves players, in slices whose
//! fuel the reader has paid for, so a reader of many words delays another by one slice.

use super::json_bytes;
use crate::{Gateway, occupancy::Visitor};
use bytes::Bytes;
use hollowmere_protocol::api::Reason;
use hollowmere_state::{DESCRIPTION_UNITS_MAX, Describer, Wording};
use std::sync::Arc;
use tokio::task::spawn_blocking;

/// About 10 ms of the slowest code.
const SLICE_UNITS: usize = 2 * DESCRIPTION_UNITS_MAX as usize;
/// For all but the first tries of one answer, whose rest is then in hex.
const FURTHER_UNITS_MAX: u64 = 64 * DESCRIPTION_UNITS_MAX as u64;

/// What an answer says of each of its things.
pub(super) struct Words<F> {
    pub count: usize,
    pub first_units: u32,
    /// How often `describe` calls the rules, at most.
    pub calls_each: u64,
    pub describe: F,
}

impl<F> Words<F> {
    pub fn of_each<T>(count: usize, describe: F) -> Self
    where
        F: Fn(Describer, usize) -> T,
    {
        Self { count, first_units: Wording::BRIEF_UNITS, calls_each: 1, describe }
    }
}

impl Gateway {
    /// The JSON of an answer that has one description.
    pub(super) async fn answer_in_a_word<A: serde::Serialize + Send + 'static>(
        self: &Arc<Self>,
        visitor: &Visitor,
        answer: impl Fn(Describer) -> A + Send + 'static,
    ) -> Result<Bytes, Reason> {
        let words = Words::of_each(1, move |describer, _| answer(describer));
        let words = Words { first_units: Wording::ENTITY_UNITS, ..words };
        self.answer_in_words(visitor, words, |mut only| only.remove(0)).await
    }

    pub(super) async fn answer_in_words<T: Send + 'static, A: serde::Serialize>(
        self: &Arc<Self>,
        visitor: &Visitor,
        words: Words<impl Fn(Describer, usize) -> T + Send + 'static>,
        answer: impl FnOnce(Vec<T>) -> A + Send + 'static,
    ) -> Result<Bytes, Reason> {
        let Words { count, first_units, calls_each, mut describe } = words;
        let (mut wording, mut all, mut further_units) =
            (Wording::new(count, first_units), Vec::new(), 0);
        while let Some((places, units)) = wording.next_try(SLICE_UNITS / calls_each as usize) {
            let price = places.len() as u64 * u64::from(units) * calls_each;
            further_units += if wording.is_first_try() { 0 } else { price };
            if further_units > FURTHER_UNITS_MAX {
                break;
            }
            self.words.pay(visitor, price).await;
            let gateway = self.clone();
            let slice = aside(move || {
                // Taken only now, so that no request keeps an old world alive while it waits.
                let describer = gateway.describer()?;
                let tried = |&at| describer.within(units, |it| describe(it, at));
                let tried = Vec::from_iter(places.iter().map(tried));
                Ok::<_, Reason>((describe, places.into_iter().zip(tried)))
            });
            let tried;
            (describe, tried) = slice.await??;
            for (at, (described, ran_out)) in tried {
                wording.handle_ran_out(ran_out.then_some(at));
                match all.get_mut(at) {
                    Some(earlier) => *earlier = described,
                    None => all.push(described),
                }
            }
        }
        let is_short = count <= 1 && further_units == 0;
        let write = move || json_bytes(&answer(all));
        if is_short { Ok(write()) } else { aside(write).await }
    }

    fn describer(&self) -> Result<Describer<'_>, Reason> {
        Ok(Describer::new(self.config.game, self.founding(), &self.newest_held()?.world))
    }
}

/// On a thread that serves no stream.
pub(super) async fn aside<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, Reason> {
    spawn_blocking(work).await.map_err(|_| Reason::NotReady)
}
