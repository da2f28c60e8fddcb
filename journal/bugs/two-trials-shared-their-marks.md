# Two trials shared their witnesses' marks

**Fixed,** in the lab. **Found by** the whole suite: `a_fault_from_outside_is_held_against_those_that_it_really_hit` failed once, since both killed witnesses came back as if they had lost their logs. Sixteen runs of it side by side passed.

**Cause,** by reading. A witness's folder of marks was named after its log's path as it was typed. Several tests pass `--work w0`, each in its own folder, and so shared that name. One that ended removed the marks of another whose witnesses were down just then.

**Fix.** The name comes from the absolute path. It has no test of its own, and the failure was not repeated.
