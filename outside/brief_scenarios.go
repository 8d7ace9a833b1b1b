package main

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"causeway/outside/lab"
)

// Faults that last about as long as the cluster takes to react, so that each reaction meets the next fault.
var briefScenarios = []scenario{
	{"hot-blocks-short-pauses", func(t *trial) { hotBlocksUnder(t, false, pauseAServer, isolateAServer, pauseTheLeader) }},
	{"hot-blocks-flapping-detours", func(t *trial) { hotBlocksUnder(t, false, flapLinks, loseARelay) }},
	{"hot-blocks-lost-gateways", func(t *trial) { hotBlocksUnder(t, false, pauseGateways, isolateAGateway, pauseAServer) }},
	{"hot-blocks-failovers", func(t *trial) { hotBlocksUnder(t, true, killAServer, killAfterARejoin, flapLinks, pauseTheLeader) }},
	{"video-cuts", func(t *trial) { videoUnder(t, false, flapLinks, loseARelay, isolateAGateway, pauseGateways) }},
	{"video-failovers", func(t *trial) { videoUnder(t, true, killAServer, killAfterARejoin, isolateAServer) }},
	{"video-trims-on-cold-disks", trimsOnColdDisks},
	{"video-one-heavy-stream", oneHeavyStream},
	{"slow-server", slowServer},
}

// moment is spread around the times after which a link, a machine and a process are given up.
func (t *trial) moment() {
	t.sleep(time.Duration(t.random.Int64N(int64(20*time.Millisecond) << t.random.IntN(6))))
}

// flicker inflicts one brief fault after another.
func (t *trial) flicker(length time.Duration, mishaps ...mishap) {
	for end := t.now() + length; t.now() < end; t.moment() {
		undo := mishaps[t.random.IntN(len(mishaps))](stage{trial: t})
		t.moment()
		undo()
	}
}

func pauseAServer(s stage) func() { return s.between("pause", "resume", s.pick(s.named("server"))) }
func killAServer(s stage) func()  { return s.between("kill", "start", s.pick(s.named("server"))) }
func pauseTheLeader(s stage) func() {
	return s.between("pause", "resume", s.leader(), s.pick(s.named("server")))
}

func pauseGateways(s stage) func() {
	return s.between("pause", "resume", s.pick(s.named("gateway")), s.pick(s.named("gateway")))
}

func isolateAServer(s stage) func() {
	s.isolate(s.pick(s.named("server")))
	return s.heal
}

func isolateAGateway(s stage) func() {
	s.isolate(s.pick(s.named("gateway")))
	return s.heal
}

// The second fault comes while the first server is being refilled, or just after.
func killAfterARejoin(s stage) func() {
	resume := pauseAServer(s)
	s.sleep(400 * time.Millisecond)
	resume()
	s.moment()
	return killAServer(s)
}

func flapLinks(s stage) func() {
	kinds := [][]string{nil, {"--one-way"}, {"--min-bytes", "1500"}, {"--reject"}}
	for range 2 {
		cut := []string{"lab", "cut", s.pick(s.named("server")), s.pick([]string{"g1", "g1,g2", "servers"}), "--flap", s.pick([]string{"20ms/20ms", "60ms/30ms", "200ms/1100ms"})}
		s.do(append(cut, kinds[s.random.IntN(len(kinds))]...)...)
	}
	s.sleep(1500 * time.Millisecond)
	return s.heal
}

// A gateway's calls take detours, and the nodes that may carry them stop in turn with frames in their hands.
func loseARelay(s stage) func() {
	s.do("lab", "cut", s.pick(s.named("gateway")), s.pick(s.named("server"))+","+s.pick(s.named("server")))
	s.flicker(time.Second, pauseAServer, pauseGateways)
	return s.heal
}

func hotBlocksUnder(t *trial, errorsAllowed bool, mishaps ...mishap) {
	t.up(4, 3)
	owned, shared, attached := t.create("owned", 2, mib), t.create("shared", 2, mib, "--shared"), t.create("attached", 2, mib)
	writing, reading := habits{writes: true, traffic: hotBlocks}, habits{traffic: hotBlocks}
	loads := []*load{
		owned.plainLoad(alice, writing, "g1"),
		shared.plainLoad(alice, writing, "g1"),
		shared.plainLoad(bob, writing, "g2"),
		shared.workstation("sharer").program().loadWith(writing),
		attached.workstation("editor").program().loadWith(writing),
		attached.plainLoad(auditor, reading, "g3"),
	}
	t.endure(errorsAllowed, mishaps, loads)
}

// endure puts some loads through brief faults, and then reads each copy alone.
func (t *trial) endure(errorsAllowed bool, mishaps []mishap, loads []*load) {
	t.expectService("at the start", loads...)
	t.flicker(30*time.Second, mishaps...)
	t.expectService("after the faults", loads...)
	t.finish(errorsAllowed, loads...)
	t.expectWhole("after the faults")
	auditEachCopy(t)
}

// keepCold drops the servers' data from the page cache again and again. A lab on tmpfs stays warm.
func (t *trial) keepCold() {
	const dontNeed = 4 // POSIX_FADV_DONTNEED
	var over atomic.Bool
	var dropping sync.WaitGroup
	t.atEnd(func() { over.Store(true); dropping.Wait() })
	dropping.Go(func() {
		for ; !over.Load(); time.Sleep(200 * time.Millisecond) {
			names, _ := filepath.Glob(filepath.Join(t.lab.Dir, "nodes", "*", "data-*"))
			for _, name := range names {
				if file, err := os.Open(name); err == nil {
					_, _, _ = syscall.Syscall6(syscall.SYS_FADVISE64, file.Fd(), 0, 0, dontNeed, 0, 0)
					_ = file.Close()
				}
			}
		}
	})
}

// Large reads of cold data race with writes of every size, through gateways and through attach.
func videoUnder(t *trial, errorsAllowed bool, mishaps ...mishap) {
	t.up(4, 3)
	v := t.create("v", 3, 6*mib)
	t.keepCold()
	t.endure(errorsAllowed, mishaps, []*load{
		v.workstation("editor").program().loadWith(habits{writes: true, traffic: frames}),
		v.workstation("viewer").program().loadWith(habits{traffic: frames}),
		v.plainLoad(auditor, habits{traffic: frames}, "g2"),
	})
}

func trimsOnColdDisks(t *trial) {
	t.up(3, 2)
	m := t.mirror("v", 4*stripe)
	m.fill(m.Size)
	t.keepCold()
	stop := m.churn()
	t.flicker(15*time.Second, pauseAServer, killAServer, flapLinks)
	stop()
	auditEachCopy(t, m)
}

// Reads as fast as they come, which on an idle machine takes a second connection, through faults of the first.
func oneHeavyStream(t *trial) {
	const frame = 4 * mib
	t.up(3, 3)
	m := t.mirror("v", 8*frame)
	m.fill(m.Size)
	viewer := &mirror{client: m.v.workstation("viewer").program().connect(), want: m.want}
	for _, reader := range []*mirror{m, viewer} {
		var over atomic.Bool
		var reading sync.WaitGroup
		stop := func() { over.Store(true); reading.Wait() }
		t.atEnd(stop)
		for at := int64(0); at < m.Size; at += frame {
			reading.Go(func() {
				var err error
				for err == nil && !over.Load() {
					err = reader.compare(at, frame)
				}
				t.expect(err == nil, "a read failed for good: %v", err)
			})
		}
		before := t.requests.Load()
		t.sleep(2 * time.Second)
		t.note("%s read %d MiB/s", reader.writer.Name, (t.requests.Load()-before)*frame/mib/2)
		t.flicker(8*time.Second, flapLinks, isolateAGateway, pauseAServer)
		stop()
		t.expect(reader.failures.Load() == 0, "%s saw %d errors", reader.writer.Name, reader.failures.Load())
	}
}

// One server's link crawls. It alone is named, as slow. Clients see no error, and it gets its copies back.
func slowServer(t *trial) {
	t.up(6, 2)
	v := t.create("v", 6, 2*mib)
	loads := []*load{v.plainLoad(alice, habits{writes: true, traffic: frames}, "g1"), v.plainLoad(auditor, habits{}, "g2")}
	t.expectService("at the start", loads...)
	slow, _ := v.copies()
	t.do("lab", "throttle", slow, "1MiB/s")
	var verdicts []lab.Verdict
	narrowed := t.now()
	t.within(recovery, func() bool {
		verdicts = t.status().Verdicts
		return len(verdicts) > 0
	})
	t.note("verdicts: %v", verdicts)
	if t.now()-narrowed < 2*time.Second { // a known issue, of the first moments only
		t.limit = limit{"A server behind a very narrow port is called `down`", []string{"the verdicts are [{down [" + slow + "]}]"}}
	}
	t.expect(len(verdicts) == 1 && verdicts[0].Kind == "slow" && slices.Equal(verdicts[0].Servers, []string{slow}), "%s is slow, and the verdicts are %v", slow, verdicts)
	t.expectService("beside a slow server", loads...)
	t.do("lab", "throttle", slow, "off")
	t.expectWhole("after the link recovered")
	t.finish(false, loads...)
	auditEachCopy(t)
}
