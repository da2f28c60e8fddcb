# History took every certificate to be as long as the founders'

Fixed, and never released. A certificate has one bit for each seat, so it changes length once the committee's size passes a multiple of eight.
History then cut pieces at the wrong offset, so that no peer could fetch a tick of over 256 KiB. It also found no frame after damage, so one bad byte cost the rest of its log file or plain segment.
The length now comes from the tick's own committee. Both tests in `crates/history/tests/history/resized.rs` failed before.
