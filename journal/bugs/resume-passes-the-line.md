# Anybody passes the line by claiming to resume

**Open.** A gateway cannot tell the claim from a released client's true one.

**Who found it.** It was known when [the line](../full-house.md) was built.

**How it shows.** At a full gateway, a changed client adds `resume` to its hello and gets a place of the reserve at once. Such players in many networks can use up the reserve, and the line stands still while any of the reserve is taken.

**Cause.** A player whose witness has died shows another only a tick's number and a citizen's id, and both are public. Nothing that it holds proves that it had a place.

**What was tried.** The first was built and run on a pretend clock. The others were only weighed.

| | |
| --- | --- |
| Those who pass the line take only reserve places, so that the line keeps its pace | Each honest move then frees a place for a newcomer, and takes one of the reserve. After 400 moves among 900 places, 1 of a dead witness's 300 players found room, where all do now. |
| Ask for a recent action of the citizen | Actions need no place, so a newcomer acts first. Observers and idle players would lose their failover. |
| Open the reserve only while a witness is down | A cheat can go on voting and drop its players, and a phone that changes its network resumes too. |
| A pass that the old gateway signs | Released clients show none. If they are believed without one, a cheat poses as one. If not, they wait in line when their witness dies. |

A pass can close this once released clients need no longer be served. One network still gets at most its share of the places.

**Tests.** `a_newcomer_gains_nothing_by_claiming_to_resume` in `crates/gateway/tests/places.rs` is expected to fail. `moves_in_a_full_world_leave_the_reserve_to_the_players_of_a_dead_witness` refuses the first option.
