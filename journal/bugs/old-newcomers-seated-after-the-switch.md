# Newcomers with an old build were seated under the corrected counting

- **Found by** an independent test of the votes, before the corrected counting was released.
- **It showed** when newcomers were elected in the notice of the removal that brought the corrected counting. They diverged, got their seats all the same, and a later vote halted the world.
- **Cause.** The corrected counting hears no old build's consent, but those already recorded lived for 50 ticks, and the next change can come after 32.
- **Fix.** The tick that ends the first counting deletes the recorded consents.
- **Cost.** A newcomer with a new build consents again, which it does every few ticks anyway.
- **Test.** `no_consent_that_the_first_counting_heard_…` in `governance/tests/governance/counting.rs`.
