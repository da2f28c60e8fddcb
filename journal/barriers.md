# Who waits for whom in a tick

**Decision.** Each step of a tick is one flat list of tasks, which only the thread that began the step must see through. Threads stay awake through a large tick only while they have lately been slow to wake. No hash and no format changed.
**Why.** On 64 rented machines a tick's 407 ms of processor time took 110 to 180 ms on 8 threads, where 51 would do.
**Result.** With a busy program on each of 8 cores, 114,000 actions take 180 to 202 ms, where they took 338 to 342. On quiet cores they take 71 to 76 ms.
