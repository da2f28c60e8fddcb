# A limit on address space passed the start, and then crashed the node

**Fixed.** Under any such limit, modules are compiled with checks of their addresses, and an instance reserves about 1 MiB. Found by a tester (model).

**How it showed.** Two witnesses of four ran under `prlimit --as=34359738368` with `threads = 4`, on native rules. Once the module was voted in and players acted, they exited about 20 times a minute. A witness without a limit had 43 to 101 GiB of address space.

**Cause.** Wasmtime reserves 4 GiB and guards for each memory, so that compiled code needs no checks. An instance has two memories, and each thread keeps an instance of each module. The start made only one.

**Fix.** `engine` in `crates/sandbox/src/instance.rs` reads the limit. With one, a memory reserves 576 KiB, and moves once to 256 MiB if it grows beyond that. An instance that has grown was always thrown away after its call.

| Option that lost | Why |
| --- | --- |
| Always check addresses | Every world would pay in each tick for a limit that few set. |
| Reserve a module's 256 MiB | Both memories get that, so 50 threads would still need 25 GiB for each module. |
| Refuse every limit | That stops nodes that run well, and no limit was known to be enough. |

**Cost.** None without a limit. With one, a module runs more slowly. A test that compiles the stock module and settles a full tick of trades, natively too, took 4.6 and 4.2 s of processor time against 3.6 and 4.0 s, on a crowded machine. There are now two kinds of compiled code. They trap alike by WebAssembly's specification, and fuel is counted by our own added code.

**What remains.** The limit is read once, so one that is put on a running process is not seen. A kernel with only 512 GiB of address space has room for 60 instances. Setting any limit there gives the small ones.

**Test.** `modules_run_alike_under_a_limit_on_address_space` in `crates/sandbox/tests/modules/hostile.rs` runs the hostile and the random modules again under 16 GiB, and 32 threads at once. It replaces the expected failure, which set no limit. It was seen failing with the limit ignored. The tester's script now shows no exit.
