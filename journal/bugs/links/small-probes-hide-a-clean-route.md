# Paths that dropped only large packets won every search

An independent tester (a model) found it on real processes. A detour's probes were at most 9 KiB, so a path that dropped packets over 20,000 bytes echoed at once, stalled, and was replaced by another.
A survey now tests links with 64 KiB once detours keep failing. The rest of the cause, the fix, the test and the cost are those of [lossy detours](lossy-detours-hide-a-clean-route.md).
