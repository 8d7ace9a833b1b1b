# Releasing a volume from fio cleared a saved guest

An independent tester (a model) saved a guest, ran fio on its volume, and then `volume release --no-bar`, as the manual says to after fio. The guest was resumed with a writable export.

That release forgot every lost client but the runs that still had a start, and a saved guest has given its start up. A release that takes the volume from an owner now keeps every outdated guest.

The test is `TestReleasingAToolClearsNoSavedGuest`. The cost is a `volume readmit` before such a guest boots.
