# A restored citizen file could drop a key that opens letters

**Fixed: a file that gives way to a key which it never announced keeps all its announced keys as past ones.**

Found by a model, while checking the command line against [the page's rule](../last-secrets.md). Restore a backup from the middle of one `replace-key`, beside the spare file of a later one. The next `act` moved the spare key in, and dropped the key in between with its letters.
`give_way` took every announced key but the live one for a failed try. That holds only if the live one is among them.

`an_old_backup_that_meets_a_later_key_keeps_the_key_in_between` was seen failing on the program of 0.2.0.
