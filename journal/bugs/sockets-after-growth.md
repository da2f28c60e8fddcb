# A witness opened sockets for new seats only at its next start

**Fixed.** It opens them within a second of learning of the seats.

**Who found it.** A [second reader](second-reading-of-seats.md) of the change of seats.

**How it showed.** After a growth from 4 seats to 9, a running witness still had 4 UDP sockets. Each holds about 180 datagrams, so it could lose more packets than one that had restarted.

**Cause.** The number of sockets was taken from the committee once, when the port was bound.

**Fix.** The links' thread compares it with the newest committee twice a second, and adds what is missing. If that fails, it tries again.

**Cost.** One uncontended lock for each batch that is sent or received.

**Test.** `a_running_witness_opens_a_socket_for_each_new_seat_and_reads_them_all` in `crates/network/tests/sockets.rs`.
