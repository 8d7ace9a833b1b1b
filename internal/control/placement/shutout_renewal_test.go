package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestAnUnforcedChangeSparesAnOwnerWhoseOldSerialIsRevoked(t *testing.T) {
	const serial = "55fea5c13998a575"
	f := newFixture(t, 2, 4, 1)
	v := f.must(create("v", 1)).Volume.ID
	f.allow("edit")
	w := f.client("edit").Writer
	w.Caller.Credential = cluster.Credential{Identity: cluster.Identity{Name: "edit", Role: cluster.Client}, Serial: serial}
	w.Generation = f.must(Command{Register: &wire.Register{Volume: v, Writer: w}}).Registered.Generation
	f.must(Command{Owns: []wire.Own{{Volume: v, Writer: w}}})
	change := Command{SetAccess: &SetAccess{Name: "v", Writers: []string{"other"}, Careful: true}}

	f.must(Command{Revoke: []string{serial}})
	f.refuse(change, "may cut off edit")
	f.must(Command{RevokeNames: []string{"edit"}})
	f.must(change)
}
