# N45: one witness's unsound URL kept every operator from voting

**Fixed.** `amend` and `nominate` pass over such a URL.

**How it showed.** Found by reading, and then on real processes. With `http://dag:port` as one witness's URL in `addresses.txt`, witnesses start and run,
but `hollowmere nominate` ended with "is not a URL like http://HOST:PORT". Each operator had to edit the list before that witness could be voted out.

**Cause.** The list only checks how a URL begins. Every other reader of it leaves unsound ones out, and the voter did not.

**Fix.** It does now.

**Cost.** None.

**Attack.** A second reader only read the change, and found nothing.

**Tests.** `one_witnesss_unsound_url_keeps_nobody_from_voting` in `crates/hollowmere/tests/operators/tools.rs`.
