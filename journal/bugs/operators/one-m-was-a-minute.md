# `trash-for=1M` was one minute, and nothing said so

Found by an independent tester (a model), by checking what the code assumes of its users.

To systemd `1M` is a month. The parser lowered the case first, the command echoed its arguments as typed, and `volume delete` named no time.
So a deleted volume was gone after a minute. Likewise `200mb/s` was read as bits, and `200Mb` as bytes.

## Fix

A value that can be read in two ways is refused, by the command line and by the API: a capital `M` in a duration, and a small `b` in a rate
unless it is one of the usual spellings of bits. That covers flags such as `--valid-for 6M` too. `settings set` prints each value as it was understood,
and refuses a name that is given twice. `volume delete` says how long the volume is kept.

The obvious fix, a stricter parser, is unsafe: the log keeps settings as typed, and [what an old entry does must not change](upgrade-replays-a-refused-command.md).
So the lenient parsers stay for the log, and the leader checks a value before it proposes it.

A bare number was still seconds, so `trash-for=30` kept a volume for half a minute. It is now refused where too short a time costs data or service: `trash-for`, `deadline` and `--valid-for`.
Refusing it everywhere was turned down: a short `window` or `rebuild-after` costs only copying, and `window=3` has one plain meaning.

Sizes are left alone. Nobody means bits by `512mb` of memory, and settings files that say so must still open.

## Tests and cost

`TestQuantities`, and `TestAValueIsSaidBackAsItWasUnderstoodOrRefused` on real processes. A script that says `5M` for minutes or `200mb/s` must be changed.
