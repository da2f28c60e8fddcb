# On a full link, `act` of d66bea8a's libraries returns late

**Fixed, except for a bot that names entities,** which must upgrade its library. Libraries from 6df7ebea on are not affected.

- **Found by** a stress test of 6df7ebea under both releases' clients.
- **How it showed.** Onlookers filled four gateways of 1 MB/s for 50 s. A Python bot of d66bea8a got its receipt, and its `act` returned up to 42, 19 and 38 s later in three runs. The library of 6df7ebea took 2 s. In other trials whole calls took up to 59 s in Python and 33 s in TypeScript.
- **Cause.** Those libraries hold an applied fate until a tick brings the citizen's record. A stream that trails a full link has the record only after the request `Record`, which they never send.
- **Beside the old program** they waited 1 s for the record, but their calls took up to 35 s, and some actions expired.
- **Fix.** A trailing stream that names nothing gets the record unasked, six updates after one with a receipt. To send it with every receipt would about double those updates, on a link that is full. The old libraries refuse a record without what they name.
- **Measured** once, with the same Python bot and onlookers: at most 3.9 s from the receipt to the return, in 318 calls. The old TypeScript library was not run.
- **Test.** `players_who_wait_for_the_link_get_the_record_for_which_act_waits` in `crates/gateway/tests/full_link.rs`.
