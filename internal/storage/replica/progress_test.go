package replica

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

type steadyHost struct{ plainHost }

func (steadyHost) Peer(cluster.NodeID) Peer { return steadyPeer{} }

func (steadyHost) LagPatience() time.Duration { return 2 * TickEvery }

type steadyPeer struct{ lull }

func (steadyPeer) SaysSlow() bool { return false }

// A full learner refuses each attempt within a moment, so a report seldom falls inside one.
func TestProgressIsReportedWhenItHappensAndOnlyThen(t *testing.T) {
	e := &env{Config: Config{Host: steadyHost{}}, rec: &Record{}}
	e.rec.Epoch, e.rec.Stale = 1, []cluster.NodeID{2}
	p := &primary{env: e, local: &local{}}
	p.leading = true
	attempt := func(needed ...uint32) *Learner {
		f := &follower{env: e, id: 2, peer: lull{}, state: streaming}
		f.learner = &Learner{p: p, f: f, need: roaring.BitmapOf(needed...)}
		p.followers = append(p.followers, f)
		return f.learner
	}
	refuse := func(l *Learner) {
		l.f.state = closed
		l.review()
	}
	expect := func(when string, chunks ...int64) {
		t.Helper()
		var status wire.Status
		p.reportCopies(&status)
		if len(status.Copies) != len(chunks) || len(chunks) > 0 && status.Copies[0].Left != chunks[0]*cluster.ChunkSize {
			t.Fatalf("%s, the report has %+v, want %v chunks left", when, status.Copies, chunks)
		}
	}

	l := attempt(0, 1, 2)
	l.Next(0)
	l.Send(&Chunk{Index: 0}, nil)
	l.Send(&Chunk{Index: 1}, nil)
	expect("with two chunks on their way", 3)
	l.landed(unacked{index: 1})
	refuse(l)
	expect("after one has landed and one was refused", 2)
	expect("a report later, as the leader may have missed one", 2)

	l = attempt(1)
	expect("while the next attempt compares", 2)
	l.Differ(2, 0)
	l.Next(0)
	l.Send(&Chunk{Index: 1}, nil)
	expect("inside that attempt", 2)
	l.landed(unacked{index: 1})
	expect("once it has landed a chunk", 1)
	refuse(l)
	e.rec.Stale = nil
	expect("once the copy is no longer wanted")
}
