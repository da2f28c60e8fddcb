//! Which tests there are of each kind, as nextest's configuration for a machine of some size.

use super::{Part, durations::Duration};

/// The tests that take long, and so are left to `cargo xtask soak`.
const LONG: &[&str] = &[
    "two_hundred_seeds_keep_every_promise",
    "seeds_of_newly_founded_worlds_keep_every_promise",
    "seeds_that_adopt_modules_keep_every_promise",
    "a_hundred_storms_end_in_no_halt_and_no_fork",
    "long_workloads_that_found_bugs_pass",
    "every_witness_gets_its_actions_applied_after_a_fault_of_any_length",
    "lost_packets_hold_up_neither_a_bare_quorum_nor_its_players",
    "every_fault_at_every_stage_of_a_succession_keeps_every_promise",
    "a_third_cheating_through_every_stage_of_a_succession_breaks_no_promise",
    "a_loss_of_power_at_any_moment_of_the_switch_beside_a_dead_third_keeps_every_promise",
    "a_world_outlives_all_its_founders",
    "half_of_the_seats_lose_their_fragments_and_every_tick_still_replays",
    "forty_seeds_that_change_their_size_keep_every_promise",
    "the_world_that_93ed34e_founded_grows_to_16_seats_and_shrinks_to_7",
    "the_grown_world_that_",
    "operators_hand_a_living_seat_over_while_a_third_is_down",
    "all_four_founders_are_replaced_and_strangers_still_find_and_check_the_world",
    "soak::",
];

/// Patterns of the test programs that never wait for a real clock. Any other counts as real, the safe mistake.
const SIMULATED: &[&str] = &[
    "gateway::(crowds|failover|nearest|recovery|succession)",
    "history::history",
    "lab::(assumptions|buried_ticks|cheats|full_house|held_certificates|known_issues|long_faults)",
    "lab::(lost_disks|overload|players|reopening|simulator|skipped_ticks)",
    "lab::(bare_quorum|modules|relays|spectators|storms)",
    "lab::(succession|upgrades|work|wrong_folders)",
    "network::links",
    "(lab|ordering|protocol|state)",
    "(governance|protocol|rules|sandbox|state)::.*",
];

/// The jobs of `tests/scripts.rs` that keep the compiler busy.
const BUILDS: &str = "binary(=scripts) & test(/^(soak::)?build::/)";
const BROWSERS: &str = "binary(=scripts) & test(/^web::/)";
/// Its page needs a whole core, so it runs last, and beside no other test on a real clock.
const FLOODED_BROWSER: &str = "binary(=scripts) & test(=web::flooded-page.test.ts)";
/// With fewer cores, a browser needs the machine to itself.
const CORES_FOR_BROWSERS: usize = 8;
/// `cargo xtask check` leaves out the tests that take longer than this.
const BRIEF_S: u32 = 20;

pub fn write(part: Part, cores: usize, durations: &[Duration]) -> String {
    let simulated = any(SIMULATED.iter().map(|name| format!("binary_id(/^hollowmere-{name}$/)")));
    let long = any(LONG.iter().map(|name| format!("test(~{name})")));
    let wanted = match part {
        Part::Brief => {
            let costly = all_of(durations.iter().filter(|it| it.processor_s > BRIEF_S));
            let waiting = all_of(durations.iter().filter(|it| it.wall_s > BRIEF_S));
            let units = format!("(kind(lib) | kind(bin)) - {waiting}");
            format!(
                "({simulated} | {units}) - {long} - {costly} | test(=twenty_seeds_keep_every_promise)"
            )
        }
        Part::Quick => format!("not {long}"),
        Part::Long => long,
        Part::Whole => "all()".into(),
    };
    // A test on a real clock mostly waits for ticks, but may be a world of several processes.
    let real_at_once = if cores < CORES_FOR_BROWSERS { 2 } else { cores };
    let browser_takes = if cores < CORES_FOR_BROWSERS { real_at_once + cores } else { 1 };
    let mut config = format!(
        "experimental = ['wrapper-scripts']

        [test-groups]
        real.max-threads = {real_at_once}
        busy.max-threads = {cores}

        [profile.default]
        default-filter = '{wanted}'
        test-threads = {at_once}
        retries = 0
        fail-fast = false
        # Only ends a test that hangs, so that the run ends and names it.
        slow-timeout = {{ period = '10m', terminate-after = {hung_after_periods} }}
        failure-output = 'immediate-final'

        [[profile.default.overrides]]
        filter = 'test(=soak::build::planted_bugs)'
        success-output = 'immediate'

        [[profile.default.overrides]]
        filter = '{FLOODED_BROWSER}'
        threads-required = {flooded_takes}
        priority = -100

        [[profile.default.overrides]]
        filter = '{BROWSERS}'
        threads-required = {browser_takes}
        ",
        at_once = real_at_once + cores,
        flooded_takes = browser_takes.max(real_at_once),
        hung_after_periods = if cores < CORES_FOR_BROWSERS { 12 } else { 6 },
    );
    let kinds =
        [("build", "busy", BUILDS), ("simulated", "busy", &simulated), ("real", "real", "all()")];
    for (kind, group, filter) in kinds {
        config += &format!(
            "
            [scripts.wrapper.{kind}]
            command = {{ command-line = 'crates/xtask/run-as {kind}', relative-to = 'workspace-root' }}

            [[profile.default.scripts]]
            filter = '{filter}'
            run-wrapper = '{kind}'

            [[profile.default.overrides]]
            filter = '{filter}'
            test-group = '{group}'
            "
        );
    }
    for alike in durations.chunk_by(|a, b| priority(a) == priority(b)) {
        let (filter, priority) = (all_of(alike), priority(&alike[0]));
        config +=
            &format!("[[profile.default.overrides]]\nfilter = '{filter}'\npriority = {priority}\n");
    }
    config
}

/// Nextest's priorities end at 100. A test without a duration has 0.
fn priority(duration: &Duration) -> u32 {
    duration.wall_s.div_ceil(6).min(100)
}

/// By their names alone, since nextest refuses a filter that names a test program which is gone.
fn all_of<'a>(tests: impl IntoIterator<Item = &'a Duration>) -> String {
    any(tests.into_iter().map(|it| format!("test(={})", it.test)))
}

fn any(filters: impl Iterator<Item = String>) -> String {
    format!("({}none())", String::from_iter(filters.map(|filter| filter + " | ")))
}
