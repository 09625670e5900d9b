"""The faults. Each strikes at once, lasts a while, and mends what a person or the hardware would mend."""

from . import amnesia, mistakes, partitions, power, preemption, racks, rows, signals, solitude, starvation, storage
from .strike import FAULTS, LAUNCHED, MODES, NETWORKED, SEVERAL, Strike
