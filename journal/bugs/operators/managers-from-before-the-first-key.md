# Managers from before the first key were not found out

**Found by** an independent tester (a model), on real processes. It came from [the fix for one server's bare word](one-server-could-stop-the-cluster.md).

**How it showed.** A cluster was upgraded from dfbefa1, and its managers were put back to their folders from before. The servers ran on. The managers went on deciding, and gave a live volume's ID to a new one.

**Cause.** Such a log draws a new key, so no server's signature is good. Two servers' bare word counted only when they joined.

**Fix.** A running server's word counts as a joining one's does.

**Test.** `sim` `TestTwoRunningServersAreBelievedWithoutProof`.

**Cost.** The leader confirms its office once for each watch that is still ahead of it at its next step.

**What failed.** The first version weighed a watch when it arrived, and passed that test. On real processes the watches had arrived before any manager led. Every manager now keeps them for its term.
