# A write outlived its initiator's next login

**Problem.** An iSCSI initiator takes its next login for the end of the session that it gave up. On a shared volume it may then let a colleague have the blocks, without writing itself.
The login had been made to fence silent sessions, with QEMU's bare name stated as an exception. Reading that change again found two more. In each, the old write landed on the colleague's.

| history | cause |
| --- | --- |
| The initiator has only `iqn.2008-11.org.linux-kvm` | It has no tag, so no earlier session counted as its own. |
| It comes through `attach` | The wish to fence was an argument within the gateway, and was always false for an `attach`. It is now part of the registration. |
| The unit is cut off with the old session and the colleague | The login was answered once the log had the fence. A later owner's requests carry the fence to the unit, but a colleague's do not. |

A volume that is not shared had none of them: the lost session stays the owner, and whoever writes next has registered after its fence.

**The bare name.**

| option | result |
| --- | --- |
| Fence the silent sessions of its address | It can return from another. |
| Make the bare name one tag | Every `qemu-img` in the studio would fence every other. |
| Refuse the login | A login's refusal carries no text, and reading is harmless. |
| **Write-protect it** | Chosen. QEMU says so as it opens the disk, and the log names `initiator-name`. |

**The unit that has not heard.**

| option | result |
| --- | --- |
| Hang up on writes to such units, as [over NBD](a-fenced-sibling-was-still-served.md) | That guards the session's own writes, and here it sends none. |
| Have the colleague's writes carry the fence | Its gateway is the one that is cut off. |
| **Answer the login once every unit has the fence** | Chosen. |

**Cost.** While a unit of a shared volume is out of the leader's reach, an initiator that has lost a session, or has another open, may be able to log in only to the read-only target.
A gateway and a server that died together held the login and its first write for 1.4 s of virtual time. A ninth live session of one name is refused, since the log names only eight.

**Gain.** A fenced session is no longer a sibling, so the first write after such a login is no longer hung up on. The tests' second try is gone.
