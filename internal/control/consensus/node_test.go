package consensus

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/disk"
)

func TestRestartKeepsEverything(t *testing.T) {
	for _, size := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simulate(t, size, 1, func(g *group) {
				g.commit(300)
				for _, name := range g.names {
					g.cutPower(name)
				}
				g.start(g.names...)
				g.converge()
			})
		})
	}
}

func TestDeadLeaderIsReplaced(t *testing.T) {
	simulate(t, 3, 1, func(g *group) {
		const trials = 20
		var total time.Duration
		for range trials {
			leader := g.converge()
			g.cutPower(leader.name)
			began := time.Now()
			g.commit(1)
			total += time.Since(began)
			g.start(leader.name)
		}
		t.Logf("mean failover %v", total/trials)
		if total/trials > 350*time.Millisecond {
			t.Errorf("a failover takes %v of virtual time on average", total/trials)
		}
	})
}

// The early tries must not keep interrupting an election whose votes take longer than they do.
func TestSlowDisksStillElect(t *testing.T) {
	for _, size := range []int{3, 5} {
		simulate(t, size, 1, func(g *group) {
			leader := g.converge()
			for _, d := range g.disks {
				d.SetLatency(400 * time.Millisecond)
			}
			g.cutPower(leader.name)
			g.eventually(5*time.Second, "a new leader", func() bool { return g.leader() != nil })
		})
	}
}

func TestLeaderIsUndisturbed(t *testing.T) {
	faults := map[string]func(g *group, leader, follower string){
		"cut from one follower": func(g *group, leader, follower string) { g.isolate(leader, follower) },
		"follower isolated and back": func(g *group, _, follower string) {
			g.isolate(follower, g.others(follower)...)
			time.Sleep(time.Minute)
			g.net.HealAll()
		},
		"follower restarted": func(g *group, _, follower string) {
			g.cutPower(follower)
			g.commit(300)
			g.start(follower)
			g.converge()
		},
		"every disk slow": func(g *group, _, _ string) {
			for _, d := range g.disks {
				d.HangSyncs(true)
			}
			g.try(g.leader(), 10*time.Second)
			for _, d := range g.disks {
				d.HangSyncs(false)
			}
		},
		"a burst of proposals": func(g *group, leader, _ string) {
			var burst sync.WaitGroup
			for range 9000 {
				burst.Go(func() {
					if !g.try(g.process(leader), time.Second) {
						g.t.Error("a proposal failed")
					}
				})
			}
			burst.Wait()
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 1, func(g *group) {
				leader := g.converge()
				term := leader.Status().Term
				fault(g, leader.name, g.others(leader.name)[0])
				time.Sleep(10 * time.Second)
				if now := g.commit(1); now != leader || now.Status().Term != term {
					t.Errorf("%s led in term %d, and now %s leads in term %d", leader.name, term, now.name, now.Status().Term)
				}
			})
		})
	}
}

func TestLeaderWithBadDiskYields(t *testing.T) {
	broken := errors.New("broken disk")
	for name, fault := range map[string]func(*disk.Mem){
		"stalled": func(d *disk.Mem) { d.HangSyncs(true) },
		"failed":  func(d *disk.Mem) { d.FailSyncs(broken) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 1, func(g *group) {
				old := g.converge()
				fault(g.disks[old.name])
				g.eventually(3*time.Second, "another manager commits", func() bool { return g.try(g.leader(), 100*time.Millisecond) })
				if name == "failed" && !errors.Is(old.Err(), broken) {
					t.Errorf("the old leader's error is %v", old.Err())
				}
			})
		})
	}
}

func TestProposalOfAnOldTermIsRefused(t *testing.T) {
	simulate(t, 1, 1, func(g *group) {
		old := g.commit(1).Status().Term
		g.kill("m1")
		g.start("m1")
		if _, err := g.commit(1).Propose(context.Background(), old, []byte("late")); !errors.Is(err, ErrNotLeader) {
			t.Errorf("got %v", err)
		}
	})
}

func TestDeposedLeaderCannotConfirm(t *testing.T) {
	simulate(t, 3, 1, func(g *group) {
		old := g.converge()
		before := old.Status()
		if err := old.Confirm(context.Background(), before.Term); err != nil || old.Status().Applied > before.Applied+1 {
			t.Fatalf("got %v, and the log went from %d to %d", err, before.Applied, old.Status().Applied)
		}
		g.isolate(old.name, g.others(old.name)...)
		if err := old.Confirm(context.Background(), before.Term); !errors.Is(err, ErrNotLeader) {
			t.Errorf("got %v", err)
		}
	})
}

func TestMessagesDoNotPileUp(t *testing.T) {
	simulate(t, 3, 1, func(g *group) {
		leader := g.converge()
		silent := g.others(leader.name)[0]
		g.cutPower(silent)
		time.Sleep(time.Minute)
		g.commit(500)
		waiting, err := inLoop(context.Background(), leader.Node, func() int32 { return leader.peer(silent).unanswered.Load() })
		if err != nil || waiting > 20 {
			t.Errorf("%d messages wait for a dead manager (%v)", waiting, err)
		}
	})
}

func TestMembershipChanges(t *testing.T) {
	simulate(t, 3, 1, func(g *group) {
		leader := g.commit(200)
		term := leader.Status().Term
		soon, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		if err := leader.Add(soon, term, address("m4")); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("adding a manager that does not run: %v", err)
		}
		dead := g.others(leader.name)[0]
		g.kill(dead)
		g.commit(1) // m4 has no vote, so two of three are still a quorum
		ctx := context.Background()
		if err := leader.Remove(ctx, term, g.others(leader.name)[1]); err == nil || !strings.Contains(err.Error(), "no quorum") {
			t.Fatalf("removing the only live follower: %v", err)
		}
		g.disks["m4"] = disk.NewMem(4)
		g.start("m4")
		for _, err := range []error{leader.Add(ctx, term, address("m4")), leader.Remove(ctx, term, dead), leader.Remove(ctx, term, leader.name)} {
			if err != nil {
				t.Fatal(err)
			}
		}
		g.commit(1)
		g.kill(leader.name)
		g.converge()
		left := g.process("m4").Status().Members
		if len(left) != 2 {
			t.Fatalf("the members are %v", left)
		}
		// The settings still list the founders; the log knows better.
		g.kill(left[0].Name, left[1].Name)
		g.start(left[0].Name, left[1].Name)
		g.converge()
	})
}
