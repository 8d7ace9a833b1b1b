package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// expectRememberedThroughSilence has a stranger write while an idle connection of /vm gets no answer from its gateway.
func (f *fixture) expectRememberedThroughSilence(idle *plain) {
	silent := []cluster.Generation{idle.Writer.Generation}
	f.mustTurn("/other", func(q *wire.Register) { q.Silent, q.Unheard = silent, silent })
	idle.end(false)
	f.expect("the idle client's return", f.arrive("/vm", asTool).answer.Refusal, wire.Interrupted)
}

// throughAttach is a client of a port. No two share a gateway's process, so only a question shows that one is open.
func throughAttach(q *wire.Register) { q.Writer.Attach = true }

func TestAConnectionThatAHandshakeDoesNotAskAboutIsTakenForOpen(t *testing.T) {
	f := withVolume(t, false, 1)
	idle := f.arrive("/vm", throughAttach)
	var others []*plain
	for range maxElsewhere {
		others = append(others, f.arrive("/vm", throughAttach))
	}
	f.mustTurn("/vm", throughAttach)
	for _, c := range others {
		c.end(true)
	}
	f.expectRememberedThroughSilence(idle)
}

func TestAWriterWhoseVisitWasMergedStillCameBeforeAnIdleConnection(t *testing.T) {
	f := withVolume(t, false, 1)
	writer := f.arrive("/vm", throughAttach)
	f.expect("its first write", writer.write(), 0)
	fenced := []cluster.Generation{writer.Writer.Generation}
	f.arrive("/vm", func(q *wire.Register) { q.Fence = fenced }).end(false)
	idle := f.arrive("/vm", throughAttach)
	f.mustTurn("/vm", func(q *wire.Register) { q.Writer, q.Since, q.Fence = writer.Writer, fenced[0], fenced })
	f.expectRememberedThroughSilence(idle)
}

func TestAReadmissionKeepsARunWhosePlaceAnotherHasTaken(t *testing.T) {
	for name, shutOut := range map[string]func(*fixture){
		"an outdated tool": func(f *fixture) { f.arrive("/vm", asTool).end(false); f.mustTurn("/vm", asRun(2)) },
		"a bar": func(f *fixture) {
			next := f.arrive("/vm", asRun(2))
			f.expect("the next run's write", next.write(), 0)
			f.must(Command{Release: &Release{Name: "v"}})
			next.end(true)
		},
		"a restore": func(f *fixture) {
			f.mustTurn("/vm", asRun(2))
			f.restore(f.Snapshot(), f.writtenBy(f.disks(), 1))
		},
	} {
		f := withVolume(t, false, 1)
		f.freeze(1)
		shutOut(f)
		f.must(Command{Readmit: &Readmit{Name: "v", Identity: "/vm"}})
		f.expect("the frozen run, after "+name, f.arrive("/vm", asRun(1)).answer.Refusal, wire.Interrupted)
		f.expect("a new run, after "+name, f.turn("/vm", asRun(3)), 0)
	}
}

func TestAReadmissionClearsEveryRunOnceAStrangerHasWritten(t *testing.T) {
	f := withVolume(t, false, 1)
	f.freeze(1)
	f.mustTurn("/vm", asRun(2))
	f.mustTurn("/other", asTool)
	f.must(Command{Readmit: &Readmit{Name: "v", Identity: "/vm"}})
	f.mustTurn("/vm", asRun(3))
}
