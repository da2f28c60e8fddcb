# A wiped witness that learns two changes of seats at once reports a disk failure

**Open.** It was not traced, and there is no failing test.

**Who found it.** An independent record of requests under changes of seats, at d66bea8a.

**How it showed.** With ticks of 100 ms, a witness was away across two changes and came back without its data. It reported a failure of its disk, which was sound.
