# S3: a stranger's hold on ports hid a host, or stopped all commits

**How it showed.** Another user who kept port 7411 silent hid hosts that had taken 7412. One who took the six ports that three hosts had chosen for etcd stopped every commit.

**Cause.** A dial that timed out did not try the peer's other ports. A host held only the UDP ports of etcd's numbers, and never chose others.

**Fix.** A control link tries the other ports after a timeout too, every 5 s, and other links try them while they wait. A host now listens on etcd's ports itself for as long as it runs, and relays them to Unix sockets in the member's private folder.

**Test.** `a_port_that_a_stranger_keeps_silent_does_not_hide_the_host`, `the_ports_of_etcd_are_held_while_no_member_runs`, `a_run_commits_in_a_folder_that_can_hold_no_sockets`.

**Cost.** A dial to a silent machine takes twice as long now and then. Where DIR can hold no socket files they go in a temporary folder, which a host that is killed leaves behind. A member is out of reach while its host is paused.

**Checked independently.** Two things broke, and are mended. One silent port of a follower still stopped every commit, since only control links looked further, and followers have none between them.
And nothing committed where DIR can hold no sockets. Two paused hosts of five, and 15 silent ports, did no harm.

**Whoever held all 16** still kept a host out. It now takes the first free one of 4,096 spare ports that are derived from the secret (`transport/src/spare_ports.rs`), and calls its peers, whose hellos
have gained the sender's port. Peers that miss it also try 16 of those, in case all have moved. etcd's ports go on above their range. Test: `folders/held_ports.rs`.
A peer that is down costs twice the dials. Nothing can listen on a machine all of whose ports are held, and a spare port is of no use if a firewall closes it.

**Checked independently.** Hundreds of held spare ports on every machine kept hosts apart for minutes. A host that has moved now tries all of a missing peer's in order, 128 a second, or 25 if they
are silent: `hosts_find_each_other_though_hundreds_of_their_spare_ports_were_held`.

**A port that the hosts file names** was still waited for, so its holder kept the host out, and a small run from committing. That host now takes a spare port too, says so, and moves back once its own is free.
Tests: `a_host_takes_part_though_its_line_names_a_port_that_is_held` and the one after it, and `a_host_listens_though_the_port_on_its_line_is_held`.

- That alone made things worse behind a firewall that opens only the named port. The host was heard and given work but could not be called, so the run stood for 20 s and then left it out for minutes.
  A host on a spare port now uses no link to a peer until that peer has called it back (`Channel::CallBack`, which is new in the protocol). Test: `a_host_behind_a_firewall_holds_nobody_up_…`.
  There it counts as dead while its port is held, as before, and gives up after two minutes: the firewall leaves it no other place to listen.
- The named port also kept out a second copy of the host, even if the first was paused. A socket that marks the host as running does that now, and counts only if its holder is the same user:
  `a_second_copy_of_a_host_takes_no_port_whichever_the_first_has`. Where no port is named, a copy is found only by dialling.
  That missed a copy on a later port than the first free one, and now tries all 16: `a_second_copy_of_a_host_takes_no_port_that_was_held_when_the_first_started`.
- A peer that is down is now looked for on 16 spare ports a second even if its line names a port.

**Checked independently.** Two things broke, and are mended.

- A stranger on a host's port, named or not, could pass connections on to the real one. It read nothing, but by delaying them it made a run 100 times slower for good.
  A hello now says which port was dialled too (a change of protocol), both ends refuse a link that came by another, and the caller goes to the real one. So a port can't be forwarded to another number.
  Test: `no_link_goes_through_a_stranger_that_passes_connections_on_to_the_host`.
- The mark was an abstract socket. Anyone could fill its queue or take its name, and a second copy then ran beside a paused first, with the right result. It is now a UDP socket on loopback
  that has neither, and is looked for in `/proc/net/udp`. Test: `a_second_copy_of_a_host_takes_no_port_after_thousands_of_tries`.

Restarts at once, and a stranger who took all of a killed host's ports, held. With two hosts on a firewalled machine, one on a spare port was given work by its neighbour, and was left out within 10 s.
A run's first start needs every host, so there a held port behind a firewall that leaves no spare one open keeps commits back until it is free, as a dead host does.

**Checked independently.** The refusal of relays and the mark held, with a slow relay on every named port, moves back and forth, restarts at once, and two copies that started together.
Holding etcd's ports had [shut out many of its releases](etcd-speaks-only-tls-1-2.md).
The hand-made hello of `no_port_answers_another_secret_no_certificate_or_plain_text` lacked the new field, so that test failed. It has it now, as has the fuzzer's.

**Checked independently.** Asking all 16 ports has a cost, since a holder of any of them now delays a host, and not only one of the first. Three hosts reach their first epoch in 0.1 to 0.3 s, as before, and in 0.4 s beside another run.
With a holder whose queue is full they take 1.1 s, and with a silent one 2.2 s. One that hangs up after 1.5 s is dialled four times, and the run began without that host in 4 of 4 tries, and in none before.
The whole probe now has one limit, of 2 s (`a_stranger_that_hangs_up_slowly_on_a_later_port_does_not_make_a_host_late`).

**Checked independently.** On real processes a second copy was kept out by a first that was paused for 1 or 1.7 s, flooded, both, on a later port, or behind a stranger that hangs up slowly.
Where no port is named, one that is paused for 2.6 s let it in, as it did before. By the code, the limit also misses a first copy that hangs up on the probe and answers the next try over 2 s after the first began. No trial did that.

**Every host now holds the mark**, for as long as it listens, so a paused copy keeps a second out whatever its line says: `a_host_does_not_listen_beside_a_paused_copy_of_itself`. A stranger's mark still counts for nothing.
But the kernel lists 4,000 UDP sockets in 0.03 s and 16,000 in 0.26 s, so a stranger with very many could have held up any host's start. Only the first 16,384 are read:
`a_stranger_with_many_sockets_does_not_make_a_host_read_them_all`. Among more than that a mark could be missed.

**The kernel is now asked for just the sockets that are aimed at the mark's port** (`sock_diag`, in `transport/src/udp_sockets.rs`), however many others there are: `a_paused_copy_is_found_among_tens_of_thousands_of_sockets`.
Where a kernel lacks or forbids that, the first 16,384 are read as before, and beyond those a copy is found only by dialling.

**Behind a firewall, still open.** No choice of port can help, since the only one that peers can reach is held. The host could only take part over connections that it makes itself.
That needs every link and file transfer to be made in reverse on request, and a relay between two such hosts. It is possible, and was not built.
