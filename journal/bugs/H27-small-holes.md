# H27: a key in an error, dev controls for any site, and cards that endorsers never saw

**Fixed.** These were three small holes.

**How it showed.** A key file that was given as `--addresses` or `--config` was printed in full, and so could reach a service's log.
The controls of a dev world obeyed any `Host` and `Origin`, so a site that pointed its name at loopback could stop or split the witnesses.
`endorse` printed the witnesses' names and not their cards, so an assembler could keep a dropout's name with a key of its own, and nothing that an endorser saw would differ.

**Cause.** Both parsers quoted the line that they refused. The controls relied on the browser's same-origin rule, which a name that is rebound defeats. The cards' hashes were shown only by `init`.

**Fix.** Errors give the line's number, and not its text. The controls answer 403 unless `Host` and `Origin` are `localhost` or a loopback address.
`assemble` and `endorse` print each card's hash, and the guide says to compare them.

**Cost.** The controls no longer work through a proxy that passes another name on.

**Attack.** A second reader only read the fix, looking for other errors that quote a file, and for odd values of `Host` and `Origin`. It held, but `nominate` had the third hole too: see N10.

**Tests.** In `crates/hollowmere/tests/operators/tools.rs`: `no_error_quotes_a_secret_that_was_named_by_mistake`, `no_other_site_can_work_the_controls_of_a_dev_world` and `an_endorser_is_shown_the_hash_of_every_card`.
