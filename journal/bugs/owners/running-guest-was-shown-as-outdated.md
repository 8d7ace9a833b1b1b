# A guest that ran again after a crash was shown as outdated

An independent tester (a model) saw that `volume show` went on listing the guest's tag while it wrote. The `readmit` that it advised would forget the earlier run, which may have been saved.

The listing was that earlier run's. A run that shuts out only itself is no longer listed.

The test is `TestAGuestThatRunsAgainAfterACrashIsNotShownAsOutdated`. There is no known cost.
