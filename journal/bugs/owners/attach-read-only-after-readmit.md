# A shared volume stayed read-only behind `attach` after `readmit`

An independent tester (a model) released and readmitted a workstation while a viewer kept the volume open there. Every new process got a read-only export.

All the processes are one writer, and newcomers inherited its refusal. They now pass a refused writer over, and ask the log for a new one. The connections that were refused stay so.

The test is `TestAViewerDoesNotKeepAReadmittedAttachFromWriting`. The cost is an entry in the log for each connection while the host is barred.
