# A rename, or a question, forgot an outdated process

**Found by** a new tester (a model), in the new list by which the log knows a process on every socket of its host. With no fault, a process overwrote its colleague's block from an old cache.

| how | cause | fix |
| --- | --- | --- |
| The volume was renamed, or undeleted under another name, and attached at a new socket. | The list goes by the volume's name, and was the one table that a rename did not pass on. | It is copied with the others. |
| The process asked a second socket for the size, with `NBD_OPT_INFO`, and came back after the colleague's write. | The question moved its entry to that socket. The socket then dropped the token, since nothing had been opened. | The log's answer says that the process has come from elsewhere, and the socket then keeps its token. |

For the second we first thought of vetting the process again at its own socket. But a socket renews tokens without listing them, so that would have refused sound clients. Keeping every unopened token would have outdated a process that had only ever asked.

**Tests.** `TestAnOutdatedProcessIsSoUnderItsVolumesNewName` and `TestAskingASecondSocketForTheSizeForgetsNoCache`.
