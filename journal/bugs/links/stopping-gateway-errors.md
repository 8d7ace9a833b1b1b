# A stopping gateway answered `EIO`

An independent tester (a model) restarted a gateway with `SIGTERM` under QEMU clients. Now and then one got `EIO`, which QEMU hands to its guest, where it would have repeated a request that got no answer.

One context stopped both the gateway and its NBD server. The gateway failed its requests while each socket was being closed by a goroutine of its own, and the replies raced the closes.

The server now sends nothing once the context that it serves under has ended. It looks at that context itself: those derived from it end one by one, and the gateway's may be first.
`attach` had the same race when its clients took over 5 s to be read to their end, and now hangs up before it stops. No test covers that case.

The test is `TestAStoppingServerSendsNoErrors`. The cost is that replies which were ready at the stop are dropped too, so the client repeats those requests.
