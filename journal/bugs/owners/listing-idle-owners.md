# Listing exports timed out

An independent tester (a model) ran `nbdinfo --list` on 40 volumes with idle owners. Each took a second, and the gateway hung up after 30.

Opening a volume asks after its owner with a keepalive. That is sent and answered at once, but the answer was judged by the kernel's coarse clock, and discounted. The probe now counts segments instead.
And the handshake's limit is put off by the time that exports take to open, since an owner that was heard within the last second, or is silent, still takes one or two.

The tests are `TestAKeepaliveThatIsAnsweredAtOnceCounts` and `TestTheTimeThatExportsTakeToOpenIsNotTheClients`. The cost is that a client can keep a handshake going for longer by asking about such exports. The number of handshakes is still bounded.
