# Reads of a bad block wait two minutes at a full gateway

**Open.** An independent tester (a model) found it on real processes. It came with `9710816`.

**How it shows.** 24 `attach` processes fill a gateway's pool with reads that have a bad block in mid-range, whose other copy is away. `EIO` comes after 120 s, and not 15 s. Sound reads stay fast.

**Cause**, by reading. The read is refused as busy, but its stand-in's first byte is served. So the sender hears `Stale` and sends it again, and the piece counts as queued, not as refused.

**Test.** The tester's script, `stand-ins-keep-reads-of-a-bad-block-looping` in `TestScripts`, expected to fail. No fix was tried. The tester suggests counting a repeated `Stale` as a refusal.
