# Players stand in line beside a link that has room

**Open,** and not traced. It was seen in one trial, whose own forwarding lagged in its rushes. Release 6df7ebea missed that trial's limits too. Found by a tester (model).

**How it showed.** With each witness's uplink limited to 16 Mbit/s, a gateway admitted only 45 players. Two thirds of the crowd stayed in line, while the links were under a third full. After a rush, those in line opened over 4,000 connections a second, and the wait stayed above 3 s.

**Leads.** Logins get a fifth of a link. A turn that nobody returns for holds a place until it lapses (`crates/gateway/src/line.rs`).

**No test,** since it has not been repeated.
