"""Which witness to listen to, and when to open a connection.

A client that doubts its own link keeps it, opens a rival, and takes each tick from whichever brings it first.
"""

from dataclasses import dataclass
from math import isqrt
from typing import Literal

from .backoff import Backoff
from .choice import FREE_TRIES_MAX, NEAR_MS, Choice
from .line import Line
from .messages import LONG_AGO, MEMORY_TICKS, NEVER, TIMELY_MS, Input, Output, Settings, Why, clamp
from .patience import Blame
from .sender import Sender

# An idle witness speaks every 800 ms.
SILENCE_MS = 1300
# How long a rival has to answer, and then again to bring a tick. The first is also how long it must lead to win.
TRIAL_MS, TRIAL_MS_MAX = 1000, 3000
# A tie may have been staged with an accomplice, so a link gets only this many, each so soon after the last.
TIES_MAX, TIES_KEPT_MS = 2, 120_000
HALT_MS = 6000
# A new link sends this many more ticks before it may skip.
SPARE_TICKS = 24
SCOUTS = 2
CROWDED_TRIES = 3
# A client that falls this much further behind asks another witness, however long it was to rest.
SLIDE_MS = 5400
# The same if ticks have been timely since it last asked. With a quorum, none takes longer.
FIRST_SLIDE_MS = 2000
HOLD_MS_MAX = 12_000
# A busy moment delays one answer, so the own link gets this many pings before it counts as far.
PINGS_MIN = 2
# Couriers that go before a witness is proved to ignore actions must leave so many tries for moves.
MOVES_KEPT = 3
# The budget's free tries for a witness that is late, slow or crowded, as an honest one is in an overload.
DOUBTS_FREE = 3
SILENCES_FREE = 1
# The budget's free tries for a search after a departure. Departures come in herds.
SEARCH_FREE = 1
# The pace's free tries for a tick that is overdue at a witness that talks. That is most often so everywhere.
OVERDUE_FREE = 1

# A probe times a ping, and becomes a candidate by its hello, as a scout becomes a rival. A courier brings actions.
Role = Literal["rival", "probe", "candidate", "scout", "courier"]


@dataclass
class Link:
    id: int
    gateway: int
    role: Role
    trial_ms: int
    trial_at: int
    dialled_at: int
    # When it was last heard, or else opened.
    heard_at: int
    # How long it took to answer its hello, and whether it has been heard again since.
    greeting_ms: int | None = None
    is_lively: bool = False
    # The last tick that it sent, or that its hello named.
    brought: int = -1
    ties: int = 0
    tied_at: int = LONG_AGO
    pings: int = 0
    pinged_at: int = LONG_AGO
    round_trip_ms: int = NEVER
    # How many more witnesses are to be tried since this one said that it is crowded.
    crowded_tries: int = 0
    # How many connections its first such word has paid for, so that they need not wait for the budget.
    passes: int | None = None
    # Since when it has been ahead of the own link without a break.
    ahead_since: int | None = None
    has_own_kept_up: bool = False
    # Whether it gets a copy of each action, since the own link is silent or far behind.
    is_carrying: bool = False
    # Whether it has been asked for a proof that the world is full, and has sent none since.
    owes_proof: bool = False

    @property
    def verdict_at(self) -> int:
        return self.trial_at + self.trial_ms if self.ahead_since is None else self.ahead_since + TRIAL_MS

    @property
    def has_stream(self) -> bool:
        return self.role in ("rival", "candidate")

    def ping(self, now: int) -> Output:
        self.pings, self.pinged_at = self.pings + 1, now
        return Output("ping", self.id)


class Links:
    def __init__(self, settings: Settings, sender: Sender, now: int) -> None:
        self._settings, self._sender = settings, sender
        self.outputs: list[Output] = []
        # The own link is new, and has seen none of the actions.
        self.has_joined = False
        # Why the last own link was closed.
        self.left_for: Why = "lost"
        self.choice, self.line = Choice(settings.gateways), Line()
        self._own: Link | None = None
        self._second: Link | None = None
        self._blame: Blame | None = None
        # The newest tick: its number, when it came, whether it had no surroundings, and the boundary after it.
        self.newest, self._is_newest_bare, self._due_at = settings.after, False, now
        self._newest_at: int | None = None
        # The links that were given up since the newest tick.
        self.opinions = 0
        self._dialled = self._couriers_due = 0
        # Whether one has gone since the last receipt.
        self._has_sent_courier = False
        # The first gateway, until a courier has taken a join there.
        self._first_door = settings.gateways[:1]
        # Ticks in a row that were not timely, and the least age at which one of them came.
        self._late_ticks, self._age_ms_least = 0, NEVER

        def share(ms: int) -> int:
            return ms - ms * settings.luck // 4000

        # For every connection that is opened while the own witness talks.
        self._budget = Backoff(24_000 + 24 * settings.luck, 1, 10)
        # For every link that asks for ticks, be it paid from the budget or not.
        self._pace = Backoff(share(1100), 1, 3)
        # A silence does not wait for the budget.
        self._silences = Backoff(share(6500), 3, 30)
        # The links that were opened in turn for the same trouble, with no tick and no verdict between them.
        self._tries = 0
        # No tick is overdue before this.
        self._grace_until = now
        # The least by which the next tick has been late since the last rival.
        self._late_ms_least = 0
        # Since the last rival that could tell how late the world is.
        self._timely_ticks = MEMORY_TICKS
        # The shortest time in which any witness has answered a hello.
        self._greeting_ms_least = NEVER
        self._scouts_due, self._scout_at = 0, NEVER
        # The gateways that have said, since the newest tick, that they have no newer one or are not ready.
        self._stalled = set[int]()
        # Whether no tick has been timely since a halt.
        self._is_after_halt = False

    def add(self, gateway: int) -> None:
        self.choice.add(gateway, self._settings.luck)
        self.line.handle_new(gateway)

    @property
    def own(self) -> Link | None:
        """The own link, once it has answered."""
        return self._own if self._own and self._own.greeting_ms is not None else None

    @property
    def _rival(self) -> Link | None:
        """The second link, if it gets ticks."""
        return self._second if self._second and self._second.has_stream else None

    def is_silent(self, now: int) -> bool:
        return not self.own or now >= self.own.heard_at + SILENCE_MS

    def is_moving(self, now: int) -> bool:
        """Whether the actions that wait had better wait for the rival."""
        return bool(self._blame and self._rival and now < self._rival.verdict_at)

    def _ties(self, now: int) -> int:
        return self.own.ties if self.own and now < self.own.tied_at + TIES_KEPT_MS else 0

    def submit(self, action: int) -> None:
        """The own link gets every action, even while a rival carries them too. Only so can it be blamed."""
        links = [it for it in (self._own, self._second) if it and (it is self._own or it.is_carrying)]
        self.outputs += [Output("submit", it.id, action=action) for it in links]

    def ask_full(self, after: int) -> None:
        if self.own and not self.own.owes_proof:
            self.own.owes_proof = True
            self.outputs.append(Output("ask_full", self.own.id, after=after))

    def complain(self) -> None:
        """An overload delays recalls at every witness, and each move would begin the search anew."""
        self.set_blame(self._blame or "slow")

    def set_blame(self, blame: Blame | None) -> None:
        self._blame = blame if len(self.choice.order) > 1 else None

    def handle(self, event: Input, is_news: bool, now: int) -> None:
        if not (link := next((it for it in (self._own, self._second) if it and it.id == event.link), None)):
            return
        if event.type not in ("opened", "lost", "wait", "not_ready"):
            self._handle_heard(link, now)
        match event.type:
            case "opened":
                link.brought = self.newest
                if link.role == "courier":
                    self._send_copies(link, now)
                self.outputs.append(self._hello(link) if link.has_stream else link.ping(now))
            case "not_ready":
                # Unlike a dead gateway, this one has paid for a handshake, and may be behind because of all who try it.
                # A login that waits says that the world has halted, so it keeps its tries.
                if self._newest_at is not None:
                    self._pace.spend(self._pace_free(), now)
                self._handle_busy(now)
                self.line.handle_not_ready(link.gateway, now)
                self.choice.handle_not_ready(link.gateway)
                self._stalled.add(link.gateway)
                self._handle_lost(link, False, now)
            case "lost" | "wait":
                self._handle_lost(link, event.has_lied, now)
                if event.type == "wait" and not self.own:
                    # Only a gateway that is ready names a place.
                    self._stalled.clear()
                    self.line.handle_wait(link.gateway, event.ahead, event.return_ms, now)
                elif event.type == "wait":
                    # A full gateway has answered, so the next rival is no mere replacement, and waits for the budget.
                    self._tries = 0
                    if self._sender.has_redirected:
                        # A join needs no place.
                        self._couriers_due = 1
            case "status" if link.has_stream:
                self._handle_status(link, event.newest, now)
            case "full":
                link.owes_proof = False
            case "pong":
                self._handle_pong(link, now)
            case "tick":
                self._handle_tick(link, event, is_news, now)
            case "refused" if link is self.own:
                self._sender.handle_refusal(event.action, event.reason, now)
                if event.reason == "join_elsewhere" or (event.reason == "busy" and self._sender.is_wary):
                    self.set_blame("blocking")
                elif event.reason == "busy":
                    self._handle_busy(now)
            case "crowded" if link is self._own or link.role == "rival":
                link.crowded_tries = CROWDED_TRIES
                # In a full world every gateway says so at a hello, and each move would pay for the next.
                if link.greeting_ms is not None and link.passes is None:
                    link.passes = CROWDED_TRIES
            case "crowded":
                self._close_second()

    def _handle_busy(self, now: int) -> None:
        """In an overload every witness is late and slow. A cheat must not be able to put off a pause that runs."""
        if self._budget.level(DOUBTS_FREE) < 0:
            self._budget.rest(DOUBTS_FREE, now)

    def _hello(self, link: Link) -> Output:
        """If more have stalled than can well be bad, the world has halted, and no gateway could replay that to all."""
        is_halted = len(self._stalled) >= clamp(len(self.choice.order) // 3 + 1, 2, 8)
        return Output("hello", link.id, spare_ticks=0 if is_halted else SPARE_TICKS)

    def _handle_heard(self, link: Link, now: int) -> None:
        # If the rival was stalled as well, the whole world has paused, and its backlog should be streamed only once.
        rival = self._rival if link is self.own and self.is_silent(now) else None
        if rival and (now - rival.heard_at if rival.greeting_ms is None else rival.greeting_ms) >= TRIAL_MS // 2:
            self._tie(True, now)
        if link.greeting_ms is not None:
            link.heard_at, link.is_lively = now, True

    def _handle_status(self, link: Link, newest: int, now: int) -> None:
        if is_answer := link.greeting_ms is None:
            link.greeting_ms = now - link.heard_at
            link.heard_at = link.trial_at = now
            self._greeting_ms_least = min(self._greeting_ms_least, link.greeting_ms)
        if newest <= self.newest:
            self._stalled.add(link.gateway)
        is_level = newest + 1 >= self.newest
        if link is self._own:
            if is_answer:
                self._join(now)
        elif not self.own:
            self._leave("silent", now)
        elif is_level and self._blame:
            # Where one witness swallows actions, a third of the others may too.
            self._couriers_due = max(self._couriers_due, self._blame == "swallowing")
            self._leave("swallowing", now)
        elif is_level and self._ties(now) >= TIES_MAX:
            self._leave_slow(now)
        elif is_level and self.is_silent(now):
            self._start_carrying(link, now)

    def _handle_pong(self, link: Link, now: int) -> None:
        own, link.round_trip_ms = self.own, min(link.round_trip_ms, now - link.pinged_at)
        is_nearer = own and link.round_trip_ms <= self.choice.wanted_ms(own.round_trip_ms)
        is_near_enough = own and own.crowded_tries > 0 and link.round_trip_ms <= own.round_trip_ms + NEAR_MS
        # After the last scout the client must rest, so the further behind it is, the less choosy.
        spare_ms = max(0, now - self._due_at) // 8 if self._scouts_due == 0 else 0
        is_prompt = link.role == "scout" and link.round_trip_ms <= self._greeting_ms_least + NEAR_MS + spare_ms
        if is_prompt or (link.role == "probe" and (is_nearer or is_near_enough)):
            link.role = "rival" if is_prompt else "candidate"
            link.brought, link.heard_at, link.trial_at = self.newest, now, now
            self.choice.send_back(link.gateway)
            self.outputs.append(self._hello(link))
        elif not link.has_stream:
            self.choice.round_trips_ms[link.gateway] = link.round_trip_ms
            self._close_second()

    def handle_news(self, event: Input, now: int) -> int:
        """Takes a tick that no link has brought before, ahead of `handle`. Returns the time since the last."""
        last_at, is_timely, tick_ms = self._newest_at, event.age_ms < TIMELY_MS, self._settings.tick_ms
        self.newest, self._newest_at, self._is_newest_bare = event.tick, now, event.is_bare
        self._tries = self.opinions = self._couriers_due = 0
        self._due_at = now - event.age_ms + tick_ms
        self._late_ms_least = min(self._late_ms_least, now - self._due_at)
        # While the client gains on the world, another witness would be no help.
        is_gaining = event.age_ms + tick_ms // 4 < self._age_ms_least
        if last_at is not None or is_timely:
            self._age_ms_least = min(self._age_ms_least, event.age_ms) if self._late_ticks else event.age_ms
        self._late_ticks = 0 if is_timely else self._late_ticks + 1
        granted = now if is_timely else self._grace_until
        self._grace_until = max(granted, now + (TIMELY_MS if is_gaining else tick_ms // 2))
        self._stalled.clear()
        if is_timely:
            self._scouts_due, self._is_after_halt = 0, False
        elif last_at is not None and now >= last_at + HALT_MS:
            # Only those who waited the halt out at one witness were gathered there.
            self._scouts_due = SCOUTS if self.own and now >= self.own.trial_at + HALT_MS else 0
            self._scout_at = now + 2 * TRIAL_MS - self._settings.luck
            self._silences.rest(SILENCES_FREE, now)
            self._is_after_halt = True
            self._rest(now)
        # Whoever logs in just after a stall can tell only by a slow greeting and an old first tick.
        greeting_ms = (self.own.greeting_ms or 0) if self.own else 0
        return greeting_ms + event.age_ms if last_at is None else now - last_at

    def handle_age(self, age_ms: int, now: int) -> None:
        """The wall clock may bring the next tick forward, since the monotonic one stands still in a sleep."""
        self._due_at = min(self._due_at, now - age_ms + self._settings.tick_ms)

    def handle_receipt(self) -> None:
        """A courier that has got through costs no try, or each censor in a run would use up two."""
        if self._has_sent_courier:
            self._budget.refund()
        self._has_sent_courier = False

    def handle_timely(self, now: int) -> None:
        self._timely_ticks += 1
        self._pace.handle_good_tick()
        self._silences.handle_good_tick()
        if self._sender.is_content(now) and not (self.own and self.own.crowded_tries > 0):
            self._budget.handle_good_tick()
        if self._sender.is_ignored:
            self._couriers_due = 2
        elif self._sender.is_ignored_again and self._budget.level(self._free_for("swallowing") - MOVES_KEPT) < 0:
            # A blamed witness's rival is one of the two.
            self._couriers_due = 1 if self._blame else 2
        else:
            self._couriers_due = 0

    def _handle_tick(self, link: Link, event: Input, is_news: bool, now: int) -> None:
        is_first, is_own, link.brought = link.brought < 0, link is self._own, event.tick
        if event.tick == self.newest and self._is_newest_bare and not event.is_bare:
            # This link's next tick would build on surroundings that the client has not taken. A cheat could shake off
            # every rival so. Hence a rival has tied, and one that has already won is asked again.
            if not is_own:
                return self._tie(False, now)
            self.choice.bring_forward(link.gateway)
            return self._leave("stale", now)
        # The other link's hello no longer says what the client holds.
        if is_news and not is_own and (is_first or event.is_bare):
            self._leave_slow(now)
        elif is_first and self._second:
            self._tie(True, now)
        return self._compare(link, now)

    def _compare(self, link: Link, now: int) -> None:
        """`link` has just sent a tick."""
        own, rival = self._own, self._rival
        assert own
        lag = self.newest - own.brought
        is_at_ease = lag == 0 and now < self._due_at - self._settings.tick_ms + TIMELY_MS and not self._blame
        if not rival:
            if is_at_ease:
                self._search(own, now)
            return
        rival.has_own_kept_up |= link is own
        rival.ahead_since = None if lag <= 0 else now if rival.ahead_since is None else rival.ahead_since
        if rival.role == "candidate":
            is_prompt = self._newest_at is not None and now <= self._newest_at + NEAR_MS
            if link is rival and rival.brought == self.newest and is_prompt:
                self._leave("swallowing" if self._blame else "crowded" if own.crowded_tries > 0 else "far", now)
        elif lag >= 2:
            self._start_carrying(rival, now)
        elif is_at_ease and self._ties(now) < TIES_MAX:
            self._tie(False, now)

    def _handle_lost(self, link: Link, has_lied: bool, now: int) -> None:
        self.choice.round_trips_ms[link.gateway] = NEVER
        if has_lied:
            self.choice.liars.add(link.gateway)
        if link is self._own:
            self._leave("lost", now)
        else:
            self._close_second()

    def _judge(self, second: Link, now: int) -> None:
        """Ends a trial that is over. A rival stays for as long as neither link brings a tick."""
        # A rival that fell silent after its answer is no better, and a move would lose the own link's place.
        if second.ahead_since is not None or (second.is_lively and self.is_silent(now)):
            self._leave_slow(now)
        elif second.role != "rival" or (second.has_own_kept_up and self._blame):
            self._close_second()
        elif second.has_own_kept_up:
            self._tie(True, now)

    def _start_carrying(self, rival: Link, now: int) -> None:
        if not rival.is_carrying:
            self._send_copies(rival, now)
        rival.is_carrying = True

    def _send_copies(self, link: Link, now: int) -> None:
        self.outputs += [Output("submit", link.id, action=action) for action in self._sender.copy(now)]

    def _tie(self, is_late: bool, now: int) -> None:
        """A tie on a timely tick earns no rest, or a cheat would deliver only whenever a rival is due."""
        assert self._own
        # If a witness that has room does no better, the world itself is behind.
        if self._rival and self._rival.pings:
            self._scouts_due = 0
        self._close_second()
        self._own.ties, self._own.tied_at, self._tries = self._ties(now) + 1, now, 0
        if is_late:
            self._rest(now)

    def _rest(self, now: int) -> None:
        """The world or the player's line is slow, and a second stream would make it slower."""
        self._budget.rest(DOUBTS_FREE, now)
        self._late_ms_least = now - self._due_at

    def _leave_slow(self, now: int) -> None:
        self._rest(now)
        self._leave("silent" if self.is_silent(now) else "stale", now)

    def _leave(self, why: Why, now: int) -> None:
        """Closes the own link. The rival takes its place, if there is one."""
        if not self._rival:
            self._close_second()
        old, self._own, self._second = self._own, self._second, None
        assert old
        self.outputs.append(Output("close", old.id))
        self._blame, self.left_for, self.opinions = None, why, self.opinions + 1
        if old.greeting_ms is not None:
            self.outputs.append(Output("left", gateway=old.gateway, why=why))
            if why in ("far", "crowded"):
                self.choice.round_trips_ms[old.gateway] = old.round_trip_ms if why == "far" else NEVER
            else:
                self.choice.handle_departure(old.gateway)
        self._join(now)

    def _join(self, now: int) -> None:
        if self.own:
            self.outputs.append(Output("joined", gateway=self.own.gateway))
            self.choice.newcomers.discard(self.own.gateway)
            self.has_joined, self._tries, self.line = True, 0, Line()
            self._grace_until = now + (2 * TRIAL_MS if self._newest_at is None else TRIAL_MS)

    def _close_second(self) -> None:
        second, self._second = self._second, None
        if not second:
            return
        self.outputs.append(Output("close", second.id))
        if second.role == "rival":
            self.opinions += 1
        elif second.role != "courier" and self._own:
            self._own.crowded_tries -= 1

    def steer(self, now: int) -> None:
        """Does all that is due."""
        if self._second and now >= self._second.verdict_at:
            self._judge(self._second, now)
        if now >= self._dial_at():
            self._open(now)
        elif self.own and now >= self._next_scout_at():
            self._scouts_due, self._scout_at = self._scouts_due - 1, now + TRIAL_MS_MAX
            self._dial(self.choice.next(self.own.gateway), "scout", self._trial_ms(), now)
        elif (
            self._couriers_due and self.own and self._has_room() and now >= self._budget.ready_at(self._couriers_free())
        ):
            self._couriers_due, self._has_sent_courier = self._couriers_due - 1, True
            self._budget.spend(self._couriers_free(), now)
            # A join for one door's own slot has put that door first.
            if self._first_door and self._sender.has_redirected:
                self.choice.bring_forward(self._first_door.pop())
            self._dial(self.choice.next(self.own.gateway), "courier", self._trial_ms(), now)

    def wake_at(self, now: int) -> int:
        verdict_at = self._second.verdict_at if self._second else NEVER
        return min(verdict_at if verdict_at > now else NEVER, self._dial_at(), self._next_scout_at())

    def _next_scout_at(self) -> int:
        return self._scout_at if self._scouts_due and self.own and self._has_room() else NEVER

    def _free_for(self, blame: Blame | None) -> int:
        """A witness that lets nothing through is no honest one in an overload, and a third of the others may be so."""
        escapes = clamp(len(self.choice.order) // 3 + 1, 4, FREE_TRIES_MAX)
        return DOUBTS_FREE + (0 if blame in (None, "slow") else escapes)

    def _couriers_free(self) -> int:
        """A courier costs a gateway no stream, so it may go on where rivals have stopped, past every possible cheat."""
        return DOUBTS_FREE + max(len(self.choice.order) // 3 + 1, 4) + 2

    def _pace_free(self) -> int:
        """Leavers' addresses stay among those to try, so each newcomer brings one more free try."""
        return clamp(len(self.choice.order), 4, FREE_TRIES_MAX)

    def _has_room(self) -> bool:
        return not self._second and len(self.choice.order) > 1

    def _dial_at(self) -> int:
        """When trouble calls for the next connection."""
        if not self.choice.order:
            return NEVER
        held_until = self._held_until(self._rival) if self._rival else LONG_AGO
        unanswered_at = self._own.heard_at + SILENCE_MS if self._own else LONG_AGO
        if (due_at := self.line.due_at) is not None:
            return min(max(due_at, held_until, unanswered_at), self.line.urgent_at)
        wanted_at = min(self._doubt_at(self.own), self._blame_at()) if self.own else unanswered_at
        patient_until = min(self._pace.ready_at(OVERDUE_FREE), unanswered_at) if self._has_asked_another() else LONG_AGO
        return max(wanted_at, held_until, self._pace.ready_at(self._pace_free()), patient_until)

    def _has_asked_another(self) -> bool:
        """Whether a rival has already been tried for the tick that is overdue."""
        return self.own is not None and self._tries > 0 and not self._blame

    def _doubt_at(self, own: Link) -> int:
        # One late tick must not bring every player at once, and the less late, the more common it is.
        # But no witness may keep all ticks just short of that.
        spread_ms = isqrt(900 * self._settings.luck) >> min(self._late_ticks // 2, 10)
        overdue_at = max(self._due_at + TIMELY_MS + spread_ms, self._grace_until)
        was_timely = self._timely_ticks >= MEMORY_TICKS
        slid_at = self._due_at + (FIRST_SLIDE_MS + spread_ms if was_timely else self._late_ms_least + SLIDE_MS)
        rested_at = LONG_AGO if self._tries else min(self._may_doubt_at(), slid_at)
        silent_at = max(own.heard_at + SILENCE_MS, min(rested_at, self._silences.ready_at(SILENCES_FREE)))
        # A witness that has not brought the present since a halt is as good as silent.
        asked_at = self._silences.ready_at(SILENCES_FREE) if self._is_after_halt else NEVER
        return min(max(overdue_at, min(rested_at, asked_at)), silent_at)

    def _blame_at(self) -> int:
        if not self._blame:
            return NEVER
        return LONG_AGO if self._tries else self._budget.ready_at(self._free_for(self._blame))

    def _held_until(self, rival: Link) -> int:
        """A witness that does not even answer is soon replaced, unless the own link has fallen silent too."""
        is_mute = not self.own or self.own.heard_at >= rival.heard_at + SILENCE_MS
        doublings = clamp(self._tries + max(self._budget.level(DOUBTS_FREE), 0) - (3 if self.own else 1), 0, 4)
        hold_ms = min(TRIAL_MS << doublings, TRIAL_MS_MAX if is_mute else HOLD_MS_MAX)
        # If three witnesses agree that the tick is late, one that answers is kept until that is a halt.
        is_agreed = rival.greeting_ms is not None and len(self._stalled) > 2
        return max(rival.verdict_at, rival.trial_at + hold_ms, self._due_at + HALT_MS if is_agreed else LONG_AGO)

    def _trial_ms(self) -> int:
        """A slow line needs longer for any witness. A probe's greeting alone would leave out the handshakes."""
        return clamp(4 * (self.own.trial_at - self.own.dialled_at) if self.own else 0, TRIAL_MS, TRIAL_MS_MAX)

    def _open(self, now: int) -> None:
        if is_first_rival := not self._tries and self.own is not None:
            blame = self._blame if now >= self._blame_at() else None
            self._budget.spend(self._free_for(blame), now)
            self._use_pass()
            # If the next witness is slow too, the world is.
            if blame == "slow":
                self._budget.rest(DOUBTS_FREE, now)
            # A blamed witness loses to any rival, so that rival tells nothing about how late the world is.
            if not self._blame:
                self._late_ms_least, self._timely_ticks = now - self._due_at, 0
        is_patient = self._has_asked_another() and not self.is_silent(now)
        self._pace.spend(OVERDUE_FREE if is_patient else self._pace_free(), now)
        self._tries += not self._tries or self._rival is not None
        # An overdue tick can open the rival just before the silence would.
        follows_silence = is_first_rival and self.is_silent(now + SILENCE_MS // 2)
        if follows_silence or (is_first_rival and self._is_after_halt):
            self._silences.spend(SILENCES_FREE, now)
        trial_ms = TRIAL_MS_MAX if follows_silence else self._trial_ms()
        self._close_second()
        gateway = None if self.line.due_at is None else self.line.take_turn(now)
        self._dial(self._next_without_a_place() if gateway is None else gateway, "rival", trial_ms, now)

    def _next_without_a_place(self) -> int:
        """The next gateway in whose line the client does not stand, if there is one."""
        for _ in range(len(self.choice.order)):
            gateway = self.choice.next(self._own.gateway if self._own else None)
            if not self.line.has(gateway):
                break
        return gateway

    def _may_doubt_at(self) -> int:
        """A witness that asks its players to leave is often the one whose refusals have used their budgets up."""
        return LONG_AGO if self.own and self.own.passes else self._budget.ready_at(DOUBTS_FREE)

    def _use_pass(self) -> None:
        if self._own and self._own.passes:
            self._own.passes -= 1

    def _search(self, own: Link, now: int) -> None:
        """Seeks a witness that is nearer, or not crowded. One step for each timely tick, so a slow world is spared."""
        seeks_near = self._settings.finds_nearest and self.choice.handle_timely_tick()
        if own.crowded_tries > 0:
            if self._has_room() and now >= self._may_doubt_at():
                self._use_pass()
                self._budget.spend(DOUBTS_FREE, now)
                other = self.choice.next(own.gateway)
                self.choice.round_trips_ms[other] = NEVER
                self._dial(other, "probe", TRIAL_MS_MAX, now)
        elif seeks_near and self._budget.level(SEARCH_FREE if self.choice.has_departed else DOUBTS_FREE) < 0:
            if (gateway := self.choice.worth_probing(own.gateway, own.round_trip_ms)) is None:
                return
            self.outputs.append(own.ping(now))
            if self._has_room() and own.pings > PINGS_MIN:
                if self.choice.has_departed:
                    self._budget.spend(SEARCH_FREE, now)
                self.choice.handle_probe(gateway)
                self._dial(gateway, "probe", TRIAL_MS_MAX, now)

    def _dial(self, gateway: int, role: Role, trial_ms: int, now: int) -> None:
        """The link is the own one if there is none."""
        self._dialled += 1
        link = Link(self._dialled, gateway, role, trial_ms, now, now, now)
        self.outputs.append(Output("dial", link.id, gateway))
        if self._own:
            self._second = link
        else:
            self._own = link
