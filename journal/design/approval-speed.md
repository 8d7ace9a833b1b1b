# How fast to approve degraded writes

This page is about the first rule, one fixed wait. [How soon a silent server is given up](deaths.md) replaced it.

**The problem.** When a server falls silent, every request to its units waits until the other copies
may write alone. Asking sooner shortens that stall. It also turns more brief pauses into approvals, and
each approval leaves units on one copy. The setting is `suspect-after`: the silence after which a copy
asks. The leader's witnesses then look for another 100 ms, whatever the setting.

## In virtual time

Six servers, three gateways, 900 small requests a second; one server paused, five seeds a cell. Each
cell is the longest stall in ms. A star marks pauses that were approved in any seed.

| `suspect-after` | pause 150 ms | 200 | 250 | 300 | 400 | 600 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25 ms | 150* | 186* | 177* | 187* | 181* | 187* | 186* |
| 50 ms | 149 | 200* | 219* | 215* | 191* | 211* | 203* |
| 100 ms | 153 | 200 | 247* | 255* | 265* | 248* | 267* |
| 200 ms | 148 | 197 | 252 | 304 | 363* | 372* | 348* |
| 400 ms | 148 | 204 | 252 | 302 | 401 | 535* | 562* |
| 800 ms | 152 | 201 | 251 | 301 | 403 | 602 | 950* |

So the stall is capped at the setting plus about 160 ms, and that is also the shortest pause that is
approved. Every star cost 2.0 to 2.1 s on one copy, however short the pause: the `down` verdict stands
for a window, and the resync starts after it.

## On real processes

`causeway bench cuts --rows server-hiccup,server-paused --set suspect-after=… --iops 1150 --labs 10` at
7191ef6, so three cores for each lab of twelve nodes. The hiccups are ten pauses of 50, 100, … 500 ms.

| `suspect-after` | stall at a 5 s pause, median | worst | hiccups approved | the shortest | on one copy, all ten |
| --- | --- | --- | --- | --- | --- |
| 50 ms | 263 ms | 319 ms | 7 | 200 ms | 15.5 s |
| 100 ms | 312 ms | 399 ms | 5 | 250 ms | 11.4 s |
| 200 ms | 437 ms | 540 ms | 3 | 400 ms | 7.0 s |
| 400 ms | 679 ms | 769 ms | 0 | | 0 s |

We expected a starved CPU to set the lower bound. It did not: with eight busy threads on each core and
stalls of up to 712 ms, eight trials each at 50 and 100 ms gave no verdict and no degraded write. A
starved node discounts its own lateness, and a witness that oversleeps says nothing.

## The choice: 150 ms

The first default was 200 ms. It met the 500 ms goal in virtual time, and missed it on busy cores, where
that same discount adds up to 100 ms (a paused rack: 546 ms). 100 ms would leave more margin. But a
detour takes up to about 150 ms on those cores, and a copy that asks while its detour is still being set
up leaves the witnesses as the only guard against a needless approval. 150 ms lies between two measured
values; [the stall table](../../docs/performance.md#stalls) was measured with it.

Where hosts pause for a few hundred milliseconds as a matter of course, 400 ms avoids those approvals
and stays within the 1 s limit.

## The times that result

The leader has up to six witnesses probe a silent server, and marks it `down` if most miss it. With the [later rules for deaths](deaths.md):

| the server | is given up after about |
| --- | --- |
| Has ended, so its port refuses connections | 20 ms |
| Has lost power, or is cut off | 50 ms, or `suspect-after` less 100 ms if that is more |
| Is paused or starved | `suspect-after` and 130 ms more: 280 ms |

The leader waits longer, up to 2 s, while nodes keep being late or the server's port is full.
