# An incident puts other dead nodes in a lost rack

An independent tester (a model) found this on real processes. Rack r1, which was s1 and s4, died together with s2 of r2. The incident said "All of rack r1 (s1, s2 and s4) could not be reached", so one rack seemed to have stopped units. c42e6f0d does the same.

**The cause,** from reading the code: `suffer` merges the nodes and the racks of all faults of one kind, and `Clause` prints all those nodes as members of those racks.

**The fix.** A cause records which of its nodes make up its racks: "All of rack r1 (s1 and s4) as well as s2 could not be reached". An incident that c42e6f0d stored lacks that, and is worded so that it claims no members.

**Test.** `TestAnIncidentPutsNoOtherNodeInALostRack`. The tester's script passes too.

**Cost.** One optional field in the file of incidents.
