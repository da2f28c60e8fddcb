# Under Node, names whose lookups hang hold up the sound ones

**Partly fixed.** A world opens behind one dead name. That name can still delay later connections, and two dead names still fail `World.open`.

- **Found by** an independent test of the clients.
- **How it showed.** Of four named addresses, the first's lookups timed out after 20 s. `World.open` threw "No witness gave the founding record", with timeouts for the healthy witnesses.
- **Cause.** Node looks up two names at a time, and an aborted request does not end its lookup. `discover` made two requests at once.
- **Fix.** Under Node it asks in turn. The same bot then joins, though only after 40 s.
- **Open.** Any two lookups that hang hold up all others. Node's `fetch` takes no `lookup` function through which requests could share one. A larger `UV_THREADPOOL_SIZE` allows more lookups at a time.
- **Cost.** One more round trip in `World.open` under Node.
- **Test.** `web/test/dead-names.test.ts`, in which "a world opens behind two dead names" is expected to fail.
