# Anybody passes the line by claiming to resume

**Open.** A gateway cannot tell the claim from a released client's true one.

**Who found it.** It was known when [the line](../full-house.md) was built.

**How it shows.** At a full gateway, a changed client adds `resume` to its hello and gets a place of the reserve at once. Such players in many networks can use up the reserve, and the line stands still while any of the reserve is taken.

**Cause.** A player whose witness has died shows another only a tick's number and a citizen's id, and both are public. Nothing that it holds proves that it had a place.

**What was tried.** The first three were run on a pretend clock. The others were only weighed.

| | |
| --- | --- |
| Those who pass the line take only reserve places, so that the line keeps its pace | Each honest move then frees a place for a newcomer, and takes one of the reserve. After 400 moves among 900 places, 1 of a dead witness's 300 players found room, where all do now. |
| The line gets a share of the places that come free, even while the reserve is in use | The same leak, only slower: after those 400 moves, 100 of the 300 found room with a share of a half, and 250 with an eighth. Cheats still pass. |
| Believe no claim without a pass that the old gateway has signed. Only the refusal was built | The newcomer waits, but so do all who can hold no pass: the players of a follower, which has no seat's key, of an older release, and of a cheat that gives none. So a cheat could cut its players off for as long as the line takes. |
| Ask for a recent action of the citizen | Actions need no place, so a newcomer acts first. Observers and idle players would lose their failover. |
| Open the reserve only while a witness is down | A cheat can go on voting and drop its players, and a phone that changes its network resumes too. |

A player whose gateway gave it nothing holds just what a newcomer holds. So a gateway can keep the order of its line, or the promise that a player can leave a bad gateway at once, but not both.
It keeps the second, which ordinary faults need. One network still gets at most its share of the places.

**Tests.** `a_newcomer_gains_nothing_by_claiming_to_resume` in `crates/gateway/tests/places.rs` is expected to fail. `moves_in_a_full_world_leave_the_reserve_to_the_players_of_a_dead_witness` refuses the first option.
