# A tag names one cache

**Problem.** NBD has no session, so a client that returns with its cache sends what a new one would. b302a5a5 let a tag name a machine, and guessed which was which.
A goodbye was taken for the end of a cache. Three flags (`Covered`, `Beside`, `Seen`) and four lists of generations guessed whether an open connection had moved.
Eight tests and two scripts showed those guesses losing writes. [Earlier attempts](../bugs/owners/clients-that-send-the-same-bytes.md) were dropped because each refused a client that followed the manual. This time the manual changed.

## The rules, and what each closes alone

| rule | closes | price |
| --- | --- | --- |
| No goodbye clears a tag | A cache kept past a goodbye; both losses of a tag with two connections. The guesses are deleted. | A hand-back needs a new tag or `readmit`. |
| `attach` keeps a process's token past its goodbye | The same, on a socket | A program that keeps running must be restarted after another's write. A container's processes stay in the file until a reboot. |
| A socket heeds the tag of `/own` | Two guests taken for one; a guest outdated by a handshake that timed out. Two special paths in `attach` are deleted. | Its identity changes. |
| The log lists a socket's processes | A client behind a relay that forks | `readmit` or a reboot, after both a lost process and another's write. A look costs a second entry in the log. |
| No probe excuses an outdated address | A client that moves behind a proxy | An untagged viewer keeps untagged tools read-only. |
| On a shared volume, a first write is hung up on if an earlier connection may have written since it opened | A write that was given up for an earlier connection | One more reconnection at a migration, at a return from a silent gateway, and beside an open connection to an `attach`'s port. |
| `readmit` asks, and refuses while the outdated connection answers | An operator letting a live cache write | Scripts need `--yes`. |

## Options

| question | tried or weighed | chosen |
| --- | --- | --- |
| Which tags outlast a goodbye? | Only those that have written. But a reader's cache is just as old, and that needs a flag. | All. `TestAClientThatHasOnlyReadIsOutdatedPastItsGoodbye` has the case. |
| How does the package's `nbd-client` unit get its tags? | A new tag at each start would need an operator after every crash, since the old tag stays the owner. A stored tag that is replaced after a read-only export needs a file, and two connections. | `VOLUME/TAG/wait/MOUNT`, with systemd's invocation ID. The log already had this rule, for a host's restarts. |
| What of `VOLUME/TAG/own/START`? | Refusing it breaks every released recipe. Taking it only as a tag of both parts is worse: that recipe gives a resumed guest a new `START`, so a saved guest would have lost the protection that it had. | A tag of both parts, plus the one released rule that an outdated run shuts out its siblings (`runs.go`). A run no longer gives its `START` up at a goodbye. |
| What of `VOLUME/TAG/own` with no `START`? | It was first kept, and made the recipe, with a tag for each cold boot. But 54d7575's recipe has that form with one tag for all boots, and went on letting two guests write. So did the new recipe, if one saved state was resumed on two hosts, which b302a5a5's refused. | Refused. The recipe has both: a tag for each cold boot, and a `START` for each run. |
| Should `/own/START` be refused too, for a new spelling? | Under one tag for all boots, these send the same: boot, save, resume, save, resume; and boot, save, boot afresh, shut down, resume the first state. Only a changed script tells them apart, under any spelling. A refusal would force that change, and stop every guest of the last release. Its manual already forbade that resume. | No. It is an upgrade step, and `TestASavedGuestThatTakesANewStartIsOutdatedByAnotherWithItsTag` is in the fault model. |
| How are outdated tags bounded? | A Bloom filter never refuses for size, but refuses new tags at random, and `readmit` cannot delete from it. Forgetting the oldest is unsafe. | 32 by name, 65,536 hashes of 8 bytes, then a refusal. At ten mounts a day that is 18 years. |
| How does a restore learn the hashes? | In every volume's description they would go to every server at each change of owner. | The description only dates them. If the backup is older, a shared volume, or one whose last writer's identity is among the hashes, is left to nobody until `readmit`. |
| Can the hang-up spare a return from a dead gateway? | A silent gateway may be serving that client behind a cut. Fencing at the handshake would let a look stop a migration's source. | No. It spares earlier mounts, and connections that have ended or stayed idle. |
| Must an idle connection cost a hang-up? | The first form said yes, and asked only in the handshake. A tool beside an idle viewer then failed, as did a dozen simulated tests, two on real processes and three scenarios from outside, though none had the fault. | No. Its gateway counts its writes in the handshake, and again once it is fenced (`gateway/siblings.go`). That costs one question more. |

## Wrong guesses

- Keeping a process's token was not enough. Its own goodbye raises the fence, so it was outdated by its own turn. The log now keeps who freed the volume last, and at which fence.
- The first form of the hang-up would have ended a kernel's new mount of a shared volume whenever its last gateway was dead. An earlier mount is now known to be over.
- A restore first doubted any last writer that had runs. That shut a running guest out for the hashes of other tags, and let in a hashed guest whose tag a tool had since used. The log now looks the identity up.
- The recipe for `nbdinfo` took a new tag for each look. Those stay listed while nobody writes, so 16,384 looks would have shut writers out. It now gives none.
- Once every guest had a `START`, `claim-shuts-others-out` found an outdated tag that wrote by returning as a guest. It is now refused, unless a guest had taken the tag over before.
- We expected the tags to break most tests. Of the 46 simulated tests that failed, 6 were known bugs that had stopped showing, and 27 met the first form of the hang-up on shared volumes.

## Left

A fenced connection that a cut-off unit still serves has [its own entry](../bugs/owners/a-fenced-sibling-was-still-served.md).
Two clients with one name, and an untagged client past its goodbye, send the same bytes as sound ones: `docs/guarantees.md` states that. So does a guest that is resumed under a new tag.
A look still fences a writer of a full shared volume, [for the old reason](../bugs/owners/look-fences-a-sharer-of-a-full-volume.md).
`model/owner.pml` no longer excuses two clients with one identity, and finds an error if a goodbye clears a tag.
