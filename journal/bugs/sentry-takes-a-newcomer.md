# After any newcomer, every sentry kept closing the link to its witness

**Fixed.**

**Who found it.** An independent test of the clients.

**How it showed.** With no fault, once any seat had gone to a newcomer, a sentry was ready only now and then, and actions that it took were lost.

**Cause.** A newcomer's search for living sources ran in every node. A sentry's source has no URL, so it always seemed dead, and was replaced. Other followers searched twice, and each search closed the other's links.

**Fix.** That search runs only in a node with a key.

**Cost.** None.

**Test.** `a_sentry_takes_no_newcomer_for_its_witness` in `crates/hollowmere/tests/deployments/sentries.rs`.
