package replica_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/replica"
)

var (
	seeds = flag.Int("seeds", 200, "how many seeds TestSeeds runs for each number of copies")
	steps = flag.Int("steps", 4000, "how many random steps each has")
)

// TestSeeds runs a unit under random faults. Messages arrive in any order, late or twice.
// After every step it checks P1, and after every read P2. Then it ends the faults, and
// requires that every write is acknowledged and that all copies are current and equal.
//
// To see all that a seed does: go test -v -run 'TestSeeds/3_copies/seed_17$'
func TestSeeds(t *testing.T) {
	for copies := 2; copies <= 3; copies++ {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					r := newRun(t, copies, uint64(seed))
					r.verbose = testing.Verbose()
					defer func() {
						if testing.Verbose() {
							t.Log(r.out.String())
						}
					}()
					r.play()
				})
			}
		})
	}
}

// TestOneFaultLeavesTwoCopies strikes one of three servers while writes are in flight. Whatever heads that
// leaves, two copies stay current, and the writes are acknowledged while the fault lasts.
func TestOneFaultLeavesTwoCopies(t *testing.T) {
	t.Parallel()
	var all strings.Builder
	for seed := range uint64(5 * *seeds) {
		r := newRun(t, 3, seed)
		r.settings.StallAfter = time.Second
		r.settle()
		busy := func(steps int) { // no time passes, so only the victim is ever late
			for range steps {
				switch n := r.rand.IntN(10); {
				case n < 5:
					r.deliver(r.rand.IntN(len(r.messages) + 1))
				case n < 8:
					r.anyServer().sync()
				default:
					r.write(r.rand.IntN(blocks), r.log.record)
				}
				r.checkCopies()
			}
		}
		busy(r.rand.IntN(200))
		victim := r.servers[1+r.rand.IntN(3)]
		switch fault := r.rand.IntN(4); fault {
		case 0:
			victim.hung = true
		case 1:
			for other := cluster.NodeID(1); other <= theLog; other++ {
				r.cut(victim.id, other)
			}
		default:
			r.messages = slices.DeleteFunc(r.messages, func(m *message) bool { return m.from == victim.id && r.rand.IntN(2) == 0 })
			victim.crash()
			if fault == 3 {
				victim.start()
			}
		}
		for range 10 {
			busy(r.rand.IntN(50))
			r.settle()
			for _, s := range r.servers[1:] {
				if s.process != nil {
					r.hint(s.process, false)
				}
			}
			r.tick()
		}
		for block := range blocks {
			r.write(block, r.log.record)
		}
		r.settle()
		if slices.ContainsFunc(r.log.history, (*replica.Record).Alone) || r.writing != [blocks]*write{} {
			t.Fatalf("seed %d, %s struck: unacknowledged %v\n%s", seed, names[victim.id], r.writing, r.out.String())
		}
		all.WriteString(r.out.String())
		r.recover()
	}
	for _, event := range []string{"is overdue", "asks to lead", "resigns"} {
		if !strings.Contains(all.String(), event) {
			t.Errorf("no run has %q", event)
		}
	}
}

// A failure is worth little unless its seed gives the same run again. Nor is a run in which nothing happens.
func TestSeedsReplayExactlyAndMeetEveryChange(t *testing.T) {
	var all strings.Builder
	for seed := range uint64(20) {
		var traces [2]string
		for i := range traces {
			r := newRun(t, 2+int(seed%2), seed)
			r.verbose = true
			r.play()
			traces[i] = r.out.String()
		}
		if traces[0] != traces[1] {
			t.Fatalf("seed %d gave two different runs", seed)
		}
		all.WriteString(traces[0])
	}
	for _, event := range []string{"is unreachable", "has stalled", "cannot go on", "has caught up", "replaces", "renews", "too late", "hand over", "deletes its copy", "old disk", "duplicate",
		"is overdue", "resigns"} {
		if !strings.Contains(all.String(), event) {
			t.Errorf("no run has %q", event)
		}
	}
}

// run is a world with one writer and any number of readers. Each block's values rise, one write at a time.
type run struct {
	*world
	t      *testing.T
	rand   *rand.Rand
	copies int

	seq     uint64
	writing [blocks]*write
	// issued is the last value sent, and least the highest that a client has been told of.
	issued, least [blocks]value
	reads, sweeps int

	delayed []*message // until the next heal

	saved [servers + 1]*content
	// old is a server whose disk has been reverted, until the log has dropped its copy.
	old cluster.NodeID
}

type write struct {
	value value
	seq   uint64
}

func newRun(t *testing.T, copies int, seed uint64) *run {
	r := &run{world: newWorld(copies), t: t, rand: rand.New(rand.NewPCG(seed, uint64(copies))), copies: copies}
	r.busy = seed%3 == 0
	r.settings.SuspectAfter, r.settings.StallAfter = 60*time.Millisecond, 200*time.Millisecond
	return r
}

func (r *run) play() {
	faultEvery := 20 << r.rand.IntN(4)
	for range *steps {
		switch {
		case r.rand.IntN(faultEvery) == 0:
			r.fault()
		case r.rand.IntN(20) == 0 && r.interruptRejoin():
		default:
			r.step()
		}
		r.checkCopies()
	}
	r.recover()
}

// interruptRejoin delays the primary's request to the log, if a copy is stale, and cuts that copy off.
// The moment in which a caught-up learner can fail is so short that other faults seldom hit it.
func (r *run) interruptRejoin() bool {
	rec := r.log.record
	i := slices.IndexFunc(r.messages, func(m *message) bool { return m.from == rec.Primary && m.to == theLog })
	if i < 0 || len(rec.Stale) == 0 {
		return false
	}
	r.delayed = append(r.delayed, r.messages[i])
	r.messages = slices.Delete(r.messages, i, i+1)
	r.cut(rec.Primary, rec.Stale[0])
	return true
}

func (r *run) anyServer() *server { return r.servers[1+r.rand.IntN(servers)] }

// anyRecord is what a gateway may believe: usually the newest record.
func (r *run) anyRecord() *replica.Record {
	history := r.log.history
	if r.rand.IntN(3) > 0 {
		return history[len(history)-1]
	}
	return history[max(len(history)-2-r.rand.IntN(2), 0)]
}

func (r *run) step() {
	switch n := r.rand.IntN(100); {
	case n < 60: // mostly an old message, so that things get done
		r.deliver(r.rand.IntN(1 + r.rand.IntN(len(r.messages)+1)))
	case n < 82:
		r.anyServer().sync()
	case n < 86:
		r.write(r.rand.IntN(blocks), r.anyRecord())
	case n < 90:
		r.read(r.rand.IntN(blocks), r.anyRecord())
	case n < 91 && len(r.calls) > 0:
		r.messages = append(r.messages, &r.calls[r.rand.IntN(len(r.calls))].message)
	case n < 93:
		if p := r.anyServer().process; p != nil {
			r.hint(p, r.rand.IntN(4) == 0)
		}
	case n < 94: // it draws no number and takes no tick away, so that each seed keeps its schedule
		r.sweeps++
		if p := r.servers[1+r.sweeps%servers].process; p != nil {
			p.do((*replica.Replica).Sweep)
		}
		r.tick()
	default:
		r.tick()
	}
}

func (r *run) fault() { r.faultOf(r.anyServer(), true) }

func (r *run) faultOf(s *server, mayCrash bool) {
	rec := r.log.record
	switch n := r.rand.IntN(20); {
	case s.process == nil:
		if saved := r.saved[s.id]; saved != nil && r.old == 0 && rec.Current(s.id) && !rec.Alone() {
			r.printf("%s starts on an old disk", names[s.id])
			s.disk.content, r.old = saved.clone(), s.id
		}
		s.start()
	case n < 2 && mayCrash:
		for range r.rand.IntN(len(s.disk.pending) + 1) {
			s.disk.sync() // the op is durable, but nobody hears of it
		}
		r.printf("%s crashes", names[s.id])
		s.crash()
	case n < 5:
		r.cut(s.id, cluster.NodeID(1+r.rand.IntN(int(theLog))))
	case n < 6:
		for other := cluster.NodeID(1); other <= theLog; other++ {
			if other != gateway {
				r.cut(s.id, other)
			}
		}
	case n < 7:
		s.hung = true
	case n < 9 && rec.Current(s.id) && s.id != rec.Primary:
		r.log.commit("swap", func(rec *replica.Record) { lead(rec, s.id) })
	case n < 10 && !rec.Holds(s.id) && rec.Target == 0:
		holders := slices.Concat(rec.InSync, rec.Stale)
		r.log.commit("move", func(rec *replica.Record) { rec.Target, rec.Leaving = s.id, holders[r.rand.IntN(len(holders))] })
	case n < 11:
		r.saved[s.id] = new(s.disk.clone())
	case n < 12:
		r.log.takeFloors()
	default:
		r.heal()
	}
}

func (r *run) heal() {
	clear(r.cuts)
	r.messages, r.delayed = append(r.messages, r.delayed...), nil
	for _, s := range r.servers[1:] {
		if s.hung = false; s.process == nil && r.rand.IntN(2) == 0 {
			s.start()
		}
	}
}

// write sends a block's next write, or the one that is unacknowledged again.
func (r *run) write(block int, rec *replica.Record) {
	if r.writing[block] == nil {
		r.seq++
		r.issued[block]++
		r.writing[block] = &write{r.issued[block], r.seq}
	}
	w := r.writing[block]
	stamp := writers.Stamp{Generation: 1, Seq: w.seq, LowWater: w.seq}
	for _, other := range r.writing {
		if other != nil {
			stamp.LowWater = min(stamp.LowWater, other.seq)
		}
	}
	io, data := wire.IO{Op: wire.Write, Epoch: rec.Epoch, Offset: offsetOf(block), Length: cluster.BlockSize, Writer: stamp}, w.value.data()
	if w.seq%4 == 0 {
		io.Length, data = 2, data[:2]
	}
	r.request(rec.Primary, io, data, func(q *request) {
		r.tracef("write %d=%d on %s: %s%s", block, w.value, names[rec.Primary], codeText(q.Code), unless(!q.Duplicate, ", a duplicate"))
		if q.Code == wire.OK && r.writing[block] == w {
			r.writing[block], r.least[block] = nil, max(r.least[block], w.value)
		}
	})
}

func (r *run) read(block int, rec *replica.Record) {
	io, least := wire.IO{Op: wire.Read, Epoch: rec.Epoch, Offset: offsetOf(block), Length: cluster.BlockSize}, r.least[block]
	if len(rec.InSync) > 1 && r.rand.IntN(2) == 0 {
		io.Op = wire.ReadParallel
	}
	r.request(rec.Primary, io, nil, func(q *request) {
		if q.Code != wire.OK || !q.Sessions.Within(r.vouched(rec.InSync[1:])) {
			return
		}
		r.tracef("read %d on %s: %d", block, names[rec.Primary], q.read)
		if q.read < least || q.read > r.issued[block] {
			r.t.Fatalf("P2: %s read %d from block %d, which held %d before the read began", names[rec.Primary], q.read, block, least)
		}
		r.least[block] = max(r.least[block], q.read)
		r.reads++
	})
}

func (r *run) vouched(by []cluster.NodeID) *wire.Sessions {
	var following wire.Sessions
	for i, id := range by {
		if p := r.servers[id].process; p != nil && p.replica != nil {
			following[i], _ = p.replica.Following()
		}
	}
	return &following
}

// checkCopies checks that every current copy has on disk all that clients have been told
// of, and that equal heads mean equal copies. Only a disk that was reverted is excused.
func (r *run) checkCopies() {
	rec := r.log.record
	if !rec.Current(r.old) {
		r.old = 0
	}
	for i, id := range rec.InSync {
		disk := &r.servers[id].disk
		for block, least := range r.least {
			if id != r.old && disk.values[block] < least {
				r.t.Fatalf("P1: %s is current with %d in block %d, but a client was told of %d", names[id], disk.values[block], block, least)
			}
		}
		for _, other := range rec.InSync[:i] {
			if o := &r.servers[other].disk; o.head == disk.head && !maps.Equal(o.values, disk.values) {
				r.t.Fatalf("%s has %v and %s has %v, at the same head", names[id], disk.values, names[other], o.values)
			} else if o.head == disk.head && !slices.EqualFunc(o.terms, disk.terms, sameTerm) {
				r.t.Fatalf("%s has the terms %v and %s has %v, at the same head", names[id], disk.terms, names[other], o.terms)
			}
		}
	}
}

// sameTerm leaves out Unbroken, which each copy finds for itself.
func sameTerm(a, b cluster.Term) bool {
	a.Unbroken = b.Unbroken
	return a == b
}

// recover ends the faults, and gives the unit ten seconds to be whole again.
func (r *run) recover() {
	for slices.ContainsFunc(r.servers[1:], func(s *server) bool { return s.process == nil || s.hung }) || len(r.cuts) > 0 {
		r.heal()
	}
	for range 10 * time.Second / replica.TickEvery {
		r.tick()
		r.settle()
		for block, w := range r.writing {
			if w != nil {
				r.write(block, r.log.record)
			}
		}
		r.settle()
		r.checkCopies()
	}
	rec := r.log.record
	if len(rec.InSync) != r.copies || rec.Target != 0 || r.writing != [blocks]*write{} {
		r.t.Fatalf("no recovery: current%s, stale%s, target %s, unacknowledged %v", listText(rec.InSync), listText(rec.Stale), names[rec.Target], r.writing)
	}
	r.reads = 0
	for block := range blocks {
		r.read(block, rec)
		r.settle()
	}
	if r.reads != blocks {
		r.t.Fatalf("only %d of %d blocks can be read", r.reads, blocks)
	}
	first := r.servers[rec.Primary].disk.content
	for _, id := range rec.InSync[1:] {
		if c := r.servers[id].disk.content; c.head != first.head || c.versions != first.versions || !maps.Equal(c.values, first.values) || !reflect.DeepEqual(c.writers.Clone(), first.writers.Clone()) {
			r.t.Fatalf("the copies differ: %+v on %s, and %+v on %s", first, names[rec.Primary], c, names[id])
		}
	}
}
