"""The files that hold the rows of tables are damaged or lost. Only `scripts/faults rows` draws these."""

import os

from .power import blackout
from .strike import fault


def pieces(strike, host):
    """The names with `#` are those of files still being written."""
    return sorted(path for path in strike.cluster.root.glob(f"**/hosts/{host}/**/rows/*") if "#" not in path.name)


@fault(modes=())
async def flip_bit_in_rows(strike):
    """In every piece on one disk."""
    strike.cluster.kill(lambda _: True)
    strike.hides.append(strike.host)
    for path in [path for path in pieces(strike, strike.host) if path.stat().st_size]:
        with path.open("r+b") as file:
            place = strike.random.randrange(path.stat().st_size)
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, place)[0] ^ 1]), place)
        strike.cluster.disks.sync(path)
        strike.cluster.record.add("damaged", name=path.name)
    await blackout(strike)


@fault(modes=())
async def lose_a_piece(strike):
    """Every copy of one piece is lost, while the checkpoints that list it stay."""
    strike.hides.extend(strike.everyone)
    await blackout(strike)
    copies = pieces(strike, "*")
    lost = strike.random.choice(copies).name if copies else None
    for path in [path for path in copies if path.name == lost]:
        path.unlink()
        strike.cluster.disks.sync(path.parent)
