# attach could crash after a failed registration

**Found by** a developer (a model), by reading. A test then showed it; it was not tried on real processes.

**How it showed.** On a shared volume, a heartbeat's answer that came between a failed registration and its writer's withdrawal made `attach` follow a nil pointer.

**Cause.** A shared volume's writer counted as writing once its registration returned, even with no generation. The heartbeat takes it that the log has a record of every such writer.

**Fix.** A writer with no generation is not writing. It costs nothing.

**Test.** `TestAWriterThatFailedToRegisterIsNotRecorded`.
