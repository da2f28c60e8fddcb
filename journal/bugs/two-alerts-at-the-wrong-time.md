# One alert ended too soon, and one came too early

**Fixed.** Found by an independent test of the alerts under a real Prometheus.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `PeerKeyUsedTwice`, which is to last a day, ended when the witness that saw the twin restarted | The sighting is kept in memory | The rule completes the day from Prometheus's record |
| `QuorumThin` fired at every founder that started over 5 minutes before the first tick | Nobody has signed yet | The rule waits until a tick is due |

**Cost.** Operators must install the new `alerts.yml`. After a restart, `status` no longer shows the twin.

**Tests.** The last two cases of `deploy/alerts.test.yml`.
