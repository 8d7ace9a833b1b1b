# An incident puts other dead nodes in a lost rack

An independent tester (a model) found this on real processes. Rack r1, which was s1 and s4, died together with s2 of r2. The incident said "All of rack r1 (s1, s2 and s4) could not be reached", so one rack seemed to have stopped units. c42e6f0d does the same.

**The cause,** from reading the code: `suffer` merges the nodes and the racks of all faults of one kind, and `Clause` prints all those nodes as members of those racks.

**Still open. No fix has been tried yet.** The tester suggests the wording "s1, s2 and s4, including all of rack r1, could not be reached".

`TestAnIncidentPutsNoOtherNodeInALostRack` shows it in the simulation, as an expected failure.
