# A serial shown as a name, two dates for one rebuild, and needless advice to revoke

**Found by** an independent tester (a model), who followed the manual.

| what showed | cause | fix | test |
| --- | --- | --- | --- |
| Revoked serials were listed as names too. | A name can be all hexadecimal, so the command revoked both. | Not if the folder has issued that serial, and no such name. | `TestARevokedSerialIsNotListedAsAName` |
| A slow server's units would move in 13 s, and be rebuilt in 4m41s. | The note on stalled copies ignored the verdict. | It is left out if the verdict acts sooner. | The transcript `policy/testdata/slow` |
| `node remove` said to revoke a gateway that the runbook expects back. | It assumed that every removal is for good. | It says "If it is to stay out". | None |

**Cost.** None.
