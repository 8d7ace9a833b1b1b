# Stopping a node that was resumed from a snapshot

## The problem

Every wrong answer that the guard against reverted servers leaves open needs a snapshot of memory. A process that is resumed from one cannot tell by itself: its clock, its counters and its random numbers are all as they were.
Only the hypervisor knows.

## The options

| signal | verdict |
| --- | --- |
| The ACPI generation ID (VMGenID) | Linux uses it to reseed its own generator, and shows programs no counter that only it moves. |
| The clock's jump | A resumed guest's clock need not jump, and safety would rest on a clock. |
| VMClock's `disruption_marker` | It also changes in a live migration, which reverts nothing. Every migration would restart the node. |
| VMClock's `vm_generation_counter` | It changes only when saved state is loaded, and a program can map its page. This was built. |

## What was built

`18f2b750` maps the page, and looks at the counter before each send on a link or to a client. If it has changed, the process exits.
That is one rule for every history: a reverted process tells nobody anything new, and after its restart it is an ordinary old disk. The look is one load from memory beside a system call, and was not timed.
Looking as a request arrives was the first idea. It misses what a process sends by itself, such as a request to drop its partner.

A lab of twelve real processes ran with a file in the device's place. After the counter in that file was raised, the next read got no answer, every node stopped, and all served again after a start.

## Why it was reverted

No hypervisor at hand offers the counter to its guest's programs. The layout comes from Linux's header, and a file behaves as a shared page does. But whether the hypervisor raises the counter before the guest's first instruction is the whole guarantee, and only a real revert can show that.
An administrator who relied on it would take the snapshots that the manual warns of.

To take it up again, test it on such a hypervisor, make it a setting, and let the packaged units open the device. Sends that do not pass through `rawio`, such as the admin API's and TLS handshakes, need the look too.
