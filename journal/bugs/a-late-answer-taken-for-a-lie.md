# After a stall, an honest gateway's answer was taken for a lie

**Fixed.** Each link keeps its own open question, since two links can owe an answer at once.

- **Found by** a tester (model), just after [side links](../fates-without-ticks.md) had come. No release has it.
- **How it showed.** A link stalled for 9 to 14 s just after a `Recall`, while all other gateways were full. When its true answer came, the Rust and TypeScript clients banned the gateway and lost their place.
- **Cause.** The client had one slot for the open question, and the side link's search overwrote it. Python kept one for each link, and was not affected.
- **Fix.** The open question, and whether the link takes searches, belong to the link. A link that owes an answer is sent no second search.
- **Result.** The tester's script passes.
- **Cost.** None.
- **Tests.** "An answer that comes after a side link has given it is no lie", in `crates/gateway/tests/fates.rs` and `web/test/fates.test.ts`. Both were seen failing without the fix.
