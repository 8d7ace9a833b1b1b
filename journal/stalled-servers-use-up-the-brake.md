# Two stalled servers are never rebuilt

Still open. Servers whose stale copies make no progress count towards the brake, which allows one server of six. So with two, neither is rebuilt, and their units stay on one copy.
The brake is meant for a shared cause, and cannot tell two separate ones from that. `status` says so, and names `causeway node drain`.

`TestTwoStalledServersAreRebuilt` shows it, and is expected to fail. The transcript `stalled` records the same behaviour, so a fix must change that too. No fix was tried.
