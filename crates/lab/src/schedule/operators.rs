//! What the lab's operators may know of the faults.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Injected, Schedule};
use crate::workload::Harm;

/// What one operator goes by, beside its witness's status. Of disks it knows only its own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Knowledge {
    /// When its own disk was last wiped or restored.
    pub disk_replaced_ms: Option<u64>,
    /// Whether a file of its own may be lost for good.
    pub was_disk_damaged: bool,
    /// Whether a disk of its own was ever replaced or damaged, even unseen.
    pub may_have_lost_a_folder: bool,
    /// Whether some fault is in force whose end the operators await before they reopen.
    pub awaits_a_repair: bool,
    pub is_any_fault_in_force: bool,
    /// The seats that are down and never come back, unless a newcomer takes them.
    pub gone: BTreeSet<usize>,
    /// How many cheat now. The operators do not know who.
    pub cheat_count: usize,
    /// How many faulty keys a reopening must withstand: none if nobody cheats, and otherwise the
    /// cheats and all whose disks may have forgotten something unnoticed.
    pub faulty_count: usize,
}

/// Whether a witness under this fault cannot take part in a reopening.
pub(super) fn hinders_a_reopening(harm: &Harm) -> bool {
    harm.kills()
        || matches!(
            harm,
            Harm::Pause
                | Harm::Partition { .. }
                | Harm::DiskFull
                | Harm::Diverge { bad_build: true }
        )
}

impl Schedule {
    pub(super) fn knowledge(&self, machine: usize) -> Knowledge {
        let replacements = self.log.faults_of(machine).filter(|it| it.harm.replaces_a_disk());
        // The disk that comes back is a replacement too, since the witness may have signed on its stand-in.
        let misplaced =
            || self.log.faults_of(machine).filter(|it| matches!(it.harm, Harm::Misplace { .. }));
        let changes_ms = misplaced().map(|fault| fault.ended_ms.unwrap_or(u64::MAX));
        let disk_replaced_ms = replacements.map(|fault| fault.started_ms).chain(changes_ms).max();
        let was_disk_damaged =
            self.log.faults_of(machine).any(|it| matches!(it.harm, Harm::CorruptDisk { .. }));
        let may_have_lost_a_folder = self.log.faults_of(machine).any(|it| it.harm.loses_a_disk())
            || misplaced().next().is_some();
        let mut knowledge = Knowledge {
            disk_replaced_ms,
            was_disk_damaged,
            may_have_lost_a_folder,
            ..Knowledge::default()
        };
        let mut faulty = BTreeSet::<usize>::new();
        for Injected { index, harm, witnesses, .. } in self.log.of_seats().in_force() {
            knowledge.is_any_fault_in_force = true;
            match harm {
                Harm::Byzantine { .. } => faulty.extend(witnesses),
                Harm::Replace { .. } => knowledge.gone.extend(witnesses),
                _ if harm.kills() && self.faults[*index].for_ms.is_none() => {
                    knowledge.gone.extend(witnesses);
                }
                _ => knowledge.awaits_a_repair |= hinders_a_reopening(harm),
            }
        }
        knowledge.cheat_count = faulty.len();
        if !faulty.is_empty() {
            let unnoticed = self.log.faults.iter().filter(|it| it.harm.loses_a_disk());
            faulty
                .extend(unnoticed.filter(|it| it.harm != Harm::Wipe).flat_map(|it| &it.witnesses));
            knowledge.faulty_count = faulty.len();
        }
        knowledge
    }
}
