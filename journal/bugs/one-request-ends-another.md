# At a sentry, one join's answer refused the others of its stream

**Fixed.**

- **Found by** an independent test of the clients, by reading.
- **How it showed.** Of two joins that one stream had on their way through a sentry, the second was refused as `busy` when the first was answered, and could apply all the same. That refusal is not final, so no fate was false.
- **Cause.** Requests in progress were filed under their connection, and one that ended removed all that were filed there.
- **Fix.** Each request has a key of its own.
- **Cost.** None.
- **Test.** `a_request_that_ends_takes_no_other_of_its_connection_with_it`.
