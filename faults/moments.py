"""The moments at which faults are aimed. Each returns the host that is caught in the act, if any."""

import asyncio
import re

# A moment that a fault has put out of reach must not hold up the faults behind it.
PATIENCE_S = 20
NO_MOVE = object()


class Moments:
    def __init__(self, last_time_ps):
        self.last_time_ps = last_time_ps
        self.waiting = None
        self.ending = asyncio.Event()

    def printed(self, line):
        self._offer(line)

    async def writing(self, host, path):
        """Called while the writer is held at the gate. A fault that waits for this strikes before it goes on."""
        event = {"kind": "writing", "host": host, "path": path}
        if begins_the_end := is_verdict(event) and not self.ending.is_set():
            self.ending.set()
        if self._offer(event) or begins_the_end:
            await asyncio.sleep(0.01)

    async def reach(self, moment, random, at_all_costs):
        """Returns the moment that came, and the host. A run may be too quick for the one that was meant."""
        meant = asyncio.create_task(getattr(self, moment.replace("-", "_"))(random))
        last_chance = [asyncio.create_task(self.ending.wait())] if at_all_costs and moment != "publishing" else []
        await asyncio.wait([meant, *last_chance], return_when=asyncio.FIRST_COMPLETED)
        if meant.cancel():
            return "publishing", None
        return ("at-work", None) if meant.result() is NO_MOVE else (moment, meant.result())

    async def start_up(self, random):
        await asyncio.sleep(random.uniform(0, 0.6) ** 2)

    async def together(self, random):
        await asyncio.sleep(random.uniform(0, 0.02))

    async def under_way(self, random):
        for _ in range(random.randint(1, 2)):
            await self._next(lambda event: event["kind"] == "commit")
        await asyncio.sleep(random.uniform(0, 0.2))

    async def at_work(self, random):
        """Whether or not anything has been committed."""
        await self._next(lambda event: event["kind"] in ("started", "progress"))
        await asyncio.sleep(random.uniform(0, 0.5))

    async def mid_move(self, random):
        """Between a `moving` line and the first steps of the new epoch."""
        if not await self._next(lambda event: event["kind"] == "moving", patience_s=6):
            return NO_MOVE
        await asyncio.sleep(random.uniform(0, 0.4) ** 2)

    async def mid_checkpoint(self, random):
        return await self._nth_write(random.randint(1, 12), random.choice(["/checkpoints", "/commits"]))

    async def mid_recovery(self, random):
        """Either while the last fault is being noticed, or as the new epoch begins."""
        if random.random() < 0.5:
            await asyncio.sleep(random.uniform(0.02, 1.2))
        else:
            await self._next(lambda event: event["kind"] in ("started", "resumed"), patience_s=3)

    async def last_stretch(self, random):
        """Just before the run ends, or a real bug commits."""
        near = self.last_time_ps * random.uniform(0.75, 0.95)
        event = await self._next(lambda event: (event.get("time_ps") or 0) > near or is_verdict(event), patience_s=None)
        return event.get("host")

    async def publishing(self, random):
        event = await self._next(is_verdict, patience_s=None)
        for _ in range(random.randint(0, 5)):
            event = await self._next(is_verdict, patience_s=0.05) or event
        return event["host"]

    async def _nth_write(self, count, part):
        for _ in range(count):
            if not (event := await self._next(lambda event: part in event.get("path", ""))):
                break
        return event.get("host")

    async def _next(self, is_wanted, patience_s=PATIENCE_S):
        self.waiting = (is_wanted, asyncio.get_running_loop().create_future())
        done, _ = await asyncio.wait([self.waiting[1]], timeout=patience_s)
        self.waiting = None
        return done.pop().result() if done else {}

    def _offer(self, event):
        wanted = self.waiting and not self.waiting[1].done() and self.waiting[0](event)
        if wanted:
            self.waiting[1].set_result(event)
        return wanted


def is_verdict(event):
    return re.search(r"tables|result\.json|diagnostic\.json|run\.json", event.get("path", ""))
