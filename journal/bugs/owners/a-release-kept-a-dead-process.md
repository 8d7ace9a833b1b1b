# `release --no-bar` kept a dead process, which then shut its socket out

**Found by** an independent tester (a model). We had caused it, in [sparing connected caches](a-release-forgot-connected-caches.md).

**How it showed.** An `attach` was killed with its owner and an idle, tagged QEMU, and the volume was released. Once a colleague had written, every new process on that workstation's socket got `EPERM`.

**Cause.** The release kept the owner's neighbours listed, and nothing ever reports the end of a dead `attach`'s processes.

**Fix.** It forgets them if [every gateway says](a-release-forgot-the-tags-of-a-connected-host.md) that the host has no connection. Their tags stay. While a gateway does not answer they are kept, and `volume show` names `readmit`.

**Test.** `TestAReleaseForgetsTheProcessesOfAHostThatIsGone`, and the tester's case, fail without the fix and pass with it.

**Cost.** None besides that question.
