# One process for each machine: measured, and not built

## The problem

400 machines of four disks are 1,600 servers, each a process with links of its own. `causeway bench fleet --parts idle --servers 1600 --disks 4` ran once on 32 quiet EPYC cores, just after [keepalives](keepalives.md).

| | 400 × 120 | 1,600 × 120 | target |
| --- | --- | --- | --- |
| Serving after, s | 24 | **101** | 60 |
| Every link is up after, s | 33 | 145 | |
| Memory, with shared pages counted once, GiB | 7.1 | **27.9** | 10 |
| Cores at rest | 2.3 | 8.6 | |
| Messages a second, before needless `ack`s were ended | 5,800 | 14,000 | |

So that fleet now starts, with no verdict. Every cost is about four times the smaller fleet's, and the first column is what one process for each machine should reach.

## Why no first step was taken

Four servers in one process, each with its own `link.Node`, would keep all 232,000 connections and handshakes, and would only add a shared fate. That was argued, and not run. The gain needs shared links.

## The plan, in order

1. **A call names its server.** A link gets a *host*, with one `conn`, `Peer` and health for all its servers, and each call carries a bay. Handlers become one table for each bay. This is a new frame type, behind a level. A server with no host is its own, so existing set-ups keep working.
2. **A handshake proves every bay.** Handlers authorise by the caller's credential, so the hello must show one for each bay. The counts that find a reverted process (`seal`) are then kept for the host.
3. **One directory, watch and report for the host.** `member` fans deltas out. The report has one row of cells, and a status for each bay. `matrix` already counts a machine as one.
4. **A hung disk must block nobody.** Today a reader stops when its connection's calls hold too much memory (`link/held.go`). That limit must be for each bay, and a full bay must refuse calls, not stop the reader. A bay's start, stop and failure must not end the process. Test this with `slowdisk` before anything is offered.
5. **A bay's end is told by a frame,** since no port closes. `tryPort` and the leader's `hasEnded` rest on a refused connection.
6. Then the settings, the lab and the systemd unit, and partners chosen by machine. Delete `withNeighbours`.
