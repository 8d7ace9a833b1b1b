# Checking owners: a model, rivals and a contest

**Problem.** The history checker judges blocks. Two mounts can destroy a file
system while every block stays linearizable, so random faults with one writer for
each volume could never find a fault of ownership.

**Rivals alone are too weak.** A stranger that tries to write to an owned volume
meets only one rule, and the volume never changes hands. So the chaos runs also
have a contested volume, which three identities take in turn, leaving in order
three times in four. Its judge uses only what clients see: who had a write
acknowledged, and who has begun to disconnect. On the release before owners, seed 1
broke both checks, the rivals' within its first second.

A contender keeps its cache when it loses a connection, as a guest does, so the judge also
refuses its write if another has written since it mounted. When that leaves it read-only, it
unmounts and has itself readmitted. Without that step all three were soon outdated, and the volume stood still.

**A second connection of the owner is tried only in calm.** During a fault it may
rightly replace a connection that shows no life, and no client can tell whether
that was so. For the same reason the read-back comes from another identity.

**What the runs catch.** With a fault planted in the log's rules, 23 of 24 seeds
caught a lost connection that frees the volume, and 4 of 24 a claim by an outdated
connection. None of 120 caught a fence that is never sent to the units, even after
contenders began to abandon slow writes and to compare what they read: the old write
must land between a successor's read and its first write there. That rule rests on
the model and on aimed tests.

**Two mistakes of the harness.** In a lab every client came from 127.0.0.1, so a
reader was taken for the owner's return, and the owner got a read-only export. Each
workstation now has an address of its own. And the contest at first ended with a write
in flight, which the comparison of the disks reported as copies that differ.

**The model's size.** The first `model/owner.pml` gave each connection a step for
sending its claim, sending its write and closing. It found no error, in 34 million
states and 65 s. A request may be delayed for ever, so a connection that stays open
until the log hears of its end can do all that a closed one's stragglers can. Without
those steps it has 1.06 million states and takes 2 s, and still catches every planted
fault. With four connections (`-DCONNS=4`, compiled with `-DHC4`, which may miss a few
states) it found no error in 52 million states, or in 8 million on a shared volume.

The model leaves out what a handshake answers, repeats of a registration, and
progress. The chaos runs cover those.
