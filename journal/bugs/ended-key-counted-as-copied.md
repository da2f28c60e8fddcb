# The page forgot a replaced key whose only copy it refused

**Fixed: a key that has ended counts as copied only if the copy was made after that, and an old key file opens its letters.**

Found by a tester (model): save a key file, replace the key, copy the new code, and log out and forget. A letter to the first key then opened nowhere in the page.
[The rule](../last-secrets.md) took any copy for enough, though players are told that copies of the old key stop working. And the page refused the old file before it kept the key.

Custody now notes which keys were copied after their end. While a citizen with a handle is played, a refused key of that citizen is kept for its letters.
That costs one more saved file after a replacement. A mistyped code is kept too, since a record drops revoked keys and cannot tell the two apart.

`a copy from before a replacement does not let the key go, and still opens its letters` was seen failing.
