# Citizen files and running bots never learn new gateways

**Open.** The list of gateways is read once. The guide to relays now warns of it. Found by a tester (model).

**How to show it.** Join from the command line, and start a TypeScript bot. Move all witnesses behind relays by the guide, one by one, which shuts their public ports. After the last, `act` says that no witness could be reached, and the bot stays `unreachable`. `--at RELAY` works, and is not saved.

**Cause.** `join` writes `gateways`, and nothing writes it again. The libraries read `/v1/status` only when they open a world.

**A fix.** Ask the gateway in use for its list now and then, and save it beside the citizen file. One cheat's list must not push the honest gateways out, so this needs a rule in all three clients.

**Test,** expected to fail: `known_issue_a_citizen_file_learns_the_gateways_that_its_own_one_names` in `crates/hollowmere/tests/players/outage.rs`.
