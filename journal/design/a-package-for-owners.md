# The owners' rules have a package of their own

## The problem

Who may write, and which returning client may have an old cache, was decided in 24 of `placement`'s files. They were methods of the log's whole state, and used 70 of its other names.
Most of the lost writes that testers have found were in these rules, and every test of them needed a log with nodes and units. A client's record had 17 booleans, most of whose combinations meant nothing.

## What was chosen

`control/owners` has the rules and their stored types. It reads the rest of the state through `Cluster`, which has eight questions, and reports through `Log`, which has two calls. `placement/owners.go` is the whole bridge.
The rules for restores stay in `placement`, and call it.

| question | choice |
| --- | --- |
| Return the fences and decisions as values, or report them as they happen | They are reported. A decision ends its epoch, and other commands call these rules in the middle of their own epochs. A list that the caller applies afterwards would have to keep that order, and released logs must replay to the very same epochs. A transcript's fake log is just as short. |
| The record's flags | Four became a kind and four a connection state. The six about shared volumes, and the two about what a cache has missed, are independent of each other, so they stay flags in two small structures. `Guest` and `Initiator` can go with several kinds. |
| The stored form | It keeps its flags, converted once for each table. An earlier release must still read a snapshot until the upgrade is finished. |
| The rules of formats up to 5 | They moved too, since they use the same tables. |

The enumeration exposed one hidden state. A clean disconnect was first marked on a record that was still open, and a second step then merged or closed it. That is now one step, `disconnect`.

## How it was checked

The logs of six releases replay unchanged. So did 10,832 logs that the code before the move had recorded, in the simulations of owners and initiators and in part of `placement`'s tests, to the same epochs, generations and final states.
The released logs caught the one slip: the edit had dropped the call that lists an early release's shared writers.

The move saved no lines, though a review had estimated 400. The stored form and the bridge cost about 300.
