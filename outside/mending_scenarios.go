package main

import (
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"causeway/outside/lab"
)

var mendingScenarios = []scenario{
	{"mend-interrupted-resyncs", interruptedResyncs},
	{"mend-flapping-copies-obey-p5", flappingCopiesObeyP5},
	{"mend-moves-under-trims", movesUnderTrims},
	{"mend-writers-outrun-the-link", writersOutrunTheLink},
	{"mend-over-a-crawling-link", overACrawlingLink},
	{"mend-copy-that-does-not-fit", copyThatDoesNotFit},
	{"mend-trim-before-a-resync", trimBeforeAResync},
	{"full-primary", func(t *trial) { fullServer(t, 0) }},
	{"full-secondary", func(t *trial) { fullServer(t, 1) }},
}

// leastCapacity is the least that a server's settings allow.
const leastCapacity = 512 * mib

// shrink gives a stopped server the least capacity.
func (t *trial) shrink(server string) {
	file := t.node(server).Settings
	text, err := os.ReadFile(file)
	t.must(errors.Join(err, os.WriteFile(file, append([]byte("capacity = '512MiB'\n"), text...), 0o600)))
}

// awaitNoGrowth returns once a server has stored nothing more for so long. How soon its disk fills is up to the machine.
func (t *trial) awaitNoGrowth(server string, still time.Duration) {
	for last, began := int64(-1), t.now(); t.now()-began < 2*recovery; {
		grown := func() bool {
			var uses []lab.Use
			t.must(t.lab.Ask(&uses, "node", "list"))
			was := last
			last = uses[slices.IndexFunc(uses, func(u lab.Use) bool { return u.Name == server })].Used
			return last > was
		}
		if !t.within(still, grown) {
			t.note("%s has stayed at %d MiB for %v", server, last/mib, still)
			return
		}
	}
	t.fault("%s is still being filled after %v", server, 2*recovery)
}

func (t *trial) expectWhole(when string) {
	t.expect(t.within(2*recovery, t.whole), "some unit lacks two copies %v %s: %+v", 2*recovery, when, t.status())
}

// Each resync is cut short, so that the next begins from a mixture of old chunks, new ones and patched ones.
func interruptedResyncs(t *trial) {
	t.up(2, 1)
	m := t.mirror("v", 64*mib)
	m.fill(m.Size)
	t.do("lab", "throttle", "s2", "40MiB/s")
	for range 3 {
		stop := m.churn()
		_, secondary := m.v.copies()
		for range 4 {
			if t.random.IntN(2) == 0 {
				t.inflict("kill", secondary)
			} else {
				t.inflict("stop", secondary)
			}
			t.await("one copy", func() bool { return m.v.units()[0].Degraded })
			t.inflict("start", secondary)
			t.sleep(time.Duration(t.random.Int64N(int64(2 * time.Second))))
			_, secondary = m.v.copies()
		}
		t.expectWhole("after the last restart")
		stop()
		auditEachCopy(t, m)
		t.awaitWhole()
	}
}

func movesUnderTrims(t *trial) {
	t.up(4, 1)
	m := t.mirror("v", 32*mib)
	for round := range 6 {
		stop := m.churn()
		leaving := m.v.units()[0].Copies[round%2]
		t.do("node", "drain", leaving, "--no-wait")
		if t.sleep(time.Second); round%3 == 2 {
			t.restart(t.spare(m.v.units()[0].Copies...))
		}
		stop() // writers may outrun the move of a unit that has two copies
		t.await("the move", func() bool { return !slices.Contains(m.v.units()[0].Copies, leaving) })
		t.do("node", "undrain", leaving)
		m.audit()
	}
	t.expect(m.failures.Load() == 0, "%d requests failed during moves", m.failures.Load())
	auditEachCopy(t, m)
}

// One volume's writers could fill the link many times over, and another volume's rebuild shares it.
func writersOutrunTheLink(t *trial) {
	t.up(2, 1)
	busy, quiet := t.mirror("busy", 64*mib), t.mirror("quiet", 32*mib)
	busy.fill(busy.Size)
	quiet.fill(quiet.Size)
	t.do("lab", "throttle", "s2", "20MiB/s")
	stop := busy.churn()
	t.inflict("wipe", "s2")
	t.sleep(time.Second)
	t.inflict("start", "s2")
	t.await("one copy", func() bool { return !t.whole() })
	began := t.now()
	t.expectWhole("into a rebuild that takes 20 s at a quarter of the link")
	t.note("rebuilt in %v; %d MiB written", t.now()-began, busy.written.Load()/mib)
	stop()
	t.expect(busy.failures.Load() == 0, "%d requests failed, where they should have waited", busy.failures.Load())
	t.do("lab", "throttle", "s2", "off")
	auditEachCopy(t, busy, quiet)
}

// Writers that wait for a second copy are slowed, but get no error.
func overACrawlingLink(t *trial) {
	t.up(2, 1)
	m := t.mirror("v", 2*stripe)
	m.fill(m.Size)
	_, secondary := m.v.copies()
	t.inflict("wipe", secondary)
	t.do("lab", "throttle", secondary, "1MiB/s")
	stop := m.churn()
	t.inflict("start", secondary)
	t.await("one copy", func() bool { return !t.whole() })
	t.expect(t.within(3*recovery, t.whole), "16 MiB were not rebuilt in %v, with 1 MiB/s", 3*recovery)
	stop()
	t.expect(m.failures.Load() == 0, "%d requests failed, where they should have waited", m.failures.Load())
	t.do("lab", "throttle", secondary, "off")
	auditEachCopy(t, m)
}

func trimBeforeAResync(t *trial) {
	t.up(2, 1)
	m := t.mirror("v", 64*mib)
	m.fill(m.Size)
	_, secondary := m.v.copies()
	t.inflict("kill", secondary)
	for at := int64(0); at < 60*mib; at += mib {
		t.must(m.scribble(t.random, at+blockSize, blockSize))
	}
	t.must(errors.Join(m.trim(59*mib, 3*mib), m.scribble(t.random, 60*mib, blockSize), m.trim(mib, mib), m.trim(2*mib+512, mib)))
	t.inflict("start", secondary)
	t.awaitWhole()
	sent := t.status().Resynced
	t.expect(sent < 4*mib, "%d bytes were sent for 61 blocks and three trims", sent)
	auditEachCopy(t, m)
}

// Each secondary in turn gets links that pass large packets only for moments.
func flappingCopiesObeyP5(t *trial) {
	t.up(5, 1)
	t.do("settings", "set", "rebuild-after=10s")
	v := t.create("v", 1, 8*mib)
	v.own(alice, "g1").Drop()
	l := v.plainLoad(alice, habits{writes: true}, "g1")
	moves := 0
	for round := range 2 {
		before := v.units()[0].Copies
		stalled := before[1]
		t.do("lab", "cut", stalled, strings.Join(slices.DeleteFunc(t.named(""), func(n string) bool { return n == stalled }), ","), "--min-bytes", "1400", "--flap", "8s/10ms")
		if t.within(recovery, func() bool { return !slices.Contains(v.units()[0].Copies, stalled) }) {
			moves++
		} else if s := t.status(); s.Units.Degraded > 0 {
			t.expect(len(s.Notes) > 0, "the unit stays on one copy, and status has no note: %+v", s)
		}
		t.expect(moves == 1, "the unit has moved %d times in %d rounds, not once", moves, round+1)
		_, _ = t.try("status")
		t.expectService("with a stalled copy", l)
		t.do("lab", "heal")
		t.restart(t.leader())
		t.expectWhole("after the link healed")
	}
	v.audit("g1")
}

// The secondary returns empty and too small, twice. The second rebuild must wait for the cooldown, and say so.
func copyThatDoesNotFit(t *trial) {
	t.up(4, 1)
	t.do("settings", "set", "rebuild-after=10s")
	m := t.mirror("v", leastCapacity+64*mib)
	m.fill(m.Size)
	stall := func() (secondary string) {
		_, secondary = m.v.copies()
		t.inflict("wipe", secondary)
		t.shrink(secondary)
		t.inflict("start", secondary)
		t.await("one copy", func() bool { return !t.whole() })
		return secondary
	}
	stall()
	t.expectWhole("after a copy stalled")
	small := stall()
	t.awaitNoGrowth(small, 15*time.Second)
	s := t.status()
	t.expect(s.Units.Degraded == 1 && s.Units.Moving == 0, "the unit moved twice within the cooldown: %+v", s)
	t.expect(strings.Contains(strings.Join(s.Notes, " "), small), "status does not name %s as the obstacle: %+v", small, s)
	t.note("notes: %q", s.Notes)
	t.must(m.trim(0, 400*mib))
	t.expectWhole("after a trim made room")
	auditEachCopy(t, m)
}

// A full server refuses only writes to holes, and keeps its copy.
func fullServer(t *trial, which int) {
	t.up(2, 1)
	m := t.mirror("v", 2*leastCapacity)
	small := m.v.units()[0].Copies[which]
	t.inflict("stop", small)
	t.shrink(small)
	t.inflict("start", small)
	t.awaitWhole()
	if which == 0 { // the restart made it the secondary
		t.restart(t.spare(small))
		t.must(m.scribble(t.random, 0, blockSize))
		t.awaitWhole()
	}
	before := t.status().Resynced
	var err error
	end := int64(0)
	for ; err == nil && end < m.Size; end += mib {
		err = m.scribble(t.random, end, mib)
	}
	if m.v.units()[0].Copies[which] != small {
		t.must(errors.New("the small server has the other role"))
	}
	t.expect(errors.Is(err, syscall.ENOSPC), "filling %s ended with %v, not ENOSPC", small, err)
	for at := int64(0); at < 100*mib; at += mib {
		err = errors.Join(m.scribble(t.random, at, mib), m.scribble(t.random, at+512, 512), m.trim(end+at+512, blockSize), m.compare(at, mib))
		t.expect(err == nil, "with %s full, an overwrite, a trim or a read gave %v", small, err)
	}
	s := t.status()
	t.expect(s.Units.Degraded == 0 && s.Resynced == before, "a full server gave up its copy: %+v", s)
	t.must(m.trim(512, 200*mib))
	t.expect(t.within(recovery, func() bool { return m.scribble(t.random, end-mib, mib) == nil }), "a trim made no room")
	auditEachCopy(t, m)
}
