# `cold submit` gave up a ballot that then counted

- **Found by** an independent test of cold keys.
- **It showed** after a halt of 30 s: the command said "the ballot was not counted", and the ballot counted afterwards.
- **Cause.** The command gave up after 30 ticks, which pass at once when a halt ends. The copy that it had sent lived for up to 100.
- **Fix.** It says so only once every copy that it sent is proved rejected.
- **Cost.** A ballot that cannot count fails after up to 160 ticks, and not 30. One whose seat has another cold key fails at once.
- **Test.** `a_ballot_is_not_given_up_…` in `hollowmere/tests/deployments/cold_keys.rs`.
