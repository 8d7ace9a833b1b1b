# A handshake that was given up kept a place on a shared volume

**Found by** a developer (a model), by reading the gateway after [sharers were refused for ten minutes](sharers-that-all-returned-at-once.md), and then on real processes.

**How it showed.** The last 300 of 4,096 writers connected as two managers were paused for 17 s. 35 s after those ran again, 184 were refused for lack of room, though only 3,912 were connected. If none connected during the pause, all got in.
With a single client it did not show there, since its handshake stopped before the registration.

**Cause.** A registration committed after its handshake had given up. The gateway had seen no generation, so it never told the log of that writer's end.
The client's next first write would have replaced it, but on a full volume the client never got that far.

**Fix.** The log hears of the end of a sharer's plain connection whose registration had no answer. If the log does not list it, that changes nothing.

**Test.** `sim` `TestAHandshakeThatWasGivenUpKeepsNoPlaceOnASharedVolume` fails without the fix. On real processes all now get in.

**Cost.** One more entry in the log for each such handshake, which the gateway retries until there is a leader. Nothing makes that entry follow the registration: if it overtakes it, the place stays taken as before.
