# A key that was used again with other arguments ran both commands

A request's ID was a hash of the operator, the key, the operation and its arguments. So other arguments made another request, and a script that had failed to change its key was never told.

| option | why not |
| --- | --- |
| Hash the key alone | The second command would get the first one's success. |
| Split the 64-bit ID between key and arguments | No format changes. But 44 bits for a million keys leave 20 for the arguments, and one misuse in a million is a false success. |
| **Keep the ID, and store the key's own hash beside it** | Chosen. IDs from before the upgrade still match their repeats. |

The leader checks before it does anything, since a change of managers acts outside the log's commands. The log checks again, for two calls that overlap.
Catalogs keep the key, so the refusal outlasts a restore. Their record is an array, which is read with or without the new last item. Once an answer is dropped, its key takes the ID's place among the spent ones, so that list does not grow.

A key from before the upgrade has no hash, so other arguments under it still run.

**Tests.** `TestAKeyThatIsUsedAgainWithOtherArgumentsIsRefused`, `TestAKeyServesOneRequest`. **Cost.** 9 bytes for each of 4,096 answers.
