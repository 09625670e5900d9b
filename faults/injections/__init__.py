"""The faults. Each strikes at once, lasts a while, and mends what a person or the hardware would mend."""

from . import amnesia, mistakes, old_disks, partitions, power, preemption, racks, rows, signals, solitude
from . import starvation, storage
from .sickness import SICKNESSES
from .strike import FAULTS, LAUNCHED, MODES, NETWORKED, SEVERAL, Strike
