# A full server's replies had new bits before their level

**Found by** a model that compared the wire with c42e6f0d's.

**Cause.** [A fix for merges](a-deletion-beside-a-full-disk-dropped-sound-copies.md) put five new bits in the reply to a change, and one for trims a sixth, at any level. A node may send only what the level allows.

It did no harm. c42e6f0d masks both flags that it knows, and reads the five bits only in the reply to a confirmation, where they are unchanged.

**Fix.** All six are sent only from level 7.

**Test.** `TestAFullServerSaysMoreOfItsRoomOnlyFromLevel7`.

**Cost.** Until `upgrade finish`, an upgraded follower says no more than an old one. So a trim that takes room is refused as soon as it is full.
And a deletion beside a disk that is kept full can still cost that copy (`TestAFullServerWardsOffAMergeAtLevel6`). On real processes at level 6 it did, while the roomy copy stayed and every read was right.
Taking a full follower to have no room was rejected on paper: at level 6 no deletion that copies could then free a full disk.
