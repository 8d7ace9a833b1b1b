# `release --no-bar` forgot the tags of a host that was connected

**Found by** an independent tester (a model), with QEMU on a socket. c42e6f0d has it too.

**How it showed.** `volume show` listed the workstation as connected. A colleague wrote and crashed, and was released. The guest was then saved and resumed, and wrote over the colleague's block.
It took one of two pasts: another `attach` with the same credential had looked at the volume while the first was paused, or an earlier QEMU with the same tag had written and quit.

**Cause.** The log took a socket's tags for connected while it listed a process of that host. In both pasts a process that lives loses its place in the list.
These were the third and fourth [twins](a-release-forgot-connected-caches.md), and we had mended each earlier one by keeping one more visit.

**Fix.** The leader asks the gateways who is connected, as `volume show` does, and puts that in the entry. The release spares all tags of those hosts, besides what it spared before. So a wrong or missing answer forgets no more tags than before. It needs level 7.

**Test.** `TestAReleaseForgetsNoTagOfAHostThatGatewaysSee`. Its first version passed without the fix, since its write named no tag. Both of the tester's cases fail without the fix and pass with it.

**Cost.** One question to each gateway for each such release.
