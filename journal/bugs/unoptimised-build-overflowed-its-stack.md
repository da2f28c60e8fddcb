# An unoptimised build overflowed its stack at every start

**Fixed, and never released.** Found by CI's builds outside the checkout.

**How it showed.** Every witness and follower of `dev` ended with "stack overflow" before it logged anything. Optimised builds ran.

**Cause.** The driver's future holds those of all that it awaits, and had grown with the loading of archived states. An unoptimised build keeps several copies of it on the stack in each caller.

**Fix.** The driver's future and the download's are on the heap. A node's threads have 16 MiB of stack, where they had the system's default.

**Cost.** Address space only.

**Test.** `.ci/outside play`, which failed.
