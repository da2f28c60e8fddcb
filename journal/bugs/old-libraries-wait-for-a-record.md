# On a full link, `act` of d66bea8a's libraries returns late

**Open, and listed with its upgrade step.** Libraries from 6df7ebea on are not affected. A fix in the gateway would be code that only old programs need, and it would spend bytes on a link that is full.

- **Found by** a stress test of 6df7ebea under both releases' clients.
- **How it showed.** Onlookers filled four gateways of 1 MB/s for 50 s. A Python bot of d66bea8a got its receipt, and its `act` returned up to 42, 19 and 38 s later in three runs. The library of 6df7ebea took 2 s. In other trials whole calls took up to 59 s in Python and 33 s in TypeScript.
- **Cause.** Those libraries hold an applied fate until a tick brings the citizen's record. A stream that trails a full link has the record only after the request `Record`, which they never send.
- **Beside the old program** they waited 1 s for the record, but their calls took up to 35 s, and some actions expired.
- **Not tried:** sending the record unasked to a trailing stream that names nothing.
- **Test.** None, since it needs the released libraries.
