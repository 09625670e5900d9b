# `swift` slept for a thousand round trips after a short outage

**Found by** an independent test of the transports. One uplink of eight was down for 30 µs, and a stream ended at 3,660 µs. Under `nscc` it ended at 198.

**Cause.** The lost packets timed out one by one, and each halved the window. A packet's third copy also measures no round trip, so a small window could not grow while it sent those. That made another case take 2,544 µs, where 0.2.0 took 374.

**Fix.** A timeout cuts only if its packet left after the last such cut. A window below one packet has a single one in flight, and times that itself. The two cases take 198 and 340 µs.
`nscc` takes only the lost bytes off its window, and `dctcp` goes to one packet however often it is told.

**Test.** `swift_is_back_at_its_rate_soon_after_an_outage`.

**Cost.** Figures move under `swift` with losses. Of 300 random scenarios, 19 got a quarter faster. One got as much slower, but not with all of three seeds.
