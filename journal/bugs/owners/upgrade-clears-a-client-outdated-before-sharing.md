# An upgrade cleared a client that was outdated before its volume became shared

**Found by** an independent tester (a model), once, on real processes, in an upgrade from `54d7575`.

**How it showed.** A client lost its connection, another wrote, and the earlier release made the volume shared. After the upgrade the first client got a writable export, and could write from its old cache.

**Cause.** That release marked every listed client as its volume became shared, and heeded the marks only if that ended. The upgrade [removed those marks](lost-sharers.md), so as to lock nobody out. A client that was outdated before had the same mark.

**Fix.** The upgrade keeps the marks. Nothing in the state tells the two kinds apart, and an old entry may not set a new field. The shared volume's own writers have no mark, since that release did not list them.

**Test.** `placement` `TestAnUpgradeKeepsAClientOutdatedOnAVolumeThatWasSharedSince`. `TestAnUpgradeListsASharedVolumesWritersAndOutdatesNoneOfThem` used to expect that a client which was merely lost before the sharing could write, and now expects its refusal.

**Cost.** An identity that was still listed when an earlier release shared the volume needs `volume readmit` once, even if it has mounted afresh since. Clients are stopped for an upgrade, so no running one meets that.
