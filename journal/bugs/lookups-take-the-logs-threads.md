# Slow name lookups took the threads that sync the log

**Fixed.** One resolver serves HTTP, the bucket and the links. It gives each name a thread and one lookup at a time, and remembers the last answer.

- **Found by** a reading of what the code assumes about the outside, and shown on real processes with a `getaddrinfo` that sleeps.
- **How it showed.** With lookups that time out after 20 s, a split of 15 s became a lasting halt. One dead name among a follower's sources stalled it for 10 s at a time. A witness dialled nobody while a lookup hung, and `look` ended 10 s after its answer.
- **Cause.** reqwest, object_store and `Remotes::dial` looked names up with `spawn_blocking`, in the pool that also syncs the log. A timeout abandons such a lookup and cannot end it, and each request began another. `dial_if_due` waited for the lookup before it dialled known addresses. A runtime's drop waits for blocking tasks.
- **Fix.** `network/src/resolver.rs`. A link dials the known addresses at once, and any new ones when the lookup ends. Commands end with `shutdown_background`.
- **Not chosen.** To answer from memory at once and refresh behind it. The first request after a quiet hour would then go to an address that a bucket's provider may have given up.
- **Cost.** While lookups hang, a new connection waits up to 500 ms before it takes the last addresses. A name that is deleted keeps its last addresses until the process ends. A link notices a lookup's answer up to 50 ms late. `AWS_RANDOMIZE_ADDRESSES=false` has no effect.
- **Tests.** `a_name_is_looked_up_while_the_pool_of_blocking_threads_is_full`, `a_buckets_name_goes_to_the_resolver`, `a_split_heals_while_lookups_hang_and_a_moved_peer_is_found_once_they_end`, `a_command_ends_without_waiting_for_a_lookup_that_it_gave_up`, and the two in `resolver.rs`.
