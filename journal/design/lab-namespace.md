# One supervisor, in two networks

## The problem

Nodes must live in a private network namespace, where packets can be dropped without root. Clients, operators and
Prometheus must reach them from the host, whatever is cut. A namespace without root has no way to a veth on the host,
so nodes inherit sockets that were opened outside. Three things made that harder than opening them all at `up`:

- a node added later needs new host sockets;
- a socket that the supervisor keeps open goes on accepting for a dead node, so a client would hang instead of being refused;
- a lab must leave nothing behind, whichever of its processes is killed.

## Options

| option | verdict |
| --- | --- |
| Supervisor wholly inside, with sockets opened beforehand | Cannot add a node, nor let the web page dial the managers' host ports. Not built. |
| Two processes, one on each side, passing descriptors | Works, with a second protocol and a second thing to die. Not built. |
| Proxying bytes between the sides | Puts two more copies on the path that benchmarks measure. Not built. |
| One process in a new *user* namespace only, with one locked thread that unshares the *network* | Chosen. |

A network namespace belongs to a thread, and so do the sockets and children that it makes. That one thread starts the
nodes and opens netlink; all the others are still on the host. It never ends, so it is also a safe parent for
`PR_SET_PDEATHSIG`, which fires when the parent *thread* dies. When the unshare is refused, the same thread simply stays
on the host, so the lab without namespaces is not a separate code path.

`shutdown(SHUT_RD)` makes a listening socket refuse while it keeps its port, and `listen` revives it. There are no PID
files: every process inherits one `flock`, so "the lock is free" means that all are gone, after a crash or a reboot too.

## Cuts

Each fault is a table with one set of address pairs and one rule. A change loads a new table and swaps it in with one
transaction, which makes a large cut begin at one instant and survives someone else's `nft flush ruleset`. A flap
toggles only the rule. `lab cut s1-200 g1-120` (48,000 one-way pairs) takes 0.15 s and the heal 0.013 s.

The MTU of `lo` stays at 64 KiB. With 1,500, the filter should see a large write first as one offloaded packet and then
as small retransmissions, so `--min-bytes 2000` would slow a link instead of blocking it. That was reasoned, not tried.

## What went wrong

- **Ports drawn one by one.** A stopped 12-node lab lost a port to another lab within two minutes, on a machine that
  was also running a fleet. A fleet scatters about 770 ports over 21,768, so it hits one of a small lab's 22 about half
  the time. Ports now come in one run from a random start, and two runs of those lengths overlap about 4% of the time.
- **Lifting a throttle** set the class to 100 GiB/s, and the kernel said "invalid argument": that number's low 32 bits
  are zero. Uncapped is now 4 GB/s.
- **`--dir ""`**, which is what a script's unset variable gives, made a lab with its keys in the current folder. It is now an error.
