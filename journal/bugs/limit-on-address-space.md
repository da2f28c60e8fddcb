# A limit on address space passes the start, and then crashes the node

**Open.** The start makes one instance of a module, and a running node keeps one for each thread and module. Only the advice at the exit is new: it names `LimitAS`. Found by a tester (model).

**How to show it.** Run two witnesses of four under `prlimit --as=34359738368` with `threads = 4`, on native rules. Vote the module in, and let players act. They exit about 20 times a minute. A witness without a limit had 43 to 101 GiB of address space.

**Cause.** Wasmtime reserves 4 GiB and guards for each memory, so that compiled code needs no bounds checks. An instance has two memories (`crates/sandbox/src/instance.rs`). Old modules keep their instances too.

**Why it stays.** Reserving only the 256 MiB that a module may have adds a check to every access, and that cost has not been measured. Refusing every finite limit would stop nodes that run well today. No limit is known to be enough, since blocking threads also call modules.

**Test,** expected to fail: `known_issue_eight_threads_run_a_module_within_32_gib_of_address_space` in `crates/sandbox/tests/modules/hostile.rs`.
