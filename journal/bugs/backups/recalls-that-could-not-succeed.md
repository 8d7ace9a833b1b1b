# Four recalls that failed, or did too little

**Found by** an independent tester (a model), with a bucket that follows S3's reference. No real archive class was used.

| how it showed | cause | fix |
| --- | --- | --- |
| Two days after `recall --days 30`, a restore failed. | A readable pack kept an earlier recall's expiry. | A copy that expires too soon is asked for again. |
| No `--days` recalled a backup with packs in two classes. | One class needs `Days`, and the other refuses it. | After `InvalidArgument` the request is repeated without it. |
| A recall that had just ended was called denied. | Every 403 was taken for a missing right. | That answer leads to another look. |
| `verify` advised a recall that had just succeeded. | `recall` took one backup, and `verify` reads all. | `recall --all`, which the advice names. |

**Tests.** `TestARecallSuitsItsObject`, `TestAnEncryptedBackupInAnArchiveClassIsRecalledAndRestored`.
