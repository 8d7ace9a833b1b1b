# Pages of the manual that disagreed

**Found by** a model that listed the manual's promises.

| subject | what is true | change |
| --- | --- | --- |
| Commands that lose data ask first | `volume access --force` did not. | It asks on a terminal, and takes `--yes`. In a script `--force` stays enough, with a warning, so that scripts keep working. |
| Overwrites on a full disk | They go on until the reserve is spent. | The runbook and the alert say so. |
| When a verdict lifts | After 5 to 20 s, but `down` after about 2 s. | The runbook gives both. |
| Whether the page changes anything | `causeway web` never does. A lab serves a page of its own, which can cut links. | The page on monitoring tells them apart. |

The only cost is one more question on a terminal.
