# H21: 64 networks stopped every follower

**Fixed.** Every network may have four requests in progress, however many others ask.

**How it showed.** Each of 64 networks kept one question open for a certificate that was far ahead. Every other request for history, snapshots or certificates
got 429. A follower stood still for the whole minute, and `verify --from` found no certified tick.

**Cause.** There were 64 places. When all networks held one each, the newcomer was the one who lost.

**Fix.** A request now loses its place only if its network has more than four. The limits on connections and on memory bound the rest, and both are shared by network.
An answer that is made keeps its place until it is paid for, even if its connection is displaced, so that running out of memory is no way to read for free.

**Cost.** Answers that wait to be sent can now take all of `memory_mb`, where they took at most 192 MB, and the network that holds the most is then displaced.
A follower still gets only its share of `follower_mb_per_s`, which beside many greedy networks is less than the peak needs.

**Attack.** A second reader tried to hang up during a read, so as not to pay. The request runs to its end all the same. By reading, no network with four requests or fewer can lose one.

**Tests.** `a_follower_gets_its_turn_though_72_networks_keep_one_question_open_each`, in `crates/gateway/tests/limits.rs`.
