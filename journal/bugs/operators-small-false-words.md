# Four small false words of the operator's commands

**Fixed,** at no cost. Independent tests of the operator's tools, the seats and the clients found them.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `status` called a running 0.1.0 "not a witness's admin port", and `doctor` said "start it" | Every report that could not be read had one message | Both say that another build runs there | `a_node_of_another_build_is_not_taken_for_another_program` |
| Before the first tick, `status` said "too few sign" and `NOT SIGNING` | It did not ask whether a tick was due | It says that none is, and that the seats wait | `before_the_first_tick_is_due_status_blames_nobody_for_not_signing` |
| `nominate` promised 30 days to a vote that an adoption was about to delete | It did not look at the seat's custody | It names the tick in which the vote ends | `a_nomination_in_the_notice_of_an_adoption_says_when_it_ends` |
| A retired witness's sentry said "the world is halted" | A node that gets no tick cannot tell a halt from being cut off | The meaning of `no_quorum` names both | None: only a sentence changed |
