package main

import (
	"math/rand/v2"
	"sync"
	"syscall"
	"time"
)

// Guesses that are made within a frame or two, and so are often wrong. They may cost time, and nothing else.
var hastyScenarios = []scenario{
	{"hot-blocks-late-gateways", func(t *trial) { hotBlocksUnder(t, false, blinks("gateway")) }},
	{"hot-blocks-late-servers", func(t *trial) { hotBlocksUnder(t, false, blinks("server"), blinks("manager")) }},
	{"hot-blocks-resets", func(t *trial) { hotBlocksUnder(t, false, resetAServer, leaveAServerOneLink) }},
	{"hot-blocks-stopped-servers", func(t *trial) { hotBlocksUnder(t, true, stopAServer, killAServer, resetAServer) }},
	{"hot-blocks-owner-hops", ownerHops},
	{"hot-blocks-owner-is-fenced", ownerIsFenced},
	{"owner-repeats-no-write-that-landed", ownerRepeatsNoWriteThatLanded},
	{"owner-leaves-a-paused-gateway", ownerLeavesAPausedGateway},
}

// blinks pauses nodes for up to 40 ms, which is less than a command takes.
func blinks(role string) mishap {
	return func(s stage) func() {
		pid := s.pid(s.pick(s.named(role)))
		for i := 0; i < 8 && pid != 0; i++ {
			s.must(syscall.Kill(pid, syscall.SIGSTOP))
			time.Sleep(time.Duration(s.random.Int64N(int64(40 * time.Millisecond))))
			s.must(syscall.Kill(pid, syscall.SIGCONT))
			s.sleep(time.Duration(s.random.Int64N(int64(40 * time.Millisecond))))
		}
		return func() {}
	}
}

func stopAServer(s stage) func() { return s.between("stop", "start", s.pick(s.named("server"))) }

// A firewall refuses every connection, as the machine of a killed server would.
func resetAServer(s stage) func() {
	server := s.pick(s.named("server"))
	s.do("lab", "cut", server, s.others(server), "--reject")
	return s.heal
}

// Only one node can say that the server lives, and the leader may not ask it.
func leaveAServerOneLink(s stage) func() {
	server := s.pick(s.named("server"))
	cut := []string{"lab", "cut", server, s.others(server, s.pick(s.named("")))}
	s.do(append(cut, [][]string{nil, {"--reject"}}[s.random.IntN(2)]...)...)
	return s.heal
}

// The first gateway's writes land, and their answers are lost.
func loseAnswers(s stage) func() {
	s.do("lab", "cut", s.others("g1"), "g1", "--one-way")
	return s.heal
}

// The owner gives a connection up after 80 ms, and writes the same blocks through any gateway.
func ownerHops(t *trial) {
	t.up(4, 3)
	v := t.create("v", 2, mib)
	t.endure(true, []mishap{pauseGateways, isolateAGateway, loseAnswers, pauseAServer}, []*load{
		v.plainLoad(alice, habits{writes: true, traffic: hotBlocks, patience: 80 * time.Millisecond}, t.named("gateway")...),
		v.plainLoad(auditor, habits{traffic: hotBlocks}, "g3"),
	})
}

// Clients of the owner's identity only look, but they have it fenced whenever its gateway is silent. It then repeats its writes.
func ownerIsFenced(t *trial) {
	t.up(4, 3)
	v := t.create("v", 2, mib)
	pauseTheOwner := func(s stage) func() { return s.between("pause", "resume", "g1") }
	t.endure(true, []mishap{pauseTheOwner, loseAnswers, flapLinks, killAServer}, []*load{
		v.plainLoad(alice, habits{writes: true, traffic: hotBlocks}, "g1"),
		v.plainLoad(alice, habits{traffic: hotBlocks, stay: 60 * time.Millisecond}, "g2"),
		v.plainLoad(auditor, habits{traffic: hotBlocks}, "g3"),
	})
}

// Writes to one block land, and their answers die with the primary. Sent again, they meet a fence, and must not land twice.
func ownerRepeatsNoWriteThatLanded(t *trial) {
	t.up(3, 2)
	t.do("lab", "throttle", "g1", "4MiB/s") // or all would land again between two reads
	for _, v := range []*volume{t.create("a", 1, mib), t.create("b", 1, mib), t.create("c", 1, mib)} {
		owner := v.own(alice, "g1")
		owner.fill()
		reader := v.plainLoad(auditor, habits{traffic: &traffic{4, 0, func(*volume, *rand.Rand) (_, _ int64) { return 0, 1 }}}, "g2")
		heal := loseAnswers(stage{trial: t})
		var writing sync.WaitGroup
		for range 20 {
			writing.Go(func() { _ = owner.write(0, 8) }) // EIO is a right answer
		}
		t.sleep(300 * time.Millisecond)
		looker := v.connect(alice, "g2")
		looker.look()
		looker.goodbye()
		primary, _ := v.copies()
		start := t.between("kill", "start", primary)
		heal()
		writing.Wait()
		owner.works("after one that only looked had had it fenced")
		t.finish(false, reader)
		start()
		t.awaitWhole()
	}
}

func ownerLeavesAPausedGateway(t *trial) {
	t.up(3, 2)
	quickest := recovery
	for _, name := range []string{"a", "b", "c"} {
		v := t.create(name, 1, mib)
		old := v.own(alice, "g1")
		t.inflict("pause", "g1")
		held := old.post(0, 1)
		held.send() // and the connection stays open
		held.end(false)
		began := t.now()
		v.connect(alice, "g2").works("after its gateway was paused")
		quickest = min(quickest, t.now()-began)
		held.send = func() { t.inflict("resume", "g1") }
		held.arrive()
		old.shutOut("on the connection that it had left")
	}
	t.note("the quickest return took %v", quickest)
	t.expect(quickest < time.Second, "the owner waited %v for a paused gateway at best", quickest)
}
