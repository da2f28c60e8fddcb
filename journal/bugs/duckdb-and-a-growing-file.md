# DuckDB fails on an export that is kept current

**Open.** A following export renames a longer file over the newest one, with its columns at new offsets. No query gave a wrong result. Found by a tester (model).

**How to show it.** Query a new export while `replay --export --follow` runs. A query that works for 2.5 s before its scan failed 62 times of 62, with `TProtocolException: Invalid data`. The guide's quick query failed once in 1,500 runs. With an older file before the growing one, 1 of 50,000 failed. pandas never failed, and Polars 7 times of 5,988.

**Cause,** inferred. DuckDB reads the footer when it plans, and opens the name again to scan.

**A fix.** Add each round as a row group, so that an old footer stays true. That makes thousands of tiny groups, so a file would have to be compacted under a new name.

**Test,** expected to fail: `known_issue_a_file_that_grows_keeps_its_earlier_rows_where_they_were` in `crates/hollowmere/src/replay/export/table.rs`.
