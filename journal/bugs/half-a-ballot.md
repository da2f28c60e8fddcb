# `cold submit` said "Counted" for half a ballot

**Fixed.**

- **Found by** an independent test of the votes.
- **It showed** when two ballots were made within one tick. The second, `--withdraw ada`, skipped its first vote, and the vote that it should have taken back removed ada.
  Another independent test ran two `nominate --add` of one seat at once. Both said "Counted", and only one group stood.
- **Cause.** A command's votes count one by one, and ballots of one tick get the same numbers. `cold submit` took any used number but the last for its own earlier run, and no command looked at what its votes had done together.
- **Fix.** A vote is skipped only if the seat's certified record shows its effect. A command with several votes says "Counted" only if that record shows them all.
- **Cost.** One more read for such a command. Two commands at once can still leave a mixed group standing, but both then fail and say so. A mixed group adds up with no other seat's vote.
- **Tests.** `a_ballot_goes_on_only_after_its_own_first_half` in `hollowmere/tests/deployments`, and `a_mixture_of_two_groups_reflects_neither` in `governance/src/motion.rs`.
