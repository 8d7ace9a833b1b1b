# A window's last byte was held back, and then gave a proof

**Found by** `TestClientThatSendsAllBeforeItReadsIsServed`, which failed 2 runs of 36: a client that read nothing became the owner.

**Cause.** The gateway holds a window's last grain back for 5 s. An unscaled window has a grain of one byte, and it closes to 33 or to 34 bytes, as its growth happens to go. At 34, one byte is usable.
That byte went after 5 s, the client's TCP acknowledged it, and that is a true proof of life. So no answer was wrong. Each failure had a window of 34, and each pass one of 33.

**Fix.** One whole grain beyond TLS's allowance is ample. So an unscaled window holds nothing back. The test is unchanged, and `TestOnlyAFineWindowsLastGrainIsHeldBack` has both sizes.
