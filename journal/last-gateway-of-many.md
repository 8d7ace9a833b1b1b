# An attach finds its only gateway after the deadline

Still open. The manual admitted it, from [the simulation](changing-gateways.md).

An `attach` tries the gateways in turn, and a lap is longer than the default deadline of 15 s. With only the last gateway in reach, a write got `EIO` in fleets of 24, 40, 60 and 120.
The next was served 15.8, 17.5, 18.3 and 19.2 s after the cut, in one run each.

`TestAnAttachFindsItsOnlyGatewayWithinTheDeadline` shows it with 60, and is expected to fail. It does not add the search for a long route, which can take the sum past 30 s. No fix was tried.
