# An outdated tag wrote under another host's certificate

**Found by** an independent tester (a model), with the manual's own QEMU line.

**How it showed.** A guest was saved, a colleague wrote, and the guest was resumed with its tag on another host. It wrote over the colleague's data. So it did on its own host, if TLS had been turned on meanwhile.

**Cause.** The log compared whole identities, which begin with the certificate's name.

**Fix.** From level 7 a tag that is outdated under one identity is refused under all, with or without `/own` (`placement/moved_tags.go`). Who may return as the owner still goes by the whole identity.
The plain form of that rule would shut out a guest that has rightly moved, since its first write outdates what it left behind. So a tag is let in while it has a visit that is not outdated.

`readmit` adds such a visit. Another tester (a model) found that this later shut a machine's new mounts out, so it no longer does for a tag that has only outdated mounts (`TestAReadmissionShutsNoLaterMountOut`).

**Tests.** `TestAnOutdatedTagIsRefusedUnderAnyCertificate`, and the tester's script in its three forms.

**Cost.** Hosts that chose the same tag can now refuse each other, until one takes another or is readmitted. Each hashed tag takes 8 more bytes. Tags that were hashed before the upgrade are known only with their certificates.
