# Servers dropped a change that they had saved for others

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of a volume's servers was down and the other's disk had failed when a writer was taken off its list. Two other servers saved that, so the command gave no warning.
They were restarted, and a later restore gave the writer its access back.

**Cause.** A server kept another's description only while its process ran. The next was told of it again only if all the volume's servers were marked down.

**Fix.** The catalog lists those volumes, and the next process keeps them, until the volume is destroyed or a restore has read them.

**Test.** `server` `TestAnEntrustedDescriptionOutlastsRestarts`.

**Cost.** A restart no longer shrinks the catalog, which can have one description of every volume. Not measured.
