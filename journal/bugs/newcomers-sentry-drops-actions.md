# During the notice, a newcomer's sentry takes actions and drops them

**Open.** No fix has been tried.

- **Found by** an independent test of the clients.
- **How it showed.** `POST /v1/actions` at the URL that a hand-over published gave 202, and the action expired. A public newcomer says `not_ready`. The fate was true, and bots that knew other witnesses lost nothing.
- **Cause.** A newcomer has no lane before its first tick. But `takes_actions` is always true for a follower, and `Forwarder::send` drops what all sources refuse.
- **The fix to try.** A follower says `not_ready` while all its sources do. Its probe is an empty batch, whose answer cannot say so, so it needs another way to learn that a source has opened.
- **Test.** None yet. A first try sent a join, and got 409 instead of 202, for a reason that is not known.
