# One stranger's false hand-overs kept a successor from being heard

**Fixed.** Those who have lied share a rate of their own.

**Who found it.** A reader of the fix of [N64](N64-a-forgotten-successor.md).

**How it showed.** A witness had forgotten a hand-over, and only the successor could teach it. While a stranger kept offering false ones, the successor's calls were ended unchecked.

**Cause.** All callers shared one rate of 10 false hand-overs a second, and nobody's was checked while that was used up.

**Fix.** An IPv4 address or IPv6 /48 that offers a false one is remembered for ten minutes, and draws on a second rate meanwhile. To keep the first used up takes 6,000 of them.

**Cost.** Up to 20 false hand-overs are checked in a second, and 6,000 addresses are kept.

**Tests.** `a_flood_of_false_hand_overs_keeps_no_successor_from_teaching` in `crates/network/src/links/cheats.rs`, and that of `teachers.rs` beside it.
