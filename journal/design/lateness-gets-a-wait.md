# A peer that is only late gets a wait

## The problem

120 servers and 36 gateways on three cores took about 50 s to serve after a power cut, where their 15,000 handshakes need about 10. [Earlier fixes](../bugs/overload/starved-fleet.md) had only ended the collapse.
On slower cores they had not recovered after 90 s. And once [a rack could be given up as one](a-rack-is-given-up-as-one.md), that fleet often could not even make its volumes.

The profile was flat: cryptography took 7%, and Go's monitor thread 12%. So a scratch build counted every frame, dial and search, by its reason, every 5 s. Each count led to the next.

## What it showed, and the rules

| in 5 s | cause | rule |
| --- | --- | --- |
| 13,000 questions to probers, and 17,000 bare connections | Two late pings began a round on their whole rack. A starved leader also missed its 5 ms for a connection, so it screened nobody. | While suspects turn out to be late, the leader waits alone for one whose machine accepts, and before it questions a rack. Probers get only the last 120 ms. |
| 7,000 doubts, 4,000 sweeps and 300,000 looks at links | Each late pong began an outage, and each outage a sample. | A starved node begins no outage while the peer's kernel acknowledges, and visits no link that is up. [Keepalives](keepalives.md) test those. It looks at a silent link less often the longer the silence. |
| 10,000 hints, and 5,000 checks of them | A link that had no connection yet counted as one whose kernel was mute. | A starved node holds nothing against a peer for 16 of its own pauses, which is at most 4 s, unless packets are lost or the process has ended. It sends a server one hint a second. |
| 20,000 probes, from servers to gateways | Servers mostly sleep, so they are woken on time and did not count as starved. They gave a handshake up after 8 s, and the next went to the back of the gateway's queue. | After one handshake has taken a second, the next ones are left to finish, and get no search for 16 s. |
| 56,000 probes, when those 16 s had passed | **The accept loop yielded after each connection.** A starved gateway's turn takes hundreds of milliseconds, and it has 120 to accept. | A starved node does not yield there. |

Quick drops are untouched: a missed ping still drops a copy.

## Results

Each figure is one run of `fleet-never-serves-after-power-cut`, which looks every 5 s, on three cores of a busy machine. Their speed varied, so the table also gives the cores that the load took before the cut.

| build | cores before | service is whole after, s |
| --- | --- | --- |
| Keepalives alone, before rounds on racks | 2.6, 2.6 | Not in 92; not in 71 |
| With those rounds | | The set-up failed. |
| The leader's rule alone | 1.7 | 61 |
| And the second rule | 3.0 | 66 |
| And the third | 1.3; 3.0 | 46; 51 |
| And the fourth | 1.0; 1.0 | 46; 41 |
| **And the accept loop** | 2.3; 2.6 | **25; 36** |

The builds with the second and third rules also had the ideas that were dropped. The accept loop was not run without the other rules.

## What failed, and wrong guesses

Commit fef370a7 has the rules behind switches.

| idea | result |
| --- | --- |
| We took handshakes' cryptography for the cost. | It was 7%. Their *waiting* was the cost, and we found that last. |
| No search at all for a peer whose kernel has our bytes: the prototype | Not taken where processors suffice. A large reply that is lost on the way back looks the same, and the prototype's `large-packets` went from 29 to 56 ms. So the budget for such searches stays. |
| A starved node never searches while a handshake is under way | Dropped unmeasured. A route must be found within 30 s. |
| Let the pooled delays of other servers excuse 8 s, and not 1 | Dropped unmeasured. The heal of a wide cut would have excused a paused server for as long. |
| Let a starved node make first handshakes four times as fast | 46 s, against 41 without. |
| Look less often at any link whose direct connection is silent | `TestAStarvedNodeLeavesADetourThatIsCut` took 491 ms. It now holds only for links with no calls. |

## The price, and what remains

- A starved node suspects a paused process after 0.7 to 4 s, where it took at most 1 s. It finds a cut as soon as before, unless that link was already silent: then up to a second later.
- For 30 s after a slow handshake, a new link whose large packets are lost on the way back gets its search after 16 s.
- Plain clients still get `EIO` during the start.
- Just after volumes are made in such a fleet, servers still ask for 700 quick drops a second, for 20 s. The leader still asks for 800 sweeps a second during the start.
- `manager/screen.go` and `health/crowd.go` stay. The rule holds only where a shortage shows, and a fleet that is merely busy still needs them.
- Narrow ports are no better: a queue delays a kernel's acknowledgements too, so such a peer does not look only late.

`TestAStarvedNodeTestsAndAccusesNoPeerThatIsOnlyLate` and `TestAfterASlowHandshakeTheNextIsLeftToFinish` play the links' rules. Only the script shows the leader's, and the accept loop.
