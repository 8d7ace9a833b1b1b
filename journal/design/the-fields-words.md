# The field's words replace private ones

**The problem.** A model's review found that the code and the manual used words which only their author knew, and that four words had several meanings each. "Survey" meant four things. Older entries of this journal keep the old words, so this table also translates them.

| before | now |
| --- | --- |
| put back | reverted; for a release, downgraded |
| set aside | quarantined |
| lodge, deposit | store a receipt |
| keeper | receipt holder (server); preferred gateway (gateway) |
| nominee | pending replica |
| standstill | stall |
| room, folder, mend | space, directory, repair |
| room (resync) | allowance |
| witness of a suspect | prober |
| survey | path search; restore history; reachability report; backup scan |
| census | peer summary (consensus); active units (server); server count (verdict) |
| seal | MAC (receipt); catch-up point (learner). It still means encryption, as in Go's `cipher.AEAD` |
| visit, roster | client record, client table |
| sharer | shared writer |
| goodbye, parted | clean disconnect |

**How.** A plain search and replace cannot tell the meanings apart. A throwaway program on `go/packages` renamed each identifier by the file that declares it. In a trial of the first twelve words it loaded the tree again, and checked that every use still resolved to the same declaration. Comments and messages went through rules for each package, and a model reviewed the substitutions, apart from the one-for-one nouns.

**Bytes.** A field's name is its CBOR key and its JSON key. Each renamed field that is stored or sent has its old name in both tags. We listed the keys of every exported field before and after. Only three differed, in structs that are never encoded. The recorded logs replay unchanged.

**What keeps its old word.**

- Commands, flags, settings, metrics and JSON fields, and the identifiers that mirror them.
- The messages of `placement`, because released logs must replay unchanged, and the runbook's headings, because those messages link to one.
- Test names. `go test -short` samples simulations by the checksums of their names, and this journal cites them.
- "Room" in a buffer, a window or a table, where it is ordinary English.

**Wrong guesses.**

- We took the admin API's type names for private. They are schema names in `openapi.json`, which generated clients use, so `RackRoom` and `ServerRoom` stay.
- `NoRoom` could not become `NoSpace`, which is a reply's code already.
- "Put back" is sometimes meant literally, as for kept files and for faults that a test injects again. "Set aside" sometimes meant reserved memory. The rules got those wrong, and the review caught them.
