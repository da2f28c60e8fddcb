"""What an update costs this client, plain, packed and lean, in microseconds of processor time.

python/run python bench/updates.py FILE, with the FILE of `cargo run --release --example update_bytes`
"""

import json
import sys
import time
from itertools import pairwise
from pathlib import Path
from statistics import mean
from unittest.mock import Mock

from hollowmere.borsh import decode
from hollowmere.founding import Founding
from hollowmere.game import Bot, Resource
from hollowmere.layouts import FollowCitizen, Reply, Update
from hollowmere.packed import Unpacker
from hollowmere.verifier import Verifier

record, streams = json.loads(Path(sys.argv[1]).read_text())
for name in ("plain", "packed", "lean"):
    founding, rows = Founding(record), []
    for citizen, frames in (stream[1:] for stream in streams if stream[0] == name):
        unpacker, verifier = Unpacker(), Verifier(founding, FollowCitizen(citizen))
        bot = Bot(Mock(founding=founding))
        for at, digits in enumerate(frames):
            frame, times = bytes.fromhex(digits), [time.process_time()]
            update = unpacker.unpack(decode(Reply, frame))
            times.append(time.process_time())
            assert isinstance(update, Update)
            tick = verifier.verify(update, 0, 0)
            times.append(time.process_time())
            bot.client = Mock(tick=tick, record=tick.record)
            bot.nearest(lambda sight: isinstance(sight, Resource))
            if at > 0:
                rows.append([end - start for start, end in pairwise([*times, time.process_time()])])
    reading, verifying, looking = (1e6 * mean(column) for column in zip(*rows, strict=True))
    print(f"{name}: reading {reading:.0f}, verifying {verifying:.0f}, the nearest resource {looking:.0f}")
