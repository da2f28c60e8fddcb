# `amend` hid that a vote can call an adopted amendment off

**Fixed** in the command's words and in the guide. The engine does what its reference says, and only a quorum can bring this about.

- **Found by** a tester (model).
- **It showed** when a quorum voted for a second module whose upload ended too late. Neither amendment began, although `amend` had said "If adopted, this takes the place of" the first.
- **Cause.** The state has two shelves, so an upload takes the coming module's as it begins. The message was true only for votes that need no upload.
- **Fix.** `amend` and `cold submit` ask the function that the tick asks, and say that a quorum calls the amendment off whatever becomes of the upload. A third shelf would avoid that, for another MiB in every state and a new format.
- **Cost.** None.
- **Test.** `a_wrong_huge_or_missing_module_is_refused_and_halts_nothing` has such a vote.
