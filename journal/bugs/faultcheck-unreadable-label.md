# A folder whose label could not be read was not checked

**Fixed.** Found by reading. Test: `a_label_that_cannot_be_read_is_not_taken_for_a_missing_one`.

**Cause.** `Label::check` accepted a label that could not be read, like one that is missing, so that a bad sector would keep no witness down.

**Harm.** A start missed swapped folders, or the log of another key or world, if the label was unreadable just then, as after a copy by another user.

**Fix.** The start is refused, with the advice to make the label readable or to remove it. A label that can be read and is damaged is still written again.
