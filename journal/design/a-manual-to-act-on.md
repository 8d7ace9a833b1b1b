# A manual that a stranger can act on

## The problem

The manual had been [shortened](shorter-manual.md) to meet a word budget. Sentences lost their nouns, and cases were joined into one sentence.
A model that played a new administrator quoted five passages on which it could not act. Known issues were half of the README, and one of its entries held five causes.

## Options

| option | outcome |
| --- | --- |
| Keep each page's budget, and drop cases | Taken for the README alone: 1,188 words became 701, since its cases are all on other pages. |
| Move cases to the journal | Not taken. A known issue or a limit is a promise's exception, and the journal is not kept up to date. |
| Put the nouns back, and let pages grow | Taken elsewhere. The known issues went from 1,592 words to 2238, the runbook from 2,040 to 3001, and the deployment guide from 2,037 to 2541. **Those pages miss their budgets** of 1,300, 2,100 and 2,100. |

An entry now gives the symptom in bold, then one cause, then the action. The symptom comes first because that is all that the reader has.

## The five passages

| passage | what it lacked | now |
| --- | --- | --- |
| "Allow each server its own `memory`, and more" | A number | A worked example for 2.4 PB. It is calculated from the store's figures, doubled for the collector, and not measured. |
| `never_put_back` | Whether to set it | The advice was only in the code's comment. The deployment guide has it. |
| "Once none waits, discard its copies" | The command, and whether to compare first | Five steps, with the conditions under which no comparison is needed |
| `release --no-bar` | The cases that a helpdesk meets | Crashed, asleep and gone |
| "A third party's iSCSI initiator" | A name | None was ever tested, and the page says so. |

For a crashed owner we first meant to advise `release --no-bar`, which is one command. But that flag also forgets other clients with no connection, and one of those may be asleep.
So all three cases use a plain release, and differ in when to readmit.

## What the rewrite found

- The backup page said that `restore` "asks too", though an earlier cut had removed the sentence about when it asks. Shortening had lost a fact, and no test could notice.
- Playing the power cut in a lab showed that the order of the commands matters. `status` names absent servers and gateways only once `managers release` has given it a leader.
- The runbook had no section on a pause.

## A stranger's trial

A model that had read no code explained a pause, a power cut and a hand-over from the manual, and followed their recipes on a lab, and those of backups and archives. All worked, and it mended a dozen passages. It did not try systemd's timers, S3, Samba, dm-crypt or kernel mounts.
These messages misled it. All but the last two have since been mended:

- `backup restore` of a rotten pack says to run the command again. `backup create` by a client that is no reader never suggests `--add-reader`.
- `backup list` finds no backups, and succeeds, if the place's parent directory is missing.
- `archive policy` says that a volume is archived after its archive has been deleted.
- Just after `recover`, `status` says that units wait for a current copy, though one serves.
- With four shards' servers dead, it gives two counts of unavailable units.
