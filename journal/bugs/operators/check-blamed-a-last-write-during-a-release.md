# The check from outside blamed an old owner's last write during a release

This was a bug of the check, not of the product.

**Found by** CI, in `outside`'s `guest-random-cuts`. The scenario had passed on the same commit before.

**How it showed.** "`/a21`'s write came from a cache of 13.656 s, which lacks `/c25`'s write (13.658 to 13.659 s)." The managers' log had `/c25` released at about 13.655 s, and the command returned at 13.721 s.

**Cause.** Once the log has a release, the next writer can open the volume. The units hear of the release a moment later, and take the old owner's writes until then.
That is safe because each request of the next writer, reads too, carries the fence: a unit that has answered it takes no more from the old owner. So its cache can lack nothing. The check took a cache to be filled at the handshake, whatever it had read.

It had a twin, found by reading. The check ordered owners by the ends of their handshakes. A claimant can be released, and the next writer let in, before its own answer arrives.

**Fix.** The rules are as before, with two narrow exceptions.

- An earlier owner's write outdates no cache if one release was under way from before that mount until the write, the unit had not answered the mount, and the write did not land on top of what the mount read or wrote. It must not have outlasted a release, and no third writer may have claimed the volume.
- If another writer opened the volume within a claimant's handshake and during a release, the claimant may count as the earlier of the two.

The check is also stricter in one way. A release that failed with "nothing was done" used to count as under way for ever, which excused every later change of owner.

**Evidence.** A variant of the scenario ran releases back to back, lost a quarter of the packets from managers to servers, and delayed some handshakes' answers. The old check blamed 6 runs of 20, and the new one none of 60, on the same binary.
The new scenario `guest-opens-during-a-release` plays the case in order. The old check fails it. A build whose reads carry no fence fails it under the new check, for the cache too.

**What failed.**

- Making the handshake wait for every unit was not built. It adds no safety, and one unit out of reach would keep the next writer from all the others.
- Running releases back to back showed nothing in 36 runs. The window is a few milliseconds, so it needed the packet loss.
- The first version still blamed 2 runs of 36. A write that spans two units can land in one and be refused in the other, and the check took both blocks to have landed.
- A second reader (a model) agreed that the product was right, and planted four wrong histories that the old check caught and the first version passed. Three had overlapping requests on one block, and one hid behind a release that had failed. A third reader planted two more, with writes that were given up and then read. A fourth compared both checks with a brute-force judge on random histories, and planted three more. All nine are caught again.
  It also planted a right history that is still blamed, with two releases inside one handshake. No scenario releases that quickly.
- The build without fences on reads passed 12 runs of the random variant. Only the ordered scenario catches it.

**Gaps that the old check had too.** Outside a guest's mount, it passes a given-up write that lands on its successor before any read has seen that one. It also passes a released claimant's first write, and a write that began before a release returned and landed after.
The fourth reader found these, and they were left as they are. So the new check is not as strict in every case: the old rule caught some such histories by accident, as it blamed every write during a release.
Of 100,000 random histories around a release, the reader's judge found 41,950 impossible. The old check blames 34,728 of those, and the new one 34,225. Of the 58,050 possible ones, the old check blames 10,940 and the new one 838.

**Test.** `outside/history` `TestPlantedHistoriesOfARelease`, and the scenario above.

**Cost.** None to the product. The new scenario takes about 18 s, beside the others.
