package placement

import (
	"slices"
	"testing"

	"causeway/internal/cluster/wire"
)

// old applies a command as an entry of format 4.
func (f *fixture) old(c Command) Result {
	c.format = 4
	return f.must(c)
}

func TestAnUpgradeListsASharedVolumesWritersAndOutdatesNoneOfThem(t *testing.T) {
	f := withVolume(t, false, 1)
	f.connect("a").end(false)
	f.p.Format = 0
	f.old(Command{SetShared: &SetShared{Name: "v", Shared: true}})
	f.old(Command{Register: &wire.Register{Volume: 1, Shared: true, Plain: true, Writer: f.client("b").Writer}})
	f.must(f.start("g1", ""))
	if got := f.ListedClients(1); !slices.Equal(got.Away, []string{"b"}) || !slices.Equal(got.Outdated, []string{"a"}) {
		t.Fatalf("the visitors are %+v", got)
	}
	f.expect("a writer of the shared volume", f.share("b").answer.Refusal, 0)
	f.expect("a client from before the volume was shared", f.share("a").answer.Refusal, wire.Interrupted)
}

func (f *fixture) share(identity string) *plain {
	c := &plain{f: f, Register: wire.Register{Volume: 1, Shared: true, Plain: true, Writer: f.client(identity).Writer}}
	c.answer = f.must(Command{Register: new(c.Register)}).Registered
	c.Writer.Generation = c.answer.Generation
	return c
}

func (c *plain) renew() wire.Refusal {
	q := c.Register
	q.Since, q.Fence = c.Writer.Generation, append(q.Fence, c.Writer.Generation)
	return c.f.must(Command{Register: &q}).Registered.Refusal
}

func TestOnlyALaterConnectionsWriteEndsASharerForGood(t *testing.T) {
	f := withVolume(t, true, 1)
	first, other := f.share("a"), f.share("b")
	second := f.share("a")
	if first.answer.Follows || other.answer.Follows || !second.answer.Follows {
		t.Fatal("only the second connection of an identity follows another")
	}
	f.expect("a new generation beside a connection that has not written", first.renew(), 0)
	owning := f.must(Command{Owns: []wire.Own{{Volume: 1, Writer: second.Writer, Began: second.Writer.Generation}}}).Ownings[0]
	if o := f.Ownership(1); owning.Refusal != 0 || owning.Fence != o.Fence.Horizon || len(o.Writers) != 2 {
		t.Fatalf("the first write got %+v, and left %+v", owning, o)
	}
	second.end(true)
	f.expect("a new generation after that", first.renew(), wire.Replaced)
	f.must(Command{Register: new(first.Register)})
	f.expect("the same, after a late copy of its first registration", first.renew(), wire.Replaced)
	f.expect("another identity", other.renew(), 0)
}
