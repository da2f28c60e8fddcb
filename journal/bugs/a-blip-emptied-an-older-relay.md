# A witness's blip emptied its relay of 0.2.0

**Fixed.** A witness says that it trails by a demand of 1 beside a median of 0. Both averages of an older relay then fade alike, so their ratio stays what it was.

**Who found it.** A tester (model), before any release had it.

**How it showed.** A witness executed five ticks 480 ms late, and was then well. Its relay of 0.2.0 asked 110 of its 160 players to move, twice each, until 30 s later. In the same trial it now asks nobody.

**Cause.** The sign was the largest possible demand. A relay of 0.2.0 averaged that in, and needed about 50 ticks to forget it.

**Fix.** `LaneLoad::TRAILING`. A new field would not do, since 0.2.0 refuses a longer pulse. Nor would the true demand beside a median of 0, which is usual in a quiet world.
A true demand is 1 only for the last tick in which it fades, and a witness now reports that as 0 if the median is 0.

**Cost.** A relay of 0.2.0 sheds players only once its witness has trailed until the averages have faded, which by the formula takes 20 to 30 ticks.
A witness of 0.2.0 can still send those figures, for one tick, when its own lane and most others are idle. A newer relay waits for six, unless it was over its share already.

**Tests.** `a_relay_that_knows_nothing_of_trailing_has_its_share_back_as_soon_as_that_ends` was seen failing with the old sign. `a_fading_demand_in_an_idle_world_is_not_taken_for_trailing` guards the new one, and was not seen failing.
