# The rows of long windows overran the memory limit

With records, `--optimism auto` took a worker from 5 to 16 MiB under `--memory 4MiB`, and 12 to 22 MiB more than without records under the default.

A window's rows did count against a block's quota, but only by their cells, and only every 4,096 events. Their lists grow by doubling. When the window is kept they are copied into the worker's
ledger, and again to be sent. So rows that filled the quota took about four times that.

They may now take a 32nd of the quota, and are weighed after every quantum. A block that has more ends the window there.
`a_workers_memory_does_not_grow_with_the_rows_that_it_records` holds `auto` to 16 MiB again.
