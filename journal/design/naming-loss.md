# Loss is called loss

A server that lost 5% of its packets was said to have "been cut from" its gateways, which sends an operator to the firewall and not to the cable.

Each end now counts what TCP has sent and lost on the direct link, and reports that for up to 16 impaired links. A verdict sums both ends of all its links, and gives the rate if more of them are lossy than cut.
No decision rests on it. The count leaves out the first loss, which would bias it, and any spell in which the link was called cut, or a flap would read as loss.
The counters that find a link lossy could not serve: they forget each loss that caused an outage, and on an idle link nearly every one does.

| on an idle lab, `--loss` | the verdicts said, % |
| --- | --- |
| 1 | 3; under 1 |
| 5 | 6; 6; 5; 5 |
| 20 | 16 |
| 30 | 21 |

A verdict comes after a handful of losses, so its figure is rough, and is not brought up to date. Heavy loss reads low, most likely because its worst spells count as cuts.
