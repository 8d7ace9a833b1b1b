# A page that names the victim and the cause

**The problem.** The page showed links and decisions. After a 28 s outage that gave a viewer `EIO` it said "All is well", and it said the same all through a flood.
One harmless link turned its headline as red as an outage did.

## The order

The headline is on every view: whether clients are served, the nodes in trouble, and the last harmful incident, which stays for an hour.
The overview then has charts, who is hurt beside who is busiest, and only then the [matrix](showing-the-matrix.md). Long lists have views of their own, which load only while they are open.

## 9,000 volumes

| option | cost | |
|---|---|---|
| Send the lists to the browser | Megabytes for each visitor at each poll | Not built. |
| Have the leader search and page | Each key that is typed asks every gateway, and visits every unit under the lock that a failover needs. | Not built. |
| **Keep one answer in the page's process** | 50 rows for a visitor. The leader's work does not grow with the visitors. | Chosen. |

An answer is kept for half a second, and longer by its size: at 9,000, clients for 2.75 s, capacity for 9.5 s and volumes for 18.5 s. Those rates are reasoned, not fitted.
The status, the matrix and the charts are still asked for each visitor. In a lab of 12 servers with 9,000 volumes, the list opened in 0.5 s and one volume's servers in 0.07 s.
But that list showed an outage of 939 volumes only after 19 s, as the age of its answer allowed. It is now also asked for again, at most every 3 s, when the status's counts of units in trouble change. Hundreds of servers were looked at only with made-up data.

Tables change each second, and replacing their rows would take the keyboard's focus from their links. So the page changes only the nodes that differ.
The charts are three SVG paths each. No library was tried, since the page has no build step.

## What staged faults showed

Each was on a lab of 6 servers, seen with a viewer's credential.

| fault | finding | now |
|---|---|---|
| A flood: ports of 10 MiB/s, 32 reads of 4 MiB in flight, and a viewer | The flood's own queue of 3.2 s made it the one "slowed" client, and the first victim. The viewer had 305 of 493 frames late, by at most 166 ms, and was listed last. | The flood is `backlogged`, and the viewer `slowed`. |
| The whole cluster stopped | "No leader for up to 904 ms", whatever the length of the stop | It says that the managers were stopped for an unknown time. |
| An outage, a lost rack, a full disk, a dead leader | Causes, victims and errors agreed with the clients' own counts. | |

A client is **backlogged** if it has 16 requests in flight, gets answers every second, and their mean is over a frame. A fault stops the answers, or delays a few among quick ones.
The depth is counted, since the time of finished requests underrates it while a flood builds up. The first version judged only the present, so a flood that ended
was slowed by its own last seconds. Each sample now keeps its finding. A victim with as deep a queue of its own passes for backlogged too.

A client is also **slowed** if its mean is over a frame in each of three seconds. A wait of 100 ms in each had missed the viewer for part of the flood.

## A volume's history

A producer asks what happened to one volume. An incident listed 50 volumes, and only those that were unserved or lacked a copy, so the history of the 51st was empty.
It now lists 256, with those that a decision touched, and follows a rename. One that has had to leave some out appears in every volume's history,
since a history that hid an outage would be worse than one with a stranger. A gateway's fault lists only its clients' volumes.

A search for one volume also shows its servers, and a clone's parent. The page keeps only the last such answer, since a large volume has many units to fetch.

## Other links

Servers already reported on their partners. Reports now also name the managers to which a node's direct link is cut, which adds no byte while there is none.
Each bad link is listed under the end with more of them, so a dead manager is one line and not 520. Cuts between managers, and between gateways, are not shown.

## Limits

The dashboard's queries are parsed by `promtool`, and its metrics are looked for in a lab. It has not been loaded into Grafana. Only Chromium has shown the page.
