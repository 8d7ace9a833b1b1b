package placement

import (
	"fmt"
	"reflect"
	"runtime"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
)

// fullVolume has the writers a and b on the first gateway, and all the rest on a second.
func fullVolume(t *testing.T) (f *fixture, old, other *client, atSecond func(identity string) *client) {
	f = withVolume(t, true, 1)
	f.must(f.start("g2", ""))
	atSecond = func(identity string) *client {
		c, g := f.client(identity), f.Named("g2")
		c.Gateway, c.Joined = g.ID, g.Joined
		return c
	}
	old, other = f.client("a"), f.client("b")
	old.register()
	other.register()
	for i := range writers.MaxShared - 2 {
		f.expect("a writer within the limit", atSecond(fmt.Sprint(i)).register().Refusal, 0)
	}
	return f, old, other, atSecond
}

func TestASharerOfADeadGatewayReturnsToAFullVolume(t *testing.T) {
	f, old, other, atSecond := fullVolume(t)
	f.expect("a second connection", atSecond("a").register().Refusal, wire.Crowded)
	f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Gateways: []cluster.NodeID{old.Gateway}}}))
	f.expect("a stranger", atSecond("c").register().Refusal, wire.Crowded)
	back := atSecond("a").register()
	f.expect("the return", back.Refusal, 0)
	o := f.Ownership(1)
	if !o.Fence.Refuses(old.Generation) || o.Fence.Refuses(other.Generation) || back.Fence != o.Fence.Horizon || len(o.Writers) != writers.MaxShared {
		t.Fatalf("after the return: %d writers, and %+v", len(o.Writers), back)
	}
}

// lookAtAFullVolume opens it with the tag of a plain writer whose gateway is called down.
func lookAtAFullVolume(t *testing.T) (f *fixture, old, look *plain, atSecond func(identity string) *client) {
	f, first, _, atSecond := fullVolume(t)
	first.leave(true, true)
	old = f.arrive("/a", asTool)
	f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Gateways: []cluster.NodeID{old.Writer.Gateway}}}))
	look = f.arrive("/a", func(q *wire.Register) { q.Writer = atSecond("/a").Writer })
	f.expect("the look", look.answer.Refusal, 0)
	return f, old, look, atSecond
}

// writeInItsPlace does what a gateway does for a placeless connection's first write.
func writeInItsPlace(c *plain) {
	f, began := c.f, c.Writer.Generation
	claim := func() wire.Refusal {
		return f.must(Command{Owns: []wire.Own{{Volume: 1, Writer: c.Writer, Began: began}}}).Ownings[0].Refusal
	}
	f.expect("a claim with no place", claim(), wire.Outdated)
	c.Since, c.Fence = began, []cluster.Generation{began}
	renewed := f.must(Command{Register: new(c.Register)}).Registered
	f.expect("the renewal", renewed.Refusal, 0)
	c.Writer.Generation = renewed.Generation
	f.expect("the claim", claim(), 0)
}

// A gateway that is called down may only be paused.
func TestALookAtAFullVolumeFencesNobody(t *testing.T) {
	f, old, look, _ := lookAtAFullVolume(t)
	if o := f.Ownership(1); o.Fence.Refuses(old.Writer.Generation) || !o.Fence.Refuses(look.Writer.Generation) || !look.answer.Follows {
		t.Fatal("a connection that has not written has fenced the old one, or may write beside it")
	}
	writeInItsPlace(look)
	o := f.Ownership(1)
	if !o.Fence.Refuses(old.Writer.Generation) || o.Fence.Refuses(look.Writer.Generation) || o.Required != o.Fence.Horizon || len(o.Writers) != writers.MaxShared {
		t.Fatal("its first write did not take the old one's place")
	}
}

func TestAPlaceThatComesFreeIsKeptForItsClientsReturn(t *testing.T) {
	f, _, back, atSecond := lookAtAFullVolume(t)
	f.must(f.start("g1", ""))
	f.expect("a stranger in the place of b", atSecond("c").register().Refusal, 0)
	f.expect("one more stranger", atSecond("d").register().Refusal, wire.Crowded)
	writeInItsPlace(back)
}

func TestNoPlaceIsKeptForALookThatHasEnded(t *testing.T) {
	f, _, look, atSecond := lookAtAFullVolume(t)
	f.must(f.start("g1", ""))
	look.end(false)
	for _, stranger := range []string{"c", "d"} {
		f.expect("a stranger", atSecond(stranger).register().Refusal, 0)
	}
}

// It has a writable export, and can no longer be turned away but with an error.
func TestAReturnToAFullVolumeHoldsItsPlaceBeforeItWrites(t *testing.T) {
	f, old, _, atSecond := fullVolume(t)
	f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Gateways: []cluster.NodeID{old.Gateway}}}))
	back := atSecond("a")
	f.expect("the return", back.register().Refusal, 0)
	f.must(f.start("g1", ""))
	f.expect("a stranger in the place of b", atSecond("c").register().Refusal, 0)
	stranger := atSecond("d").register().Refusal
	f.expect("the return's renewal", back.register().Refusal, 0)
	f.expect("one more stranger", stranger, wire.Crowded)
}

// A dead gateway's clients all ask at once, and again until it is called down. If the managers fall behind, every handshake times out.
func TestARefusalOnAFullVolumeCopiesNoWriters(t *testing.T) {
	f, _, _, atSecond := fullVolume(t)
	c := atSecond("a")
	const tries = 100
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range tries {
		f.Apply(&Command{Register: &wire.Register{Volume: 1, Shared: true, Writer: c.Writer}})
	}
	runtime.ReadMemStats(&after)
	f.expect("a return before the verdict", c.register().Refusal, wire.Crowded)
	if each, list := (after.TotalAlloc-before.TotalAlloc)/tries, writers.MaxShared*uint64(reflect.TypeFor[cluster.Writer]().Size()); each >= list {
		t.Errorf("each refusal took %d bytes, and all the writers take %d", each, list)
	}
}
