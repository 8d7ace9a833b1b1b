# A release missed a shared volume's lost writer

An independent tester (a model) cut a guest off behind the manual's HAProxy, with a write unanswered. `volume release` said that there was nothing to release. Another machine wrote, the guest returned, and its old write landed on top.

## Cause

The log forgot a shared volume's writer when its connection ended, with or without a goodbye. Only volumes with an owner had a roster.

## Fix

Shared volumes have the roster too. Their writers do not outdate each other, but one that is lost stays listed until it returns, writes and says goodbye. `volume show` names it, and a release bars it.
The list of plain connections that had just been added for [late writes](late-writes-on-shared-volumes.md) said the same as the roster's open entries, and is gone again.

An `attach`'s socket is one entry. `attach` now stores a token for each process on a shared volume, and its writer's goodbye counts only when none of those is left.

One rule now judges a new connection on both kinds of volume. So `volume set --shared` no longer marks the roster, the reverse does, and a client that was outdated stays so.
The first entry of log format 5 lists the writers that earlier releases had on shared volumes. It [used to remove](upgrade-clears-a-client-outdated-before-sharing.md) their marks too. Writers that those releases had already forgotten cannot be known.

## Tests

`TestAReleaseBarsASharedVolumesWriterThatHasLostItsConnection` and `TestASharedVolumeForgetsThoseThatReturnAndSayGoodbye`, in the simulation.

## Cost

Clients that never say goodbye, like fio, stay listed, up to the roster's 16,384 entries; `volume release --no-bar` clears them. A returning client's first write needs the leader. `attach` syncs its file for each process that opens a shared volume. None of this was timed.
