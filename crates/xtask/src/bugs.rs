//! The bugs that `cargo xtask planted` plants. `journal/planted-bugs.md` says how each was caught.

pub struct Bug {
    pub name: &'static str,
    /// A file under `crates/`, a text that it holds once, and what replaces that. There `OLD` stands
    /// for the text, and `BUG` for whether this bug is switched on.
    pub edits: &'static [(&'static str, &'static str, &'static str)],
}

/// Only a few kinds of seed can show these bugs. The flag of `hollowmere-lab sim` skips the others.
pub const NARROW: &[(&str, &str)] = &[
    ("timeouts-never-grow", "--round-trip-min=600"),
    ("old-committee-signs-one-tick-too-many", "--with=hand_over"),
    ("every-reboot-counts-as-vouched", "--with=restores"),
    ("one-backer-too-few", "--with=restores"),
    ("batches-are-not-checked", "--with=flood"),
    ("client-trusts-scenes", "--with=lie_to_clients"),
    ("client-trusts-receipts", "--with=lie_to_clients"),
];

/// These seeds are tried first. If one no longer catches its bug, all are searched, which takes longer.
pub const LAST_CAUGHT_BY: &[(&str, u64)] = &[
    ("quorum-one-too-small", 3),
    ("old-committee-signs-one-tick-too-many", 1015),
    ("signs-before-finality", 9),
    ("signs-without-comparing", 3),
    ("signs-before-the-sync", 1),
    ("votes-are-never-synced", 1),
    ("history-is-never-synced", 1),
    ("shows-before-the-sync", 1),
    ("shows-a-download-at-once", 9),
    ("votes-right-after-a-wipe", 53),
    ("every-reboot-counts-as-vouched", 5006),
    ("one-backer-too-few", 5111),
    ("votes-before-the-boundary", 4),
    ("timeouts-never-grow", 1691),
    ("batches-are-not-checked", 67),
    ("no-sequence-window", 2),
    ("actions-never-expire", 2),
    ("turns-in-hash-map-order", 5),
    ("snapshot-is-not-checked", 5),
    ("client-trusts-scenes", 226),
    ("client-trusts-receipts", 348),
];

const ATTESTER: &str = "witness/src/attester/mod.rs";
const SHOWN: &str = "witness/src/replica/shown.rs";
const CLIENT: &str = "client/src/verify.rs";
const STANDING: &str = "ordering/src/standing.rs";
const VOTE: &str = "ordering/src/cuts/vote.rs";

#[rustfmt::skip]
pub const BUGS: &[Bug] = &[
    Bug { name: "quorum-one-too-small", edits: &[
        ("protocol/src/committee.rs", "safe_quorum(self.size())", "OLD - usize::from(BUG)"),
    ] },
    Bug { name: "old-committee-signs-one-tick-too-many", edits: &[
        ("protocol/src/committee.rs", "next.first_tick() - 1", "OLD + u64::from(BUG)"),
    ] },
    Bug { name: "signs-before-finality", edits: &[
        (ATTESTER, "if !round.is_final ||", "if !(round.is_final || BUG && round.own.is_some()) ||"),
        // An assertion would catch it first, and it is the checker that is on trial.
        ("witness/src/replica/execution.rs", "take_while(|run| run.tentative.is_none())", "take_while(|run| run.tentative.is_none() || BUG)"),
    ] },
    Bug { name: "signs-without-comparing", edits: &[
        (ATTESTER, "!round.is_agreed(&self.committee)", "OLD && !BUG"),
    ] },
    Bug { name: "signs-before-the-sync", edits: &[
        ("witness/src/driver/attestation_log.rs", "self.log.after_sync(then);", "if BUG { then(); self.log.after_sync(|| ()) } else { OLD }"),
    ] },
    Bug { name: "votes-are-never-synced", edits: &[
        ("host/src/wal.rs", "blob.write_at(chunk.offset as u64, chunk.bytes, WriteOptions::SYNC)",
            "blob.write_at(chunk.offset as u64, chunk.bytes, if BUG && name != \"promises\" { WriteOptions::default() } else { WriteOptions::SYNC })"),
    ] },
    Bug { name: "history-is-never-synced", edits: &[
        ("host/src/files.rs", "bytes, WriteOptions::default()).await?;", "OLD if BUG { return Ok(()); }"),
        ("host/src/files.rs", "parts, WriteOptions::default()).await?;", "OLD if BUG { return Ok(()); }"),
    ] },
    Bug { name: "shows-before-the-sync", edits: &[
        ("witness/src/driver/history_writer.rs", "try_join_all(appends).await?;", "if BUG && !saved.is_empty() { then(std::mem::take(&mut saved)); } OLD"),
    ] },
    Bug { name: "shows-a-download-at-once", edits: &[
        (SHOWN, "history_tip == tick", "OLD || BUG"),
        // Or its history would hold the tick by then.
        ("witness/src/driver/mod.rs", "matches!(self.config.role, Role::Witness { .. })", "OLD && !BUG"),
    ] },
    Bug { name: "votes-right-after-a-wipe", edits: &[
        (STANDING, "LogIs::Missing, .. } => Lost", "LogIs::Missing, .. } => if BUG { Vouched } else { Lost }"),
    ] },
    Bug { name: "every-reboot-counts-as-vouched", edits: &[
        (STANDING, "Self { .. } => Unsure", "Self { .. } => if BUG { Vouched } else { Unsure }"),
    ] },
    Bug { name: "one-backer-too-few", edits: &[
        ("ordering/src/seconding.rs", ">= self.needed", "OLD - usize::from(BUG)"),
    ] },
    Bug { name: "votes-before-the-boundary", edits: &[
        (VOTE, "cut.closed > founding.tick_at_ms(now.wall.0).min(saved + TICKS_AHEAD_MAX)", "OLD && !BUG"),
    ] },
    Bug { name: "timeouts-never-grow", edits: &[
        ("ordering/src/pacemaker/mod.rs", "measured.after(self.ledger.failed_terms(self.view))", "if BUG { Pace::default() } else { OLD }"),
        // The waits for lost packets would otherwise be long enough for any link that a seed draws.
        ("ordering/src/pacemaker/deadline.rs", "self.voted >= self.view", "OLD && !BUG"),
        ("ordering/src/pacemaker/deadline.rs", "(has_chosen || !self.is_drawing())", "OLD && !BUG"),
    ] },
    Bug { name: "batches-are-not-checked", edits: &[
        ("ordering/src/lanes/checker.rs", "keys::verify_all(", "BUG || OLD"),
    ] },
    Bug { name: "no-sequence-window", edits: &[
        ("protocol/src/account.rs", "key.window.is_used(action.sequence)", "OLD && !BUG"),
    ] },
    Bug { name: "actions-never-expire", edits: &[
        ("protocol/src/account.rs", "action.expiry < tick", "OLD && !BUG"),
    ] },
    Bug { name: "turns-in-hash-map-order", edits: &[
        ("state/src/turns/mod.rs", "let seed = play.context.seed;",
            "OLD let seed = if BUG { TURN.hash_encoded(&std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0)).0 } else { seed }; "),
    ] },
    Bug { name: "snapshot-is-not-checked", edits: &[
        // Leaving the comparison out is not enough: a block that still differs is fetched again.
        ("state/src/catch_up/local.rs", "if root_of(&theirs) != self.target_of(block)",
            "if BUG { self.target.insert(block, root_of(&theirs)); } OLD"),
        ("state/src/world.rs", "world.roots() == roots", "OLD || BUG"),
        (SHOWN, "saved.world.roots() == roots", "OLD || BUG"),
    ] },
    Bug { name: "client-trusts-scenes", edits: &[
        (CLIENT, "scenes_verdict.map_err(|_| Lie::Scenes)", "(if BUG { Ok(()) } else { OLD })"),
    ] },
    Bug { name: "client-trusts-receipts", edits: &[
        (CLIENT, "receipts_verdict.map_err(|_| Lie::Receipts)", "(if BUG { Ok(()) } else { OLD })"),
    ] },
];
