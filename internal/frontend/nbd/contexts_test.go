package nbd_test

import (
	"bytes"
	"context"
	"testing"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdtest"
)

// versioned is a backend and its one export.
type versioned struct {
	nbdtest.Backend
	*nbdtest.Disk
}

func (v versioned) Open(context.Context, string, frontend.ClientInfo) (frontend.Export, error) {
	return v, nil
}

func (versioned) Bases() []frontend.Base { return []frontend.Base{{Name: "x"}, {Name: "y"}} }

func (versioned) Submit(q *frontend.Request) {
	dirty := q.Since.Name == "y"
	q.DoneStatus([]frontend.Extent{{Length: 1}, {Length: 2, Dirty: dirty}, {Length: 4, Hole: true, Dirty: dirty}})
}

func TestEachSelectedContextGetsAChunk(t *testing.T) {
	r := &rig{t: t, pipes: nbdtest.NewPipes()}
	serve(t, &nbd.Server{Backend: versioned{Disk: &nbdtest.Disk{Size: 7, ReadOnly: true}}}, r.pipes)
	c := r.greet(proto.FixedNewstyle | proto.NoZeroes)
	c.ask(proto.OptStructuredReply, nil)
	for _, list := range []struct {
		question []byte
		contexts int
	}{
		{named("a@z", 0, 0, 0, 0), 3}, {named("a", 0, 0, 0, 0), 1}, {query("a@z", "qemu:"), 2},
		{query("a@z", proto.DirtyContext+"x"), 1}, {query("a@z", proto.DirtyContext+"z"), 0},
	} {
		if got := len(c.ask(proto.OptListMetaContext, list.question)) - 1; got != list.contexts {
			t.Errorf("%q lists %d contexts", list.question, got)
		}
	}
	both := proto.AppendString(proto.AppendString(named("a@z", 0, 0, 0, 2), proto.DirtyContext+"y"), proto.AllocationContext)
	c.ask(proto.OptSetMetaContext, both)
	c.ask(proto.OptGo, named("a@z", 0, 0))
	c.write(proto.Header{Command: proto.CmdBlockStatus, Cookie: 9, Length: 7}.Append(nil))

	var want []byte
	for _, word := range []uint32{
		proto.MagicChunk, proto.ChunkBlockStatus, 0, 9, 20, 1, 3, 0, 4, proto.StateHole | proto.StateZero,
		proto.MagicChunk, proto.ChunkDone<<16 | proto.ChunkBlockStatus, 0, 9, 20, 2, 1, 0, 6, proto.StateDirty,
	} {
		want = proto.Order.AppendUint32(want, word)
	}
	if got := c.read(len(want)); !bytes.Equal(got, want) {
		t.Errorf("the reply is %x, and not %x", got, want)
	}
}
