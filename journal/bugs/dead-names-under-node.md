# Under Node, names whose lookups hang held up the sound ones

**Fixed.**

- **Found by** an independent test of the clients.
- **How it showed.** Of four named addresses, the first's lookups timed out after 20 s. `World.open` threw "No witness gave the founding record", with timeouts for the healthy witnesses.
- **Cause.** Node runs two of the system's lookups at a time, and an aborted request does not end its own. Every request to a dead name began another.
- **Fix.** A name has one lookup at a time, which all requests and streams share. One that has stood behind two others for 500 ms is also sought in the hosts file, and else asked of the name server. Those need none of Node's threads.
  Node's `fetch` takes no lookup function, so requests now go through `node:http`, as the stream does.
- **Not chosen.** Making `World.open` ask in turn was the first fix: the bot joined after 40 s, and two dead names still stopped it. A child process for each lookup would be exact, but a library should start none.
- **Cost.** A program's own `fetch` or dispatcher no longer sees the library's requests. A name that neither the hosts file nor the name server has as it is written, such as one of mDNS, still waits behind two dead ones.
- **Test.** `web/test/dead-names.test.ts`.
