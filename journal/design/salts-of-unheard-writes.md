# The salts of writes that no manager has heard of

**The problem.** Copies that are reverted with their memory give the heads of forgotten writes to new ones. If they are killed before a manager answers, only the salt at the head of the managers' receipt can show that.
That head may be anywhere behind the copy's own, and the disk had the salts of the last one or two changes. So [five writes hid a revert](../bugs/copies/a-write-hid-a-revert.md).

## Options

| option | result |
| --- | --- |
| Every copy keeps the salts since its server's last answered round, up to 256 | **Built, and reverted** (2b458209). It found the revert after 5 and 200 writes, and not after 600. But a round takes up to 250 ms, and the store trims its list only at the next write. So every unit would keep its last burst for good: by calculation 14 to 28 KiB each, and over 800 MB for a server with 60,000. |
| **A primary keeps those of the writes that it admitted while the managers were late** | Chosen. It costs nothing while the managers answer. A unit keeps 1,024, and a server 262,144, which is at most 28 MiB of memory and index. It finds the revert after 5 and 600 writes, and not after 2,200. No format or level changes. |
| Derive salts from a secret, so that none need be kept | Rejected on paper. The secret is reverted too, and both histories then have the same salts. |
| Stop a restarted unit whose managers' receipt is too old to check | Rejected on paper. Every power cut during an outage of the managers would need `accept-loss`. |
| Give each of a server's rounds a random name, store it before it is sent, and have a restarted server show its list | Not built. It needs four entries a second for a whole server, and so no bound. But it takes a new file and a field in the managers' receipts, and says only that some unit of the disk was reverted. This is what we would try next. |

One copy's word is enough, since a primary that finds a contradiction has its partner dropped, and then waits for an operator.

## What remains

- More writes than the bound, and changes that pass no round, such as a merge's steps in the last 250 ms.
- A running copy knows 256 salts, as before.
- A server can still die between replacing the managers' receipt and weighing it. To close that, its receipt would have to follow the managers' as a gateway's does, which costs a third round whenever two gateways share a unit.
- Two copies still compare heads, and not salts, as they meet. That is easy to add, but it does not say which is right, and each is already held against the managers' receipt.

The last was only thought through. Stories have since shown the two before it, each in 100 schedules of 100. The running copies took 600 writes. The server's two writes were posted through a cut of one direction.
