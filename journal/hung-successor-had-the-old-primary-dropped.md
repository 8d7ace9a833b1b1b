# A new primary with a hung disk could have the old one dropped

A model suspected it, from reading the code. The replica's test world shows it. It was not tried on real processes.

**How it showed.** In a swap whose hand-over took too long, the new primary asked to go on alone, though its disk's probe hung.

**Cause.** That request heeded a stalled or slow disk, but not the probe. It is the twin of [the idle server's](idle-hung-disk-went-on-alone.md).

**Fix.** A probe that hangs holds this request back too.

**Test.** The transcript `hung-successor`.

**Cost.** Such a swap goes on as it does when the new primary's disk has stalled. Not measured.
