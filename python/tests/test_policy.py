"""The traces that the Rust client recorded (docs/reference/client-policy.md)."""

import json
import os
from pathlib import Path

from conftest import ROOT

from hollowmere.policy import Input, Output, Policy, Settings


def test_the_policy_repeats_every_recorded_trace() -> None:
    lines = Path(os.environ.get("POLICY_TRACES", ROOT / "vectors/policy.jsonl")).read_text().splitlines()
    for number, step in enumerate(map(json.loads, lines), 1):
        if isinstance(step, dict):
            policy = Policy(Settings(**step["settings"]), step["at"])
            continue
        # This client reports no health, and so no halt.
        now, event, outputs, *state, _is_line_halted, is_busy = step
        assert policy.handle(Input(**event), now) == [Output(**it) for it in outputs], f"line {number}"
        assert [policy.wake_at(now), policy.has_asked_around, policy.best_line] == state, f"line {number}"
        assert policy.is_busy(now) == is_busy, f"line {number}"
    assert len(lines) > 1000
