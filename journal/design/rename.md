# Renaming a volume

The only way to rename a volume was `volume delete` and then `undelete --as`. `backup restore` did that too, and needed a longer stay in the trash
in case it died in between. So a rename put the data on a timer for destruction, and a locked snapshot forbade it.

## The rule

Clients return by name, with their caches, and the log's rosters go by name. So a rename is one entry that does to the rosters what those two did,
and fences every generation so far. It asks every gateway whether the volume is open, as a deletion does. `--force` skips only that question, since
`backup restore` must not wait for a dead gateway. Safety rests on the fence and the rosters, and not on the question.

## What the way through the trash lacked

| history | with only the trash's rules | now |
| --- | --- | --- |
| An outdated client is given the new name. | That roster is empty, so it writes. | The roster, its hashed tags and a restore's doubts are copied to the new name. |
| A new volume gets the old name, and an old client returns first. | It writes, since nobody else has. Its own volume lives on without that write. | The visit is marked as renamed, and is outdated on every volume of that name. |
| A restore finds two volumes with one name. | The higher ID keeps it, but after renames the lower may have had the last clients. | The one that was defined later keeps it. |

I had assumed that the second was covered. A simulation test showed that it was not.

Moving the roster instead of copying it would leave the old name with no memory of its clients. Forbidding every name that was ever used would forbid
the commonest rename, which puts a restored volume in a damaged one's place. Neither was built.

## Costs and limits

- A client that used a name before needs `volume readmit` or a new tag there, even if the volume is only renamed back.
- Rosters are not in the catalogs, so a volume's description lists up to 256 former names. After a restore, even an unwritten volume of such a name takes plain clients only once they are readmitted.
- `undelete --as` and `recover --as` [follow the same rule](../bugs/owners/a-new-name-forgot-who-was-outdated.md).
