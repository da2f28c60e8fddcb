# A bucket's prefix was silently rewritten

**Fixed.** Found by an independent test of the system's surroundings, on the unchanged program.

**How it showed.** The objects of `s3://bucket/~ada` lay under `%7Eada/`, where no backup or access rule for the named prefix would see them.

**Cause.** The object store's library escapes signs that are not safe in every store.

**Fix.** A prefix is used as it is written, or refused. The refusal names the escaped form, which leads to the objects that earlier releases wrote. To use the unescaped prefix instead would have hidden those.

**Cost.** A node with such a prefix does not start until its setting is changed. A prefix that already has an escape, such as `a%20b`, is not refused, although earlier releases wrote its objects under `a%2520b`: its operator must name that.

**Test.** `a_prefix_is_used_as_it_is_or_refused_with_one_that_leads_to_the_same_objects_as_before`.
