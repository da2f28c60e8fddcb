# Python sent an action after its call was cancelled

**Fixed.** A cancelled `act` sends nothing more. A copy that had already left may still apply, and no client can prevent that.

- **Found by** an independent test of the clients.
- **How it showed.** With its network down for 6 s, a bot repeated `act` under a timeout of 1 s until one call returned. Seven calls were cancelled, and eight actions applied.
- **Cause.** The action stayed with the sender, which sent it when a link came back.
- **Fix.** Cancellation withdraws the action. One that is held back is forgotten. One that is on its way is not sent again, but is watched until its fate: otherwise a bot with a short timeout would never learn that its witness swallows actions.
- **Cost.** A program that stops waiting, and wants the action to go on, needs `asyncio.shield`.
- **Test.** `test_a_cancelled_action_is_sent_no_more`.
