# `nominate --withdraw NAME` left the vote to remove NAME standing

- **Found by** an independent test of seats and keys.
- **It showed** in plain use: the command said "withdrawn", and the vote then completed the quorum that removed the witness.
- **Cause.** A name meant only the replacement of that seat. The command reported its own intent, and never looked at the voter's record.
- **Fix.** A name means every standing motion that would unseat that witness, and the command says which it took back. If none matches, it fails and lists those that stand. It also fails if the certified state shows that the change was accepted first.
  A witness named `add` no longer hides that word. Ballots are numbered by the tick, so a withdrawal that is made later than another ballot is no longer taken for "cast already".
- **Cost.** A withdrawal reads one more record. A script that withdrew a nomination which did not stand now gets an error.
- **Tests.** `a_withdrawal_by_name_takes_back_…` and `a_founder_votes_by_ballots_…` in `hollowmere/tests/deployments`.
