package consensus

import (
	"context"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"causeway/internal/base/disk"
)

// forgetful lists the ways in which a disk can lose what it held. Each takes
// the disk as it is and as it once was.
var forgetful = map[string]func(now, old *disk.Mem) *disk.Mem{
	"empty": func(_, _ *disk.Mem) *disk.Mem { return disk.NewMem(1) },
	"old":   func(_, old *disk.Mem) *disk.Mem { return old },
	"rotten": func(now, _ *disk.Mem) *disk.Mem {
		now.FlipBit(logFile, 40)
		return now
	},
}

func eachLoss(t *testing.T, size int, f func(g *group, lose func(name string))) {
	for name, loss := range forgetful {
		t.Run(name, func(t *testing.T) {
			simulate(t, size, 1, func(g *group) {
				g.converge()
				old := map[string]*disk.Mem{}
				for name, d := range g.disks {
					old[name] = d.Clone()
				}
				f(g, func(name string) {
					g.kill(name)
					g.disks[name] = loss(g.disks[name], old[name])
					g.start(name)
				})
			})
		})
	}
}

// The leader remembers what the follower acknowledged, and would name a commit index beyond its log.
func TestForgetfulFollowerCatchesUp(t *testing.T) {
	eachLoss(t, 3, func(g *group, lose func(string)) {
		g.commit(200)
		lose(g.others(g.converge().name)[0])
		g.converge()
	})
}

// Plain Raft loses entries here: the two that lack them elect each other.
func TestForgetfulManagerWaitsForTheOnlyOtherCopy(t *testing.T) {
	eachLoss(t, 3, func(g *group, lose func(string)) {
		leader := g.converge().name
		behind, forgets := g.others(leader)[0], g.others(leader)[1]
		g.isolate(behind, leader, forgets)
		g.commit(20)
		g.kill(leader, forgets, behind)
		g.net.HealAll()
		g.start(behind)
		lose(forgets)
		g.staysLeaderless(forgets, leader)
		g.start(leader)
		g.converge()
	})
}

func TestOneGoodDiskIsEnough(t *testing.T) {
	simulate(t, 3, 1, func(g *group) {
		g.commit(200)
		g.converge()
		g.kill(g.names...)
		g.disks["m1"], g.disks["m2"] = disk.NewMem(1), disk.NewMem(2)
		g.start("m1", "m2")
		g.staysLeaderless("m1", "m3") // and founds no second cluster
		g.start("m3")
		g.converge()
	})
}

func TestLiveLeaderAdmitsWithoutACensus(t *testing.T) {
	eachLoss(t, 5, func(g *group, lose func(string)) {
		followers := g.others(g.commit(20).name)
		g.kill(followers[0])
		lose(followers[1])
		g.kill(g.converge().name)
		g.converge() // needs the vote of the one that forgot
	})
}

func TestReleaseEndsTheWait(t *testing.T) {
	simulate(t, 3, 1, func(g *group) {
		g.converge()
		g.kill(g.names...)
		g.start("m1", "m2")
		g.staysLeaderless("m2", "release")
		for _, name := range []string{"m1", "m2"} {
			if err := g.process(name).Release(context.Background()); err != nil {
				t.Fatal(err)
			}
		}
		g.converge()
	})
}

func TestLoneManagerRefusesADamagedLog(t *testing.T) {
	simulate(t, 1, 1, func(g *group) {
		g.commit(5)
		g.kill("m1")
		data, _ := disk.ReadFile(g.disks["m1"], logFile)
		g.disks["m1"].FlipBit(logFile, int64(len(data)-recordPrefix-1))
		for range 2 { // a restart does not clear it
			g.start("m1")
			g.staysLeaderless("m1", "damaged")
			g.kill("m1")
		}
	})
}

func TestDiskOfAnotherClusterIsNamed(t *testing.T) {
	simulate(t, 3, 1, func(g *group) {
		g.converge()
		g.kill("m1")
		g.disks["m1"] = disk.NewMem(1)
		if err := Seed(g.disks["m1"], g.founders, nil); err != nil {
			t.Fatal(err)
		}
		g.start("m1")
		time.Sleep(5 * time.Second)
		g.kill(g.commit(1).name)
		g.staysLeaderless("m1", "another cluster")
	})
}

// inject hands p a message from another manager, in an envelope that edit may
// change, and returns whom p has then voted for.
func inject(g *group, p *process, from string, m *pb.Message, edit func(*envelope)) (vote string) {
	m.From = new(idOf(from))
	vote, err := inLoop(context.Background(), p.Node, func() string {
		e := envelope{Log: p.logID, From: p.peer(from).boot, To: p.boot}
		if edit != nil {
			edit(&e)
		}
		p.step(p.peer(from), e, m)
		return p.nameOf(p.raft.BasicStatus().GetVote())
	})
	if err != nil {
		g.t.Fatal(err)
	}
	return vote
}

// These interleavings are too narrow for random faults to find.
func TestWipedManagerKeepsForgottenPromises(t *testing.T) {
	simulate(t, 3, 1, func(g *group) {
		before := g.converge().Status()
		g.kill(g.names...)
		g.disks["m1"] = disk.NewMem(1)
		g.start(g.names...)
		p := g.process("m1")
		g.eventually(500*time.Millisecond, "m1 has a recovery point", func() bool { return strings.Contains(p.Status().Waiting, "entries of the log") })
		g.isolate("m1", "m2", "m3")

		term := uint64(before.Term)
		ask := func(in, lastIndex uint64) *pb.Message {
			return &pb.Message{Type: pb.MsgVote.Enum(), Term: &in, LogTerm: &term, Index: &lastIndex}
		}
		const long = 1000
		for what, vote := range map[string]string{
			"a second time in a term":            inject(g, p, "m2", ask(term, long), nil),
			"for a log below its recovery point": inject(g, p, "m2", ask(term+1, before.Applied-1), nil),
			"when its old self was asked":        inject(g, p, "m2", ask(term+1, long), func(e *envelope) { e.To++ }),
			"for a process that has ended":       inject(g, p, "m2", ask(term+1, long), func(e *envelope) { e.From++ }),
			"in another cluster":                 inject(g, p, "m2", ask(term+1, long), func(e *envelope) { e.Log++ }),
		} {
			if vote != "" {
				t.Errorf("m1 voted %s", what)
			}
		}
		if vote := inject(g, p, "m2", ask(term+1, long), nil); vote != "m2" {
			t.Errorf("m1 voted for %q, not for a good candidate", vote)
		}
	})
}

// The two that restart wait for the old leader's last entry, and abstain in a term that it has never heard of.
func TestTheBestLogLearnsOfATermInWhichTheOthersAbstain(t *testing.T) {
	for _, missedTerms := range []Term{1, 3} {
		simulate(t, 3, 1, func(g *group) {
			best := g.converge()
			others := g.others(best.name)
			time.Sleep(time.Second) // so that all have the same log
			g.isolate(best.name, others...)
			g.isolate(others[0], others[1])
			if g.try(best, 100*time.Millisecond) {
				t.Fatal("a leader that was cut off committed an entry")
			}
			candidate := g.process(others[0])
			if _, err := inLoop(context.Background(), candidate.Node, func() bool {
				candidate.raiseTerm(candidate.term() + missedTerms) // as by elections that nobody won
				return true
			}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(3 * time.Second)
			g.kill(others...)
			g.net.HealAll()
			g.start(others...)
			g.converge()
		})
	}
}
