# A narrow clean route lost to lossy detours

An independent tester (a model) found it on real processes, while checking [the survey of sound links](../links/lossy-detours-hide-a-clean-route.md). One node of the clean chain had a port of 4 MiB/s.
Requests got `EIO` up to 50 s into the fault. With the lossy links dead, nothing waited over 7 s.

## Cause

Heavy loss can pass for a queue, so no link with a queue counted as sound. And the calls left the sound path when its queue held them for 0.2 s, for a lossy path that echoed sooner.

## Fix

- A link with a queue is sound if TCP has sent fewer than one in eight of its packets again since the queue appeared (`link/sound.go`).
- A sound path that has shown a queue may be silent for 4 s before the calls leave it. If two surveys running have found it, the next waits for half of that. Both double once it has been left.

`TestANarrowRouteIsFoundAmongLossyOnes` fails without the fix at 1 MiB/s. The tester's script passes.

## Cost

If such a path is then cut, or its server dies, the calls wait that much longer for another route.

## What failed

- We first counted the packets from before the queue too. Links that had just turned lossy then passed for sound, and the longest call in that test went from 3 s to 12 s.
- With a patience of 1 s, or one that began at 0.5 s, calls kept leaving a path of 1 MiB/s, and the new survey's probes filled it further.
- At first the survey began only when the calls left. They then took the same path again at once, which ended it. If the last survey had been wrong, nothing was ever served:
  `TestASoundRouteIsFoundAmongDamagedOnes` caught that in about one run of 50.
- We first gave that patience to every sound path. Flapping links make one too, so a plain cut after some flaps stalled calls for 8 s. Seed 9 of `TestSeeds` broke a promise in about one run of 20, and in none of 146 now.
  Taking the patience away only where the direct link was up, or for managers, did not cure the seed. `TestASoundRouteThatIsCutIsLeftAtOnce` tests the rule.
  That rule asked only the direct link about the queue, which was [a bug of its own](narrow-route-with-a-dead-direct-link.md).
