# Each link of a cheat held its own unread answers

**Fixed.** The answers that wait for one key are bounded on all its links together.

**Who found it.** A reader who traced [the memory that slow readers hold](slow-readers-pass-their-bound.md).

**How it showed.** A cheat left its answers unread on one link, and fell silent there until a second was chosen. That one's queue filled too, so the cheat held twice what [H12](H12-slow-readers.md) allows.

**Cause.** A key may have three links, and the bound was for each.

**Fix.** If more than 36 MiB of answers wait for one key, a link that holds some and is not in use ends.

**Cost.** The messages that wait on such a link are lost, as on any link that ends.

**Test.** `a_second_link_gets_a_key_no_more_room_for_unread_answers`, in `crates/network/src/links/cheats.rs`.
