//! The one next step for the operator of a witness in a halted world: wait, vouch, or a step of `reopen`.

use hollowmere_protocol::Tick;
use hollowmere_witness::{
    PhaseLabel, Standing,
    reopening::{Accepted, Draft, Source, Step, Veto},
};

use crate::admin::{Report, WitnessRow};

/// A witness without a state cannot see a halt, but no world that moves is so far behind the clock.
const HALT_TICKS: u64 = 8;

/// Is in each step that asks for this operator's vouch.
pub const VOUCH: &str = "run `hollowmere vouch`";

/// `None` unless the world is halted, or this witness has stopped.
pub fn next_step(report: &Report) -> Option<String> {
    let Report { reopening, quorum, .. } = report;
    let draft = reopening.draft.as_ref();
    let waive = reopening.lacked.map_or("--waive".into(), |tick| format!("--waive {tick}"));
    let own_flag = if reopening.waives { format!(" (you with `{waive}`)") } else { String::new() };
    // An operator who is about to give up a folder must know what goes with it.
    let then_waive = reopening.lacked.map_or(String::new(), |tick| {
        format!("; unless another member has tick {tick}, that then takes `{waive}`, and can fork the world")
    });
    let again = format!(
        "all run `hollowmere reopen stop` again{own_flag}, and then `hollowmere reopen draft"
    );
    let without = |names: &[String]| format!("{again} --without {}`", argument(names));
    let is_held_up = reopening.step != Step::Running
        || report.status.phase == PhaseLabel::SplitVote
        || is_halted(report);
    if let Some(tick) = reopening.contradicted.filter(|_| is_held_up) {
        return Some(format!(
            "this witness has attested another result for tick {tick} than it has now: if its build has changed since, \
             go back to that build; otherwise it attested a false branch, so run `hollowmere reopen stop --waive`"
        ));
    }
    Some(match &reopening.step {
        Step::Running if !is_halted(report) => return None,
        Step::Running if !report.witnesses.iter().any(|row| Some(&row.name) == report.own_name.as_ref()) => {
            "wait, and keep this witness running; it has no part in the next tick, so ask `status` of one that has".into()
        }
        Step::Running if !reopening.not_entered.is_empty() => format!(
            "wait for {} to enter the reopened world; failing that, {}",
            list(&reopening.not_entered),
            without(&reopening.not_entered)
        ),
        Step::Running if report.status.standing == Some(Standing::Lost) => format!(
            "if this witness's last log is on another disk, start it on that one; otherwise {}",
            in_a_halt(report)
        ),
        Step::Running => in_a_halt(report),
        Step::Gathering => {
            let safer = if are_logs_enough(report) && !reopening.is_stop_final {
                "run `hollowmere reopen cancel` to go on with the present logs, if enough of those who have stopped can, or ".into()
            } else {
                quorum_by_return(report).map_or(String::new(), |step| format!("{step}, or "))
            };
            format!(
                "{safer}wait until {quorum} witnesses, not counting those left out, have run `hollowmere reopen stop`"
            )
        }
        Step::Listing => "wait, while this witness lists its archive".into(),
        Step::Approve => {
            let (hash, needs) = (draft?.hash, draft?.needs);
            let may_vouch = report.status.standing == Some(Standing::Unsure) && !report.status.is_unread;
            let safer = if needs.fork && may_vouch {
                format!("{VOUCH} if you truthfully can, which lowers the risk; otherwise, ")
            } else {
                String::new()
            };
            let first = if needs.fork { return_first(report) } else { String::new() };
            format!(
                "{first}{safer}once every member's operator has the same hash, run `hollowmere reopen approve {hash}{}`",
                flags(needs)
            )
        }
        Step::Vetoed(veto @ Veto::Attested(_)) => format!(
            "{veto}: bring a witness that has that tick, or else run `hollowmere reopen stop --waive`"
        ),
        Step::Vetoed(veto @ Veto::Noted(tick)) => format!(
            "{veto}: mount every disk and restart, or bring a witness or a follower's log that has it; only if every copy is destroyed, run `hollowmere reopen stop --waive {tick}`, which can fork the world for whoever saw tick {tick}"
        ),
        Step::Vetoed(Veto::LacksBase(base))
            if draft?.base_holders.is_empty() && *base > reopening.certified =>
        {
            format!("no member has the draft's result for tick {base} any more: {again}`")
        }
        Step::Vetoed(Veto::LacksBase(base)) if draft?.base_holders.is_empty() => format!(
            "no member has reached tick {base}, which is certified: bring a witness or a follower's log that has it"
        ),
        Step::Vetoed(veto @ Veto::LacksBase(_)) => format!(
            "wait, since {veto}; if it never comes from {}, {}",
            list(&draft?.base_holders),
            if takes_their_waiver(draft?, reopening.certified, *quorum) {
                format!("ask them to add `--waive`, which leaves them uncounted, when {again}`")
            } else {
                without(&draft?.base_holders)
            }
        ),
        Step::Vetoed(veto @ Veto::Certified(_)) => format!(
            "{veto}: wait until a member has reached that tick; if the draft is approved already, {again}`"
        ),
        Step::Vetoed(Veto::Unread(source)) if reopening.unread.is_empty() => format!(
            "you have said that the unread {source} is lost for good: run `hollowmere reopen stop --waive`"
        ),
        Step::Vetoed(Veto::Unread(_)) => format!(
            "this witness has not been able to read the {}, which may have a later tick: wait for that, or make it readable by mounting or mending its disk; only if all that is lost for good, run `hollowmere reopen give-up-folders`{then_waive}",
            folder_names(&reopening.unread)
        ),
        Step::Vetoed(Veto::Missing(_)) => missing(&reopening.missing),
        Step::Vetoed(Veto::Untagged(_)) => format!(
            "this witness cannot tell whether it has the {} that it last used, which may have a later tick: mount every disk; once none is left to mount, run `hollowmere reopen give-up-folders`",
            folder_names(&reopening.untagged)
        ),
        Step::Vetoed(veto @ Veto::Outdated) => format!("{veto}: {again}`"),
        Step::AwaitingSignatures(names) | Step::Entering(names) if names.is_empty() => {
            "wait, while this witness enters the reopened world".into()
        }
        Step::AwaitingSignatures(names) => {
            format!("wait for {} to sign; failing that, {}", list(names), without(names))
        }
        Step::Entering(names) => {
            format!("wait for {} to attest the base; failing that, {}", list(names), without(names))
        }
        Step::Spoiled(names) => format!(
            "{} spoiled this round, by a restart or another draft: {again}`; if it happens again, add `--without {}`",
            list(names),
            argument(names)
        ),
    })
}

/// Whether a base that only its holders can reach is uncertified, and there is no quorum without them.
fn takes_their_waiver(draft: &Draft, certified: Tick, quorum: usize) -> bool {
    draft.base > certified && draft.members.len() < quorum + draft.base_holders.len()
}

fn is_halted(report: &Report) -> bool {
    match report.status.phase {
        _ if report.status.witness.is_none() => false,
        PhaseLabel::NoQuorum | PhaseLabel::Forgot | PhaseLabel::Unsure => true,
        PhaseLabel::Downloading | PhaseLabel::CatchingUp => {
            report.due.since(report.reopening.certified) > HALT_TICKS
        }
        _ => false,
    }
}

/// Whether a quorum could vote on its logs if all who can cancelled their stops.
fn are_logs_enough(Report { witnesses, quorum, reopening, .. }: &Report) -> bool {
    let has_log = |row: &&WitnessRow| row.connected && row.standing >= Some(Standing::Unsure);
    let may_cancel = |row: &&WitnessRow| !reopening.stopped_for_good.contains(&row.name);
    witnesses.iter().filter(has_log).filter(may_cancel).count() >= *quorum
}

/// The step that may give the world a quorum without those who have stopped.
fn quorum_by_return(Report { witnesses, quorum, reopening, .. }: &Report) -> Option<String> {
    let others = witnesses.iter().filter(|row| !reopening.stopped.contains(&row.name));
    let hopes = others.filter(|row| !row.connected || row.standing >= Some(Standing::Unsure));
    let absent = hopes.clone().filter(|row| !row.connected).map(|row| row.name.clone());
    let absent = Vec::from_iter(absent);
    (hopes.count() >= *quorum && !absent.is_empty())
        .then(|| format!("bring back {}", list(&absent)))
}

fn in_a_halt(report: &Report) -> String {
    let Report { witnesses, quorum, reopening, .. } = report;
    let names = |is_named: &dyn Fn(&WitnessRow) -> bool| {
        Vec::from_iter(witnesses.iter().filter(|row| is_named(row)).map(|row| row.name.clone()))
    };
    let may_vote = |row: &WitnessRow| row.connected && !reopening.stopped.contains(&row.name);
    let at_least = |standing| names(&|row| may_vote(row) && row.standing >= Some(standing)).len();
    let (absent, faults_max) = (names(&|row| !row.connected), witnesses.len() - quorum);
    if absent.len() > faults_max {
        format!(
            "wait until {quorum} witnesses reach each other; this one does not hear {}",
            list(&absent)
        )
    } else if !names(&|row| row.connected && row.standing.is_none()).is_empty()
        && at_least(Standing::Lost) + reopening.stopped.len() < *quorum
    {
        "wait, while the witnesses read their disks".into()
    } else if at_least(Standing::Unsure) < *quorum && are_logs_enough(report) {
        let or_else = quorum_by_return(report).map_or(String::new(), |step| format!(", or {step}"));
        format!(
            "ask {} to run `hollowmere reopen cancel`{or_else}; if that is refused and no other quorum can be had, or the world must be reopened all the same, run `hollowmere reopen stop`",
            list(&names(&|row| {
                reopening.stopped.contains(&row.name)
                    && !reopening.stopped_for_good.contains(&row.name)
            }))
        )
    } else if at_least(Standing::Unsure) < *quorum && absent.is_empty() {
        "too few witnesses can vote on their logs: run `hollowmere reopen stop`".into()
    } else if at_least(Standing::Unsure) < *quorum {
        format!(
            "bring back {}; if that cannot be done, run `hollowmere reopen stop`",
            list(&absent)
        )
    } else if at_least(Standing::Sure) > faults_max || at_least(Standing::Vouched) >= *quorum {
        format!(
            "wait, since enough witnesses may vote; if the halt lasts, {}run `hollowmere reopen stop`",
            return_first(report)
        )
    } else {
        let unsure = names(&|row| may_vote(row) && row.standing == Some(Standing::Unsure));
        return_first(report) + &by_vouches(report, &unsure)
    }
}

/// Goes before a step that rests on an operator's word. An absent witness may end the halt at no
/// risk, and is the likeliest to have a later certificate.
fn return_first(Report { witnesses, .. }: &Report) -> String {
    let absent = witnesses.iter().filter(|row| !row.connected).map(|row| row.name.clone());
    match Vec::from_iter(absent).as_slice() {
        [] => String::new(),
        absent => format!("first bring back {} if you can; failing that, ", list(absent)),
    }
}

fn by_vouches(Report { status, reopening, .. }: &Report, unsure: &[String]) -> String {
    if status.is_unread && reopening.missing.contains(&Source::Archive) {
        missing(&reopening.missing)
    } else if status.is_unread {
        "make this witness's state folder and archive readable, since no vouch counts until then; if that cannot be done and the halt lasts, run `hollowmere reopen stop`"
            .into()
    } else if status.standing == Some(Standing::Unsure) {
        format!("{VOUCH}; if too few operators can, run `hollowmere reopen stop`")
    } else {
        format!("wait for {} to vouch; if too few can, run `hollowmere reopen stop`", list(unsure))
    }
}

/// Names them all, since one command gives them all up.
fn folder_names(folders: &[Source]) -> String {
    Vec::from_iter(folders.iter().map(Source::to_string)).join(" and the ")
}

fn missing(folders: &[Source]) -> String {
    let names = folder_names(folders);
    format!(
        "this witness does not find the {names} that it last used, which may have a later tick: mount the disk; only if that is lost for good, run `hollowmere reopen give-up-folders`"
    )
}

/// The flags that accept these risks, each after a space.
pub fn flags(needs: Accepted) -> String {
    let all = [
        (needs.fork, " --risk-a-fork"),
        (needs.fork_without_cheats, " --even-without-cheats"),
        (needs.holes, " --give-up-ticks"),
    ];
    all.into_iter().filter_map(|(is_needed, flag)| is_needed.then_some(flag)).collect()
}

pub fn list(names: &[String]) -> String {
    if names.is_empty() { "nobody".into() } else { names.join(", ").escape_debug().to_string() }
}

/// A stranger has chosen each name, and the operator may paste the command into a shell.
fn argument(names: &[String]) -> String {
    let joined = names.join(",");
    let is_plain = joined.chars().all(|it| it.is_alphanumeric() || "-_.,".contains(it));
    if is_plain { joined } else { "NAMES".into() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::Hash;
    use hollowmere_witness::reopening::View;
    use serde_json::json;

    #[test]
    fn members_who_cannot_reach_the_base_are_never_told_to_leave_out_part_of_the_quorum() {
        let advice = |holders: &[&str]| {
            let draft = json!({
                "hash": Hash::EMPTY, "base": 11, "base_hash": Hash::EMPTY, "base_holders": holders,
                "members": ["ada", "bram", "cleo", "dag"], "seats": [0, 1, 2, 3],
                "counted": 4, "cheats_to_fork": 2, "holes": [], "needs": Accepted::ALL,
            });
            let reopening = View {
                step: Step::Vetoed(Veto::LacksBase(Tick(11))),
                certified: Tick(10),
                draft: serde_json::from_value(draft).unwrap(),
                ..View::default()
            };
            next_step(&Report { quorum: 3, reopening, ..Report::default() }).unwrap()
        };
        assert!(advice(&["ada"]).ends_with("draft --without ada`"));
        let said = advice(&["ada", "bram"]);
        assert!(said.contains("from ada, bram, ask them to add `--waive`"), "{said}");
    }
}
