# Sharers that all returned at once never got in

**Found by** an independent tester (a model), whose clients returned to [a full shared volume](return-to-a-full-shared-volume.md) at only about 25 a second, 32 at a time. A developer (a model) then let them all return at once, on real processes.

**How it showed.** A volume had 4,096 writers on three gateways, in a lab on three cores. One gateway died, and its 1,366 clients tried another every second.
After 80 s one was back. In another run, 496 were still refused after ten minutes. That breaks P4. A writer on another gateway saw no error, and no wait over 50 ms.

**Cause.** Each registration copied the list of writers twice, in growing steps, even if it ended none: 5.7 MB for one refusal. The managers fell over 15 s behind, so handshakes gave up, and their clients asked again.
Those handshakes [kept their places](given-up-handshake-kept-its-place.md), which is the likely reason that the refusals went on.

**Fix.** The list is copied once, and only if a writer ends. What an entry does has not changed. With that alone all were back in 11.5 s, and with both fixes in 12.8 s.

**Test.** `placement` `TestARefusalOnAFullVolumeCopiesNoWriters` fails without the fix. It counts bytes and not time, so the whole case is shown only on real processes.

**Cost.** None. An entry still reads the whole list, so managers with much less CPU can fall behind in the same way.
