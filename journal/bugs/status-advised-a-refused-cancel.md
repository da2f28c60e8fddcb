# Around a restarted member, `status` gave wrong advice

**Fixed.** Found by an independent check of a record against the promises.

| How it showed | Cause | Fix |
| --- | --- | --- |
| In a halt, a witness ran `reopen stop` and was restarted. Every `status` then advised a `reopen cancel`, which is refused, and no longer named the absent witness whose return ends the halt | [The advice of a safe step](status-judges-by-the-wrong-committee.md) never asked whether the stop is final | A witness advises its own cancel only if it would take it. All name the absent, if those would make a quorum without the stopped |
| A member that spoiled a round by its restart blamed the others, and suggested leaving them out | It measured them against the draft that follows from its new stop | It names itself, if more members than can cheat have signed a draft with its earlier stop |

**Cost.** None. Peers are not told whether a stop is final, so they still name the cancel beside the other steps.

**Tests.** `beside_a_stop_that_is_final_status_names_the_witness_whose_return_ends_the_halt` and `a_member_that_spoils_a_round_by_its_restart_names_itself_as_the_others_do`.
