# N57: on far links, lost logs beside a wait for vouches are readmitted late

**Gone** with [the new rules for restarts](../restarts.md), under which its ten seeds keep their allowances. Nothing was aimed at it.

**How it showed.** In the seed 7300876 three witnesses of ten lose their logs, and all lose power, on round trips of 815 ms. Two of the three signed again after 11.95 s, where 11.45 are allowed. ae39f13 does the same.

**Cause.** The allowance runs through the wait of [S2](S2-old-disks-fork.md). The roll call finds the halt after 5.5 s, the world moves 3 s later on its operators' vouches, and only then can a lost log's nonce be ordered and certified, which takes 3.6 s on such links.

**What was tried.** Nothing. Each of those steps keeps a forgotten vote from making a fork.

**Tests.** `lost_logs_beside_a_wait_for_vouches_are_readmitted_in_time_on_far_links` in `crates/lab/tests/known_issues.rs` was an expected failure, and is a plain test.
