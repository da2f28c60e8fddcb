# The relay of a cut-off witness said that all is well

**Fixed.** A relay is `waiting`, and not ready, while its witness has no lease.

**Found by** a tester (model).

**How it showed.** A witness was cut off from its peers for 330 s. Its relay turned every newcomer away, while `/ready` gave 200 and `status` said "serving: all is well".

**Cause.** The report looked only at whether the witness named a tick, which one that is cut off still does. The public port also looked at the lease.

**Fix.** The report looks at the lease too.

**Cost.** Relays are not ready in a halt, as their witnesses are not, so `HollowmereRelayNotServing` fires then too.

**Test.** `the_relay_of_a_witness_without_a_lease_says_that_it_waits`, seen failing without the fix.
