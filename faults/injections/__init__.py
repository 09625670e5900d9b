"""The faults. Each strikes at once, lasts a while, and mends what a person or the hardware would mend."""

from . import amnesia, failing_calls, machines, membership, mistakes, neighbours, old_disks, partitions, power
from . import preemption, racks, rows, signals, solitude, starvation, storage
from .sickness import SICKNESSES
from .strike import FAULTS, LAUNCHED, MODES, NETWORKED, SEVERAL, Strike
