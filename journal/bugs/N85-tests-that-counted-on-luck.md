# N85: tests of the page and the library counted on luck

**Fixed.** The tests were wrong, and the system was not.

**How it showed.** Found by reading for causes of chance failures. None of these tests was seen to fail so. But in 10 of 12 starts of a dev world on a busy machine, some witness still refused connections when the tests would have begun.

**Cause.** `hollowmere dev` prints its address once any witness listens, and its order `start` waits for none. Several tests at once ask one particular witness, and ask only once.
Also, "and the command line does not blame the newcomer's network for it" shared its world with four other joins. About once in 1,000 runs one of those would have the id that it drew, and it would rightly draw again and get in.

**Fix.** The tests begin once every witness listens, also after an earlier test has stopped some. That one test has a world to itself. No expectation has changed.

**Cost.** None.

**Attack.** A second reader read the changes. They only add waits before tests and a world, and remove no expectation. But in its new world the test of the command line failed in two runs of eight, and so showed [a bug in the client](N94-a-refusal-at-the-wrong-door.md).

**Tests.** `allListen` in `web/test/dev-world.ts`, and `web/test/joining.test.ts`.
