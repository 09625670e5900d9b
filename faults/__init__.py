"""A black-box fault harness for warpsim, first written from its documents without sight of its source.

    plan        a seed becomes a cluster, a load, and faults aimed at moments
    trial       carries out one plan and keeps a record of it, with the help of
      cluster     starts the program as its users do, and watches what they would see
      injections  the faults;  moments: when they strike
      gate        holds each sync and rename, through shim.c;  disks: what a power cut would leave
      network     a namespace for each machine;  processes: who belongs to which machine
      services    the site's etcd, and disks that can hang
    what_ifs    plans of two trials, of which the second starts from the first one's checkpoints
    sites       plans with crowded machines, lost disks, changing hosts files, a shared store and failing calls
    gathered    makes a record from the logs and folders of real machines
    promises    checks a record against the sequential reference
    campaign    many trials side by side
    sweeps      stops and resumes `warpsim sweep`, and checks its table
    dealt       sweeps and searches on hosts that fail
"""
