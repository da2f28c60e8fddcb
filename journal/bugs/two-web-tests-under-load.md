# Two web tests each failed once on a busy machine

**Open.** Neither was traced, and neither test was changed. Other trials ran beside the suite.

- `a newcomer whom a door sends elsewhere joins at another`: the citizen was made, so the open door took the join, but the client was on the closed door's witness afterwards. A rival or a courier can carry an action without a move, which would explain it.
- `a click sends no claim while another tab's claim is on its way`: both tabs sent `finish`. A tab learns of the other's action through local storage, which may reach another process late. The second `finish` names its quest, so it fails and changes nothing.
