//! The [`Record`]'s files in the log folder, and what the mark remembers of them.
//!
//! The mark holds only what binds the key: the last statement that it signed, and the generation that
//! it runs. A stop binds it to nothing, since no later process can sign for that stop's nonce. So a
//! witness that signs nothing on a wrong disk leaves the mark fitting the right one.

use crate::reopening::{Record, Statement};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::Error;
use hollowmere_host::{
    Runtime,
    files::{Folder, Partition},
};
use hollowmere_ordering::Mark;
use hollowmere_protocol::{Epoch, Tick, decode, encode};

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserializeBounded)]
struct Binding {
    /// The round of the last statement that the key signed.
    signed: u64,
    /// The rank of the generation to which the mark's votes belong.
    running: Option<(Epoch, u64, Tick)>,
}

impl Binding {
    fn of(record: &Record) -> Self {
        Self { signed: record.round, running: record.running().map(Statement::rank) }
    }

    fn marked(mark: &Mark) -> Self {
        decode(&mark.reopening()).unwrap_or_default()
    }
}

/// Each version of the record is a new file, numbered from 1.
pub fn folder(context: &impl Runtime) -> impl Folder {
    Partition { storage: context.child("reopening"), name: "reopening".into() }
}

/// Whether the key has run this generation, or a later one.
pub fn has_run(mark: &Mark, statement: &Statement) -> bool {
    Binding::marked(mark).running >= Some(statement.rank())
}

/// Also returns whether the key is bound by a later record than this one.
pub async fn read(folder: &impl Folder, mark: &Mark) -> Result<(Record, bool), Error> {
    let (number, mut record, is_damaged) = read_newest(folder).await?;
    let (marked, found) = (Binding::marked(mark), Binding::of(&record));
    // A mark of d66bea8a has the number of the newest file.
    let is_behind_number = decode(&mark.reopening()).is_ok_and(|newest: u64| newest > number);
    let is_old = is_damaged
        || is_behind_number
        || marked.signed > found.signed
        || marked.running > found.running;
    // Or the mark could not tell the next signature from the last.
    record.round = record.round.max(marked.signed);
    if !is_old {
        note(mark, &record);
    }
    Ok((record, is_old))
}

/// With its number, and whether it is only the default for one that is damaged. Earlier files are removed
/// before a write counts as done, so a bad file after a good one was torn, and nothing has relied on it.
async fn read_newest(folder: &impl Folder) -> Result<(u64, Record, bool), Error> {
    let mut is_damaged = false;
    for number in folder.list().await?.into_iter().rev() {
        let (file, length) = folder.open(number).await?;
        let bytes = if length == 0 { Bytes::new() } else { file.read(0, length as usize).await? };
        if let Some(record) = Record::from_bytes(&bytes) {
            return Ok((number, record, false));
        }
        // A full disk leaves an empty first file.
        is_damaged |= length > 0 || number > 1;
    }
    Ok((0, Record::default(), is_damaged))
}

pub async fn write(folder: &impl Folder, mark: &Mark, record: &Record) -> Result<(), Error> {
    let earlier = folder.list().await?;
    let number = earlier.last().map_or(1, |last| last + 1);
    let written = async { folder.open(number).await?.0.write_and_sync(0, record.to_bytes()).await };
    if let Err(error) = written.await {
        let _ = folder.remove(number).await;
        return Err(error);
    }
    note(mark, record);
    for number in earlier {
        folder.remove(number).await?;
    }
    Ok(())
}

/// The mark follows a record that is on the disk. Of an old one it takes only a new signature.
fn note(mark: &Mark, record: &Record) {
    let (marked, found) = (Binding::marked(mark), Binding::of(record));
    let running = if record.is_old { marked.running } else { found.running };
    let binding = Binding { signed: marked.signed.max(found.signed), running };
    // After a kill, the last generation's votes would show the new one's log to be old.
    // A mark of d66bea8a does not say whose votes it has.
    if let Some((epoch, ..)) =
        running.filter(|_| running > marked.running && marked != Binding::default())
    {
        mark.forget(epoch);
    }
    if binding != marked {
        mark.set_reopening(encode(&binding));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, Supervisor, deterministic};

    /// Runs a story with two log folders and one mark.
    fn play(story: impl AsyncFnOnce([Partition<deterministic::Context>; 2], Mark)) {
        deterministic::Runner::default().start(|context| {
            let folder =
                |name: &str| Partition { storage: context.child("disk"), name: name.into() };
            story([folder("right"), folder("wrong")], Mark::default())
        });
    }

    /// Starts on this folder, as the ceremony does, and writes the record after each change.
    async fn run(folder: &impl Folder, mark: &Mark, changes: &[fn(&mut Record)]) {
        let (record, is_old) = read(folder, mark).await.unwrap();
        let mut record = Record { is_old: record.is_old || is_old, ..record };
        for change in changes {
            change(&mut record);
            write(folder, mark, &record).await.unwrap();
        }
    }

    async fn is_old(folder: &impl Folder, mark: &Mark) -> bool {
        let (record, is_old) = read(folder, mark).await.unwrap();
        record.is_old || is_old
    }

    const STOP: fn(&mut Record) = |record| record.is_stopped = true;
    const CANCEL: fn(&mut Record) = |record| record.is_stopped = false;
    const SIGN: fn(&mut Record) = |record| record.round += 1;

    #[test]
    fn stops_on_a_wrong_disk_neither_condemn_the_right_one_nor_redeem_their_own() {
        play(async |[right, wrong], mark| {
            run(&wrong, &mark, &[STOP, CANCEL, STOP, CANCEL]).await;
            assert!(!is_old(&right, &mark).await);
            run(&right, &mark, &[STOP, SIGN]).await;
            assert!(is_old(&wrong, &mark).await);
            run(&wrong, &mark, &[STOP]).await;
            assert_eq!([is_old(&right, &mark).await, is_old(&wrong, &mark).await], [false, true]);
        });
    }

    #[test]
    fn a_signature_on_any_disk_makes_every_other_one_old() {
        play(async |[right, wrong], mark| {
            run(&right, &mark, &[STOP, SIGN, SIGN]).await;
            run(&wrong, &mark, &[STOP, SIGN]).await;
            assert!(is_old(&right, &mark).await);
        });
    }

    #[test]
    fn a_mark_of_d66bea8a_still_shows_a_record_to_be_old() {
        play(async |[right, wrong], mark| {
            run(&right, &Mark::default(), &[STOP, SIGN]).await;
            mark.set_reopening(encode(&2_u64));
            assert!(is_old(&wrong, &mark).await && !is_old(&right, &mark).await);
            assert!(is_old(&wrong, &mark).await, "the mark has been written in its new form");
        });
    }
}
