# No operator could vote while players had all the places

- **Found by** an independent test of the clients.
- **It showed** as `nominate` printing "Waiting for a certified tick." for ever, in a healthy world with full gateways.
- **Cause.** The commands that vote opened players' streams, two at once, and stood in line for each.
- **Fix.** They use single HTTP requests, which need no place, and verify each answer (`commands/ports.rs`).
- **Cost.** While a command waits, it asks every port that it knows about twice a tick.
- **Test.** `an_operator_votes_while_players_have_all_the_places` in `hollowmere/tests/deployments/votes.rs`.
