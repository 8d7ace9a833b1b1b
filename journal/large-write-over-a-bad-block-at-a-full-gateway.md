# A large write over a bad block gets EIO at a full gateway

**Open.** An independent tester (a model) found it on real processes. It came with `cedf418`.

**How it shows.** A unit is on one copy, which has a bad block. Reads with no route fill the gateway's shared pool. An 8 MiB write that begins at the bad block gets `EIO` after 15 s. A 4 KiB write there succeeds.

**Cause**, by reading. The gateway looks for a route by reading the range's first byte. That read waits for the other copy, which passes for having no route.

**Test.** The tester's script, `large-write-over-a-bad-block-gives-eio-at-a-full-gateway` in `TestScripts`, expected to fail. No fix was tried. The tester suggests a probe that reads no data.
