# Six flaws of the first QUIC links

**Fixed.** All were found by reading the links against [their promises](../../docs/internals/network.md), and shown on the pretend network. None gave a wrong answer.
Three came from trusting what QUIC seems to do by itself.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a split of 2.5 s under load, a link stayed dead for 1.9 to 2.3 s more | Both windows were full of lost packets. The library then sends neither keep-alives nor acknowledgements, only probes at doubling intervals. The earlier test's load was too light to fill a window | One datagram passes the window every 250 ms | `a_split_that_fills_the_window_heals_within_a_second` |
| Votes waited behind batches and a download on a narrow link | The link's window left 1 MiB beside two full streams, but the receiver frees room only an eighth of the window at a time: 1.125 MiB | 10 MiB in place of 9 | `votes_pass_two_streams_that_are_both_full` |
| Messages were lost 5 s after a name with several addresses was dialled | Each end chose the link whose handshake it had finished last, and gave up the other's choice as a spare | A lot from the TLS session decides | `both_ends_keep_the_same_link_of_a_name_with_several_addresses` |
| Strangers at 100 addresses kept out a witness that had moved | 25 addresses use up the rate of all strangers, and the test had 20 | Half is kept for networks that were quiet for a second. It now takes 500 networks | `nor_do_strangers_at_a_hundred_addresses` |
| One forged packet of 41 bytes made two witnesses send 20 | Each answered the other's stateless reset with one that was a byte shorter | A reset has 21 bytes, which nobody answers | `a_packet_in_another_witnesss_name_starts_no_exchange_between_the_two` |
| A seat could send votes on all three streams, with three quotas | A frame's kind was not held to its stream | Such frames are skipped | `a_message_on_another_channels_stream_gets_neither_its_quota_nor_its_size` |

**Not built for the first.** Repeating the last datagram would bring no acknowledgement, since the other window is full too. Dropping the link sooner would lose what waits on it.
