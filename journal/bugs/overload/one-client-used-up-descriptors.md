# One client could use up a gateway's descriptors, or a manager's memory

**Found by** independent testers (models), by reading.

**How it showed.** In tests, one client kept 4,200 NBD connections open, and the API waited without end for a viewer's body of 32 MiB.

**Cause.** Only handshakes were bounded. The API checked the role once it had the body, and timed only the headers.

**Fix.** A name, or else an address, has 4,096 connections at a listener, or a quarter of the descriptors. Unlike on a link, the new one is refused, since an old one may own a volume.
The API takes the body's size and time from the role before it reads, and answers at once if the stated length is too great.

**Test.** `nbd` `TestOneClientHoldsOnlySoManyConnections`; `admin` `TestABodyIsAwaitedOnlyWithinItsCallersBounds`.

**Cost.** A lock and a system call for each connection. Clients with no certificate behind one address share a bound.
