package manager

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

func TestRestoreFollowsTheDisks(t *testing.T) {
	t.Run("with catalogs", func(t *testing.T) { restoreFollowsTheDisks(t, true) })
	// Nothing then shows that a unit has not moved on to the server that is gone.
	t.Run("with none, its units wait", func(t *testing.T) { restoreFollowsTheDisks(t, false) })
}

func restoreFollowsTheDisks(t *testing.T, catalogs bool) {
	simulate(t, func(f *fleet) {
		ctx := context.Background()
		a, id := f.create("a", 3).Volume.ID, f.nodes["s1"].Joined().Cluster
		starts := f.starts()
		f.restoreBackup()

		// Since the backup: s7 was added, units moved, a grew, and a volume was created. s6 is gone.
		moved, partial, grown, created := cluster.UnitOf(a, 0), cluster.UnitOf(a, 1), cluster.UnitOf(a, 5), cluster.UnitOf(a+1, 2)
		alone := cluster.UnitOf(a, 2)
		stale, newest := cluster.Head{Epoch: 400, Seq: 9}, cluster.Head{Epoch: 500, Seq: 1}
		holdings := map[int][]wire.Holding{
			1: {{Unit: moved, Head: stale}, {Unit: created, Head: stale}},
			2: {{Unit: moved, Head: stale}, {Unit: partial}},
			3: {{Unit: grown, Head: stale}},
			4: {{Unit: grown, Head: stale}, {Unit: created, Head: stale}},
			5: {{Unit: alone, Head: stale}},
			7: {{Unit: moved, Head: newest, Generation: 7000}},
		}
		var joining sync.WaitGroup
		for i, held := range holdings {
			for k, h := range held {
				if catalogs && h.Unit != partial {
					held[k].Standing = &wire.Standing{Epoch: h.Head.Epoch, Current: true}
				}
			}
			joining.Go(func() {
				if err := f.join(serverAddress(i), wire.Join{Cluster: id, Seen: 500, Earlier: starts}, held); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(10 * time.Second)
		m := f.leader()
		if _, err := m.FinishRestore(ctx, 0, 0, "ops", nil); err == nil || !strings.Contains(m.Restoring(), "Restart s6.") {
			t.Fatalf("finishing without s6: %v; %s", err, m.Restoring())
		}
		if _, err := m.FinishRestore(ctx, 0, 0, "ops", []string{"s6"}); err != nil {
			t.Fatal(err)
		}
		joining.Wait()

		m.View(func(s *placement.State) {
			if err := s.Check(); err != nil {
				t.Error(err)
			}
			for unit, server := range map[cluster.UnitID]string{moved: "s7", grown: "s3", created: "s1"} {
				u := s.Unit(unit)
				if u == nil || !u.Degraded || u.Epoch <= newest.Epoch {
					t.Errorf("unit %s belongs on one copy in a new epoch, and is %+v", unit, u)
				} else if catalogs && (u.Lost || s.Name(u.Primary) != server) {
					t.Errorf("unit %s belongs on %s alone, and is %+v", unit, server, u)
				} else if !catalogs && (!u.Lost || s.Name(u.Secondary) != server) {
					t.Errorf("unit %s must wait, with the copy on %s offered, and is %+v", unit, server, u)
				}
			}
			if !s.Unit(alone).Lost {
				t.Error("a copy would be served that s6 may have left behind")
			}
			if !s.Unit(partial).Lost {
				t.Error("a half-filled copy would be served")
			}
		})
		if result, err := m.Propose(ctx, &placement.Command{Generation: a}); err != nil || result.Generation <= 7000 {
			t.Errorf("generation %d: %v", result.Generation, err)
		}
		if err := f.join(serverAddress(6), wire.Join{Cluster: id}, nil); err == nil || !strings.Contains(err.Error(), "newer data") {
			t.Errorf("a disk that the restore did not see: %v", err)
		}
	})
}

// Its inventory is larger than a call may be, even when deflated.
func TestRestoreTakesAServerWithManyUnits(t *testing.T) {
	simulate(t, func(f *fleet) {
		const units = 80_000
		id, starts := f.nodes["s1"].Joined().Cluster, f.starts()
		f.restoreBackup()
		var joining sync.WaitGroup
		for i := 1; i <= 6; i++ {
			var held []wire.Holding
			for k := 0; i == 1 && k < units; k++ {
				head := cluster.Head{Epoch: 400, Seq: uint64(k+1) * 0x9e3779b97f4a7c15 >> 1}
				held = append(held, wire.Holding{Unit: cluster.UnitOf(1, k), Head: head, Chunks: 1, End: 4096, Standing: &wire.Standing{Epoch: 400, Current: true}})
			}
			joining.Go(func() {
				if err := f.join(serverAddress(i), wire.Join{Cluster: id, Seen: 400, Earlier: starts}, held); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(10 * time.Second)
		if _, err := f.leader().FinishRestore(context.Background(), 0, 0, "ops", nil); err != nil {
			t.Fatal(err)
		}
		joining.Wait()
		f.leader().View(func(s *placement.State) {
			if got := len(s.UnitsOf(1)); got != units {
				t.Errorf("%d units are back, of %d", got, units)
			}
		})
	})
}

// starts lists every node's running process. A disk that remembers them is not old.
func (f *fleet) starts() (starts []cluster.Nonce) {
	f.leader().View(func(s *placement.State) {
		for _, n := range s.Nodes() {
			starts = append(starts, n.Boot)
		}
	})
	return starts
}

// restoreBackup stops every node, and starts the managers on a backup.
func (f *fleet) restoreBackup() {
	backup, _ := f.leader().Backup()
	f.crashAll()
	for name := range f.disks {
		f.disks[name] = disk.NewMem(1)
	}
	if err := Restore(f.disks["m2"], f.addresses, backup); err != nil {
		f.t.Fatal(err)
	}
	for _, address := range f.addresses {
		f.startManager(address)
	}
}

func TestRestoreRefusesBadInput(t *testing.T) {
	simulate(t, func(f *fleet) {
		backup, _ := f.leader().Backup()
		for want, err := range map[string]error{
			"not a backup": Restore(disk.NewMem(1), f.addresses, []byte("hello")),
			"cut short":    Restore(disk.NewMem(1), f.addresses, backup[:len(backup)-1]),
			"in use":       Restore(f.disks["m1"], f.addresses, backup),
			"not empty":    Restore(f.disks["m1"].Clone(), f.addresses, backup),
		} {
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("want %q, got %v", want, err)
			}
		}
	})
}

func TestRewoundLogDecidesNothing(t *testing.T) {
	for name, c := range map[string]struct{ serversRestart, noCatalogs bool }{
		"servers run on": {}, "servers restart": {serversRestart: true}, "servers restart with no catalogs": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(f *fleet) {
				old := map[string]*disk.Mem{}
				for name, d := range f.disks {
					old[name] = d.Clone()
				}
				epoch, id := f.create("a", 12).Epoch, f.nodes["s1"].Joined().Cluster
				time.Sleep(time.Second)
				reached := f.nodes["s1"].View().Reached // a server's catalog has this
				if f.crash("m1", "m2", "m3"); c.serversRestart {
					f.crashAll()
				}
				f.disks = old
				for _, address := range f.addresses {
					f.startManager(address)
				}
				server := serverAddress(1)
				if c.noCatalogs { // the first is only kept out, and the second is believed
					if err := f.join(server, wire.Join{Cluster: id, Seen: epoch}, nil); err == nil || !strings.Contains(err.Error(), "never issued") {
						t.Errorf("the first server's join ends with %v", err)
					}
					f.leader().View(func(s *placement.State) {
						if !s.Named(server.Name).Unheard {
							t.Error("its partners may go on without it")
						}
					})
					server, reached = serverAddress(2), wire.Reached{}
				}
				if c.serversRestart {
					go func() {
						if f.join(server, wire.Join{Cluster: id, Seen: epoch, Reached: reached}, nil) == nil {
							t.Error("a server joined, and would have deleted its units")
						}
					}()
				}
				time.Sleep(2 * time.Second)
				_, err := f.leader().Propose(context.Background(), &placement.Command{CreateVolume: &placement.CreateVolume{Name: "b", Size: 1 << 20}})
				if !errors.Is(err, placement.ErrRestoring) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}
