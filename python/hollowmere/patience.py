"""How late an action may be before its witness is blamed (docs/protocol.md, section 11), counted in missed ticks."""

SLACK_MIN, SLACK_FIRST, SLACK_EARNED_MAX, SLACK_MAX = 1, 4, 5, 16
FADING = 0.9
DRY_TICKS_MAX, LATE_TICKS_MAX = 6, 32


class Patience:
    """Late receipts lengthen the slack, each blame doubles it, and it fades once nothing is late."""

    def __init__(self) -> None:
        self._slack: float = SLACK_FIRST
        self.handle_move()

    @property
    def is_calm(self) -> bool:
        """Whether nothing has been late for a while."""
        return self._slack == SLACK_MIN

    def handle_move(self) -> None:
        """The slack stays, since it describes the world."""
        self._missed = self._dry_ticks = self._late_ticks = 0
        self._delivered: int | None = None

    def handle_miss(self, misses: int) -> None:
        self._missed = max(self._missed, misses)

    def handle_receipt(self, misses: int | None) -> None:
        """None for an action that another witness had too. Its receipt earns the own witness no slack."""
        if misses is not None:
            self._delivered = max(self._delivered or 0, misses)
        self._dry_ticks = 0

    def handle_stall(self) -> None:
        self._slack = SLACK_MAX

    def handle_tick(self, is_rush: bool) -> bool:
        """Returns whether to blame the own witness."""
        # A tick that comes on the heels of another has given no action a second chance, so the next one decides.
        if is_rush and self._slack < 2 * SLACK_MIN:
            return False
        missed, delivered, self._missed, self._delivered = self._missed, self._delivered, 0, None
        is_late = missed > SLACK_MIN
        # Ticks in a rush were held up, which is no sign that all is on time again.
        if not is_late and not is_rush:
            self._slack = max(SLACK_MIN, FADING * self._slack)
        if delivered is not None:
            self._slack = max(self._slack, min(SLACK_EARNED_MAX, 2 * max(delivered, missed if is_late else 0) + 1))
        self._dry_ticks += missed > 0
        if is_late or (delivered or 0) > SLACK_MIN:
            self._late_ticks += 1
        elif delivered == 0:
            self._late_ticks = max(0, self._late_ticks - 1)

        if missed > self._slack:
            self._slack = min(SLACK_MAX, 2 * self._slack)
        elif self._dry_ticks > DRY_TICKS_MAX:
            self._slack = SLACK_MIN
        elif self._late_ticks <= LATE_TICKS_MAX:
            return False
        self.handle_move()
        return True
