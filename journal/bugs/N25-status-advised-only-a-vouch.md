# N25: the status did not say when vouches are not enough

**Fixed.** `hollowmere status` names the consent that a halt needs, with its flags.

**How it showed.** In the plot `nemesis4` of `audit/users` (seed 237374), every operator who could vouch did, and the world stayed halted until a consent. That run's record was not kept, so the cause was found by reading.

**Cause.** The wait is right, in two cases. A vouch gives no lost log a vote, so it ends no halt in which fewer than a quorum have their logs. And nobody may vouch for a backup, so beside a lost log
or an absent witness no more than a third may become sure. But the advice to an `unsure` witness was only to bring everybody back or to vouch, and no line named `--newest-tick`, which both cases can need.

**Fix.** While a quorum is connected, `status` says which of the two cases applies or may apply, and prints the command, with `--without` for those who are absent.

**Cost.** None.

**Attack.** A second reader only read the advice. Around a hand-over the status [named the wrong witness](N27-waiting-newcomer-not-named.md), which is mended.

**Tests.** `the_status_names_the_consent_that_ends_a_halt_which_true_vouches_do_not` makes both halts with real processes, and ends each by that command.
