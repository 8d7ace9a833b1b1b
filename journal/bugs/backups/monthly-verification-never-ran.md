# The monthly verification never ran on a host that reboots

**Found by** an independent tester (a model), who played systemd's rule on the packaged timer.

**How it showed.** With weekly reboots, 74 of 100 volumes were never verified in a year.

**Cause.** The timer had `RandomizedDelaySec=27d`, and systemd begins that delay afresh at each boot.

**Fix.** The timer runs daily, and `verify --every 30d` goes by a stamp in the place. A hash of the volume's name shifts its periods, so the volumes stay spread over the month. A monthly timer with a short delay was the other option. It reads every volume on one day, and does not repeat a run that a reboot has cut short.

**Tests.** `TestNoTimerWaitsLongerThanAHostStaysUp`, `TestADailyTimerVerifiesOnceInEachPeriod`.
