# The listening hid other rules from the simulation

**Found by.** `scripts/weakened-rules`, at 40 seeds. Two weakened rules were missed, and a third no longer compiled.

**Cause.** Many tests keep the machines that know best away for 13 s. Since [a start listens](a-start-does-not-listen.md) for 40 s, no launcher's hosts could commit in that time, whatever their quorum.

**Fix.** Those machines now stay away for 53 s. `floors::a_launcher_that_has_lost_its_record_…` is new.

**Cost.** The tests of floors, forks, histories and old disks take 29% more processor time.
