# Finding a lone link

**The problem.** [Detours over standing links](standing-links.md) guess among buddies, and then survey the cluster. Where only one other node reached a server, that took 5 s among 400, and b0dc396 had taken 53 ms.
With no leader and that server marked `down` it took minutes, which broke P4. The difficulty is that a dead server looks just the same, is far more common, and is missed by hundreds of nodes at once.

## Nodes that are down

Every saving on a node that is down rests on the leader looking for it. So the savings now lapse 3 s after a leader last answered a report. In simulation, two such nodes in a row among 400 servers are found in 12.5 s.
Going by the kind of call would have been cheaper with no leader and a dead rack. But several kinds are never cancelled, so a waiting call does not show that a client waits.

## The canvass

A survey is too dear to start early. A query and its list of 130 to 400 names cost several times what a probe does, and only a second pass shows what the first one's dials found.
So a search whose calls still wait after 40 ms sends one bare probe through each neighbour: 16, then 64, then 256, 10 ms apart. A relay with no link to the target tries one TCP connection, and says so if that is accepted.
The searcher then has one such relay shake hands. After 200 ms the nodes of its own role follow, by two relays.

| one link left, among 400 servers, with no leader | b0dc396 | the survey alone | with the canvass |
| --- | --- | --- | --- |
| from a server that had never dialled it (simulated network) | 53 ms | 4.9 s | 76 ms |
| from another gateway (the core's model) | | 4.4 s | 207 ms |

We also weighed letting the node that is cut off do the work, since a dead one then costs nothing. But it has no calls of its own, and learns of the cut only from its monitor, after 200 ms or more.

## What went wrong

We thought that four limits would keep the canvass from feeding itself. Its waits are multiples of the node's patience. It never seeks a peer whose kernel acknowledges. Witnesses do not canvass. And a relay dials at most two nodes a second.
They were not enough.

- **At first a relay shook hands as soon as it could** (c0a6aa8). A starved server behind a cut then got 29 handshakes in 100 ms, which made it later. Relays now only offer, and the canvass stops at the first offer.
- **Each searcher asked in its own order**, so a hundred searchers still chose a hundred relays. All who seek one target now ask in the same order.
- **A rack's death at 400 × 120 went from under 500 ms to about a second**, since the canvasses ran during its failover. While a leader answers, the canvass now [waits for that](fleet-returns.md), 0.5 s in such a fleet.
  So under a leader a large fleet fails over from a server with a lone link, and finds the link afterwards. That is a miss against b0dc396's 53 ms, and a choice.
- **The first version deadlocked.** A relay took the router's lock inside that of a peer's links. No simulation showed it, and the first fill of a real fleet did.
- **The server with the lone link was the slowest to find its partners**, in 350 to 600 ms. All its guesses of two relays went out through gateways. Some now go out through its own role.

## On real processes

In a lab of 48 × 12, one server was cut from every node but one other server, under 1,800 small requests a second. These are the longest stalls in ms, from three interleaved trials.

| | eb3fe03 | 6e34786 |
| --- | --- | --- |
| with a leader | 605, 69, 1,249 | 57, 270, 183 |
| with the managers paused | 300, 1,194, 819 | 83, 245, 239 |

The 69 ms was a failover: that server was marked down although it had a route. None of the new figures is under 42 ms. A request can need two searches in turn, the gateway's and then the server's own for its partner.
