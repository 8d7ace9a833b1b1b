# Yielding to streams, and telling them from floods

The [scheduler as first built](overload.md#fourth-try-the-scheduler-as-built) left streams 165 to 389 ms late and the flood 52 to 80% of the rest. The targets are 150 and 85.
**Lateness is now near its target for deep floods. The share is not, nor is a shallow flood's first half second.**

## Where the time went

We split `TestFloods`' figures by the second, played it with no flood, and logged every piece's times on labs.

- **Streams make each other late.** With no flood they are 79 ms late in outline (41–172). A flood added only about 40.
- **"Behind" idled ports.** It held for a fifth of the time, and all but stopped the flood in both directions at both of a write's servers.
- **Windows sat at their floor,** so a longer target only made more streams behind. At 5 and 10 ms the share stayed at 78%.
- **Any work between requests defeated the classes.** Twelve clients of depth 4 that spend 10 ms on each answer had "slack", stayed light, and left streams **7 s** late. That is a render farm. The yardstick's clients answer at once, so it never showed.
- **A stream with a deep queue of large frames** was heavy the moment that it lost its slack.
- **A sixth of reads took a port of 80 MiB/s for quick,** so a flood began with whole chunks. A short reply overtakes long ones, and was credited with their bytes.

## The rules

1. **Heavy clients yield by the queue that they meet.** Beside a delayed client, a window counts as smaller by the square of its last piece's delay over three times the target. "Behind" only shortens that target, to 0.5 ms.
2. **Below one block, they pause** between blocks. That had failed before, when the window itself shrank and was slow to return.
3. **Arrears.** A stream's pace is remembered, and bytes that only make up for what it missed are no greed, for up to 10 s of lateness.
4. **Rhythm.** A pause counts as slack only if the client is well below its greatest depth, or its requests come evenly.
5. A path's speed counts the bytes answered, and a client has no pace in its first second.

In outline, on seeds 401 to 412, which we did not tune on. Each cell is the median of the streams' lateness in ms, then the flood's share in %.

| | `mixed` | `many` | `renderers` | `uneven` | `fast` |
| --- | --- | --- | --- | --- | --- |
| Before | 157; 74 | 3,495; 93 | 7,221; 101 | 2,533; 70 | 196; 73 |
| **Now** | 137; 79 | 492; 87 | 217; 69 | 417; 75 | 147; 71 |
| Its second worst lateness | 207 | 1,806 | 453 | 5,488 | 2,001 |
| A sixteenth while "behind", in place of rule 1 | 133; **72** | 493; **71** | | | |
| Without rule 2 | 121; 82 | **854**; 93 | | | |
| Without rule 3 | | | | **1,305**; 74 | 168; 73 |
| Without rule 4 | | | **7,181**; 99 | 417; 73 | |

On seeds 301 to 320, just before rule 4's last constants, `mixed` went from 136; 81 to 104; 85. Without rule 3, a stream that stalls for 6 s beside twelve greedy clients is 15 s late 18 s afterwards.

On a busy lab, rule 4 took twelve clients of depth 4 from 1,279 and 1,902 ms to 193. The longest stall of `bench cuts --rows heavy-fill` fell from 4.6 s to 0.22.

`bench overload --rows flood`, seeds 81 to 83, by turns on five busy cores. The final rules have not been timed on a quiet machine, nor has their cost with no overload.

| | before | now |
| --- | --- | --- |
| Streams late, ms | 144, 184, 122 | 132, 67, 102 |
| Quiet volumes, ms | 119, 268, 112 | 57, 42, 57 |
| The flood's share, % | 79, 69, 58 | 93, 85, **57** |
| Evenness, % | 82, 60, 83 | 92, 78, 86 |

Other clients, written in Python, gave 103 to **293** ms and 64 to 90% in eight runs of deep floods, five of them before rule 4.

**Through a death, it is the resync that makes streams late.** In the simulation they are 65 to 102 ms late if the server stays away, and 58 to **953** if it returns (8 seeds, 3 over 300).
Lowering a lone copy's claim from a quarter to a sixteenth while a stream is behind gave 78 to 393, with one over 300. But a rebuild beside full ports then got 16% of its link, and a second copy matters more, so it is not built.

## What failed, and our wrong guesses

- **The first build, 75670d44, was better in outline and in the simulation, and up to 3.4 s late on a quiet machine.** A real flood's first requests come one by one. They passed for slack, and gave it a huge pace. Hence rule 5.
  It also let a client that had had little make 16 times the queue, which did harm whenever one joined a flood.
- **A trial for newcomers** is in that commit too: a shallow one's bytes did not count for 8 s. It let most streams that begin by filling a buffer catch up beside twenty greedy clients.
  But shallow greedy newcomers then left the others 7% of their rate. So that case is still a known issue.
- **Favouring sequential clients** cured the same case, and left streams 369 to 1,313 ms late beside shallow copies, against 112.
- **Having streams yield to a later one** made them all later: 139 to 442 ms, against 91.
- Judging "behind" by estimated lateness, and not by depth, gained a point or two of share. Leaving a confirmer's wait out of an `attach`'s delay gained one. Neither is built.
- Rule 1 at first left streams 3.7 s late on capped disks, since a queue that never empties passed for the disks' own time.
- **Rule 4 has a narrow margin.** At 0.9 of the greatest depth, renderers are light again. At 0.7, with gaps even to a fifth, a busy writer of depth 2 was heavy.

## What is left

[A later entry](players-that-fill-a-buffer.md) takes up the second, third and fifth.

1. A shallow flood is light until each client has had 6 MiB, so streams are about 200 ms late as it begins. Its share is 50 to 70%: its few requests all end up waiting for one server.
2. A stream that needs all its depth, or that starts behind, cannot be told from a copy. Only its client knows, so an export's name might say so.
3. A quiet volume's p99 beside hot writes with no caps is unchanged. On a busy lab its wait was about a third on the way there, a third in the server and a third on the way back, with about one chunk ahead of it.
   So it waits for processors, and not behind a window.
4. At 160 to 320 MiB/s (`fast`), a path is quick and cuts nothing only part of the time, and shares are uneven. Pieces should have a length in time. Faster ports have not been flooded.
5. Pieces of 64 KiB, or twice the targets, each gave the first build up to 9 or 12 more points of share on a quiet machine. Try both again.
