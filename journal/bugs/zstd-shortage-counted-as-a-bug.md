# Memory that zstd was refused counted as a bug

**Fixed.** Found by an independent test of the state.

**How it showed.** Under a limit on its data, a witness that served ticks ended with status 70, and refused every later start. Two of four halted the world.

**Cause.** A panic is a passing shortage if its text is that of one of four system errors. zstd allocates with the C library, and has two texts of its own.

**Fix.** Those count as a shortage too, so the process ends with status 75 and may start again.

**Cost.** None. A version of zstd that words them otherwise would bring the bug back.

**Test.** `memory_that_zstd_was_refused_is_a_shortage`.
