# The page waited in line behind itself

**Fixed.**

- **Found by** an independent test of the clients.
- **How it showed.** Two places, two pages and nobody else. Both pressed Enter, and 75 s later they were still numbers 1 and 2 in line.
- **Cause.** The welcome screen's stream kept its place while the join asked for a second.
- **Fix.** The worker closes that stream when the join is put in line, and watches again if the join fails.
- **Cost.** The picture stands still meanwhile. The freed place goes to whoever is first in line, so a visitor who waited for the welcome screen waits once more to join.
- **Test.** `a newcomer does not wait in line behind its own welcome screen`.
