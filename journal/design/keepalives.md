# The kernels test idle links

## The problem

At rest, 400 servers and 120 gateways exchanged 24,000 messages a second, and took 3.5 cores. The monitor always spent its whole budget on visits, each a ping and a pong that woke two processes.
Even so, a server needed 6 s to go round its row, so a lone idle cut took up to 8 s to be named. And a visit to a late process looks like a fault, so a fleet that was short of CPU made itself more work.

## The rule

**TCP's keepalives test each idle link every 2 s, from both ends. The monitor reads each outcome once, and visits a link whose keepalive is unanswered** (`link/keepalive.go`).
Nothing else about judging a link has changed, and the whole matrix stays. A reading tells when the next keepalive is due, so a link costs one system call for each.

A matrix of up to 4,096 links is still gone round by visits in 0.4 s, which costs each node as much as in the smallest cluster. In a larger one, visits only look for what keepalives miss:

| who | visits in each round of 200 ms | to find |
| --- | --- | --- |
| A gateway | One link, padded | A port that drops large packets |
| A server | One link, if the gateway has been using it | A busy gateway's death. Its links send no keepalive for 2 s. |

That deleted the servers' budget, the shares into which a machine's servers divided the gateways, and `route.Bay`.

## Results

`causeway bench fleet --parts idle` on 32 quiet EPYC cores, in turn. Stolen time was 1 to 11 s in each run.

| 400 × 120 | visits | keepalives |
| --- | --- | --- |
| Messages a second | 23,786, 23,756, 23,746 | 5,757, 5,751, 5,804 |
| The nodes' cores | 3.54, 3.42, 3.58 | 2.48, 2.32, 2.32 |
| The whole machine's, kernel included | 3.1 to 3.5 | 1.8 to 2.2 |
| The slowest of three lone idle cuts is named after, s | 8.0, 7.5, 4.6 | 4.6, 4.6, 4.6 |
| Every link is up after, s | 33 | 33 |

Of what was left, 3,100 messages were reports and their answers, and 1,200 were visits. Most of the rest was a mistake: once the accepting end had sent one needless `ack`, it sent another with every pong.

With 1,600 servers on 400 machines, the same build served after 101 s and had every link up after 145. At rest it took 8.6 cores, 28 GiB and 14,000 messages a second, of which 10,300 were reports.

`causeway bench verdicts` plays 10,000 patterns to a model of the monitor, which now has keepalives too. Each column is one run, and their random draws differ.

| | visits | keepalives |
| --- | --- | --- |
| Patterns with a mistake | 6 | **10** |
| Healthy gateways fenced, or servers evacuated | 0 | 0 |
| Verdicts left after the heal | 0 | 1 |
| Clear faults under I/O: named within 3 s; the slowest, s | 100%; 3.0 | 100%; 2.9 |
| Clear faults on idle links | **96.2%**; 8.1 | **93.5%**; 4.4 |

The mistakes' seeds changed with this model, and only 7001437 is among both sets. They are now 7000570, 7000920, 7001437, 7002119, 7002617, 7003194, 7006387, 7007552, 7007653 and 7008537.
We did not play enough patterns to tell whether 10 differs from 6. Those that we looked at were flapping blocks, lone idle links beside a storm, and one needless verdict on a link.

### Back to five mistakes

Tracing all ten showed that six were old flaws of the classifier, which the new draws had exposed.

| seeds | cause | rule | mistakes left |
| --- | --- | --- | --- |
| 7000570, 7002617, 7006387, 7008537 | A blip on a link and then the death of one end looked like one long fault. A down node's links are unknown, so that verdict stood until its return. | A link's verdict is lifted if an end goes down without having outlived it by a window. | 6 |
| 7007653 | A hold had one calm time for all its nodes, and then let go of each that was missing at that moment. | Each node has its own calm time. That alone mended no seed. | 6 |
| The same | In brief outages an idle server shows only the cuts of its two or three busy links. | A held node stays while it misses any other held node. | **5** |

Lifting every link verdict of a node that is down would be simpler. But a pause of 300 ms would then end and reopen the incident of a link that really is bad.

Of the five that are left, 7000920 and 7007552 are idle links that are down for a third of a second at a time, which is about as long as a cut takes to be called one. 7003194 is a block of such links, of which two servers in 64 are never named.
In 7001437 a hold absorbs a link's verdict for a while. In 7002119 a gateway's 303 idle links take over 30 s to be redialled after flapping. The times to a verdict have not changed.

## Options, and wrong guesses

| option | result |
| --- | --- |
| Keepalives every 3 s, read each second: the prototype | A lone cut took 3.9 to 5.2 s at 100 × 30, and can take 6. |
| Keepalives from the dialling end only, and no visits by servers | Half the packets. But a dead gateway's verdict came after 4.6 to 5.5 s, where it had taken 2.5, and 11 patterns of 10,000 had a mistake, against 6. |
| From both ends | We expected that to mend it, and a busy gateway's death still took 4.3 to 4.6 s. A link in use sends no keepalives. So servers visit those. |
| Let the kernel end a connection whose keepalives fail, so that nothing is read | On paper. A wide cut would cost thousands of handshakes at its heal. |
| Take one lost keepalive for a lossy link | On paper. With one packet in 1,000 lost everywhere, 1,000 links would always be under test. |
| Keepalives for every fleet of over 40 nodes, as in the prototype | A cut in a fleet of 160 × 24 is known in 0.9 s by visits, and those are cheap there. |

## The price

- A lone idle link of a large fleet that drops only large packets is visited every 80 s, where it was every 5. Its first large request finds the fault at once.
- By calculation, 10% loss on such a link shows about as soon as before, and 1% six times later. A lost keepalive only causes a visit, and that must lose a packet too.
- The model's lossy links fail every probe, and so three keepalives in four. With one in five, and one end testing, such a link took up to 22 s.
