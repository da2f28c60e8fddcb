# Where the time goes

## The question for many machines

One machine carries one witness's share of the record, but its 63 peers are phantoms that all vote at the same moment. It cannot show which of 64 unequal machines a quorum waits for, or what 250,000 players do to their links.
`share-steps` on 16 witnesses asks whether the world still gives way between 160,000 and 190,000 actions a second. `full-record` on 64 asks where each tick's time goes at full size.
