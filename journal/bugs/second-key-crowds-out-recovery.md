# A second key could block its owner's verbs of recovery

**Fixed** by upgrade 4. An owner's verbs of recovery may overdraw the citizen's allowance by 4, which no other key can. The debt is paid back from the same 4 a tick, so a citizen's rate stays bounded.

- **Found by** a tester (model).
- **It showed** when a guardian's second key sent four walks a tick to three witnesses. The owner's `approve-recovery` expired.
- **Cause.** All keys share one allowance, and a tick takes their actions in the order of the keys. Only a cancellation and a claim were exempt.
- **Why not exempt the others too.** A cancellation can succeed only once, but an owner can name guardians without end. An allowance of its own would need a new field in every account.
- **Fix.** Beside the overdraft, a door counts all verbs of recovery for each key by itself, as it did a cancellation.
- **Cost.** An account's `allowance.spent` can be up to 20.
- **Test.** `from_upgrade_4_a_guest_cannot_crowd_out_its_owners_verbs_and_their_number_stays_bounded`.
