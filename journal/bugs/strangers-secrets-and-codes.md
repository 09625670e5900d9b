# A stranger's port, a password, a shared secret and escape codes

**Found by** independent tests of guards and of input files, and a reading of the code for the secret.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Another user's sweep on the port of a killed one ended all its machines. | Any other secret was final. | It is final only until the first link. | `a_machine_that_has_been_linked_outlasts_a_stranger_on_its_sweeps_port` |
| A machine that joined by loopback listened on every address. | Its shelf always did. | It listens on loopback then. Others were never told of another address. | `a_machine_that_joins_by_loopback_listens_on_no_other_address` |
| A password in `AWS_ENDPOINT_URL` reached a log. | The client's errors quote its URLs. | Such a URL is refused, and not repeated. | `a_password_in_the_endpoint_of_s3_is_refused_and_not_repeated` |
| Whoever had a `FILE.secret` could join its owner's sweeps. | A sweep's secret was derived from that one. | It is derived from the home's own. | `the_secret_of_a_run_does_not_open_its_owners_sweeps` |
| Escape codes in files and in designs' names reached the terminal. | Each message had to escape its own quotations. | `command/src/printable.rs` spells them out in all that is printed. | `a_control_character_in_a_file_is_spelt_out_where_it_is_quoted`, `a_control_character_in_a_designs_name_is_not_printed` |

**What is left.** All of a user's `FILE.secret` files are the same. A guest in the same home is promised to need no variable, and has no hosts file from which to derive another. `WARPSIM_SECRET` gives a run its own.
