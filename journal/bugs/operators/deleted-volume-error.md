# A deleted volume gave `EPERM`

An independent tester (a model) found that a connection whose first request came after its volume's deletion got `EPERM`, and not `EIO`. Its rights were worked out only at a request, and only if the volume still existed.
They now start as the handshake found them. The test is `TestADeletedVolumeGivesAnIOErrorToAFirstRequest`. There is no cost.
