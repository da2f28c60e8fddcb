"""Handles, friends, mute lists and letters, as Hollowmere includes them (docs/reference/rules.md)."""

from ..social import HANDLE_RULE, Social, directory_below_slots
from ..world import World
from .layouts import Befriend, Citizen, ClaimHandle, Failed, Letter, Mute, Outcome, Subscribe, Verb, Visit, read

_BOOK_IDS = 256
# These verbs borrow older verbs' failures, so that a client of version 0.1.0 can follow the same citizen.
_REFUSALS = {
    "malformed": "This world has yet to vote for version 5 of the rules.",
    "bad_text": HANDLE_RULE,
    "unskilled": "Only an owner's key can choose a handle.",
    "plot_taken": "That handle is reserved or taken, or looks like one that is.",
    "has_other_plot": "This citizen has a handle already.",
    "not_enough": "Choose a handle first.",
    "no_such_target": "That is no other citizen with a handle.",
    "exhausted": "There is no room for more.",
}


def refusal_of(verb: Verb, outcome: Outcome) -> str | None:
    """Why one of these verbs failed, as a sentence. None if it did not, and for any other verb."""
    if not isinstance(outcome, Failed) or not isinstance(
        verb, ClaimHandle | Befriend | Mute | Subscribe | Letter | Visit
    ):
        return None
    if isinstance(verb, Letter) and outcome.failure == "bad_text":
        return "The letter is empty."
    return _REFUSALS.get(outcome.failure, f"That failed: {outcome.failure}.")


def social_of(world: World) -> Social:
    sizes = world.founding.record.world
    end = sizes.citizen_slots + sizes.entities - sizes.citizens
    return Social(world, directory_below_slots(end, end + _BOOK_IDS), _find_in)


def _find_in(record: bytes) -> tuple[str, int] | None:
    citizen = read(record)
    return (citizen.handle, 2 * citizen.vaults) if isinstance(citizen, Citizen) and citizen.handle else None
