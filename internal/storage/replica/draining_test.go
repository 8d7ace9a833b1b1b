package replica

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/standing"
)

// lull is a peer that is suspect, and has been silent on both connections for a fifth of a second.
type lull struct {
	Peer
	behindAQueue bool
}

func (lull) Suspect() bool                 { return true }
func (lull) Silent() time.Duration         { return 200 * time.Millisecond }
func (lull) BulkUnanswered() time.Duration { return 200 * time.Millisecond }
func (p lull) BehindQueue() bool           { return p.behindAQueue }

type plainHost struct{ Host }

func (plainHost) Settings() *cluster.Settings       { return new(cluster.DefaultSettings()) }
func (plainHost) Node(cluster.NodeID) *cluster.Node { return &cluster.Node{} }
func (plainHost) Patience(bool) time.Duration       { return time.Second }

func TestASealedLearnerOutlastsALullOnlyBehindAQueue(t *testing.T) {
	for _, c := range []struct {
		behindAQueue bool
		stuck        time.Duration
		fails        bool
	}{{true, 0, false}, {false, 0, true}, {true, time.Second, true}} {
		e := &env{Config: Config{Host: steadyHost{}}, rec: &Record{}}
		e.rec.InSync, e.rec.Stale = []cluster.NodeID{1}, []cluster.NodeID{2}
		f := &follower{env: e, id: 2, peer: lull{behindAQueue: c.behindAQueue}, required: true, state: streaming, stall: stallTimer{stuck: c.stuck}}
		f.unacked.Push(unacked{index: 1})
		l := &Learner{p: &primary{env: e}, f: f, catchUpIndex: 2}
		l.silences.longestEnded = 70 * time.Millisecond
		if state := l.standing(); (state == standing.Dropped) != c.fails {
			t.Errorf("%+v: the learner is %v", c, state)
		}
	}
}

func TestWritesAfterASealGoBehindItsBacklog(t *testing.T) {
	e := &env{Config: Config{Host: plainHost{}}}
	f := &follower{env: e, state: streaming}
	f.learner = &Learner{p: &primary{env: e}, f: f}
	send := func() { f.send(&wire.Apply{}, buf.Buf{}, 0, nil) }
	send()
	f.required = true
	send()
	f.learner.catchUpIndex = f.sent
	send()
	f.unacked.Pop()
	send()
	var bulk []bool
	for _, sent := range e.out.sends {
		bulk = append(bulk, sent.Bulk)
	}
	if want := []bool{true, false, true, false}; !slices.Equal(bulk, want) {
		t.Fatalf("the changes took the bulk connection %v, want %v", bulk, want)
	}
}
