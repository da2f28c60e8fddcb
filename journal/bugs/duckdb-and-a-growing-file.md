# DuckDB failed on an export that was kept current

**Fixed.** A longer file begins with all the bytes of the last one but its footer. No query ever gave a wrong result. Found by a tester (model).

**How it showed.** While `replay --export --follow` ran, a query that worked for 2.5 s before its scan failed 62 times of 62, with `TProtocolException: Invalid data`. The guide's quick query failed once in 1,500 runs. pandas never failed, and Polars 7 times of 5,988.

**Cause.** Each round renamed a longer file over the newest one, with its columns at new offsets. DuckDB reads the footer when it plans, and opens the name again to scan.

**Fix.** `export/file.rs` adds each round as a row group. After 64 of those it writes their rows once more as one group, which takes their place in the footer. The old bytes stay.

| Option that lost, by argument | Why |
| --- | --- |
| Only add groups | A file would have 3,000 of them, and every later query would read a footer of megabytes. |
| Compact under a new name | Between the two renames a query sees rows twice or not at all. |
| A file for each round | 43,000 files a day in each table. |

**Cost.** A quiet world's followed files hold most rows twice, once in small groups that compress badly. No file has Parquet's index of pages any more, only each group's statistics. Polars was not tried again.

**Test.** `a_file_that_grows_keeps_its_earlier_rows_where_they_were` in `export/table.rs` was the expected failure, so it was seen failing. It now goes through 300 rounds, and reads each back. With the tester's script, 1,187 quick queries and 6 slow ones all passed. DuckDB and PyArrow also read a followed file after its groups had become one: 251 ticks in 40 kB.
