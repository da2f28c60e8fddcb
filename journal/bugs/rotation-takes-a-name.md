# One seat vetoed a quorum's candidate by taking its name

- **Found by** an independent review of the code.
- **It showed** when a seat that a quorum had voted out rotated to a card with its successor's name. No name is used twice, so the successor was never seated.
- **Cause.** Names were safe while a quorum chose every card. A cold key lets one seat choose, and only the command line checked the name's characters.
- **Fix.** Under [the corrected counting](../counting.md), a rotation's name is plain. While any other seat nominates a candidate, it also begins with the seat's own name and a hyphen. `nominate` refuses a name that an accepted change has taken, and `status` says why a rotation waits.
- **Not chosen.** Motions hold only a card's hash, so the state cannot compare names. Always deriving the name would break the guide's "any new name". Holding rotations back while a motion stands would let an absent candidate keep a leaked key in its seat.
- **What remains.** A seat can take a name before the first vote for it, which costs the candidate a new card and nobody a signature. It can also take a name that begins with its own.
- **Test.** `a_rotation_takes_no_name_that_anothers_candidate_could_have` in `governance/tests/governance/owners.rs`.
- **Expected failure.** `a_candidate_is_seated_although_a_rotation_wanted_its_name_before_the_first_vote`, in the same file. No fix was tried: before that vote the state knows nothing of the candidate, and another rule for names would change what a tick computes.
