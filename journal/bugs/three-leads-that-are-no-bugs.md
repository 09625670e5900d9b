# Three leads that needed no change to the program

Independent checks raised these.

- **`result_hosts` can name a host whose disk has since been lost.** It says where the files were synced when the run ended, and a host that is started again is documented
  to say the same. A finished run is not watched. There are three keepers at least, so one of those named has the files after any two lost disks.
- **`measuring_window_ps.to` is below `from`** if `output.measure` has no `to` and the traffic ends before its `from`. Each is what it is documented to be, nothing is measured,
  and the `not_steady` warning says why. Raising `to` would change results, and so the model's version. `docs/results.md` now mentions it.
- **`peak_queue_bytes` stops at 2³² − 1.** The counter saturates on purpose, and does not wrap, so a queue of over 4 GiB for one link is understated but still ranks first. A wider one would
  change the tables of such runs. `docs/results.md` now gives the limit.
