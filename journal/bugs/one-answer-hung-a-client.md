# One gateway's answer hung the TypeScript client, the page and the Python client

**Fixed.** Found by a tester (model). 0.2.0 has it too.

**How it showed.** A gateway answered a lookup with a certificate whose tick was `/a:@` and a million times `://`, or named such a URL. The client's thread then spun for an estimated hour, and no timer fired.

**Cause.** The pattern that hides passwords in errors took quadratic time, and ran over the stranger's text. Rust's was linear.

**Fix.** Both split each word at its last `@`, as Rust does, and cut what they say of a gateway at 1,000 characters. Python bounds a URL's length, as TypeScript did. We read the clients' other patterns, and found none that runs over a stranger's unbounded text in more than linear time.

**Cost.** A very long error is cut.

**Tests.** `a stranger's text of any length is cut short` in both languages, each seen failing. They assert the cut, and no time.
