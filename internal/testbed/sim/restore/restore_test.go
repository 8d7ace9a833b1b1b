package restore

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

func TestARestoreBringsVolumesBackExactly(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 4 * sim.MiB, UnitSize: 3 * sim.MiB}, func(s *sim.Story) {
		api, ctx := s.Admin(), s.Context()
		for _, name := range []string{"destroyed", "trashed"} {
			s.Create(admin.NewVolume{Name: name, Size: sim.MiB})
			s.WriteTo(name, map[int64]byte{0: 'o'})
		}
		restore := s.BackUp()

		blocks := map[int64]byte{0: 'a', 3 * sim.MiB: 'b', 7 * sim.MiB: 'c'}
		s.Create(admin.NewVolume{Name: "new", Size: 20*sim.MiB + 512, UnitSize: 2 * sim.MiB, Shared: true})
		s.Create(admin.NewVolume{Name: "unwritten", Size: 5 * sim.MiB, Readers: []string{"10.0.0.0/8"}})
		_, err := api.SetAccess(ctx, admin.Access{Name: "unwritten", Readers: []string{"edit1"}, Writers: []string{"edit2"}})
		s.Must(err)
		_, err = api.ResizeVolume(ctx, "v", 17*sim.MiB)
		s.Must(err)
		s.WriteTo("v", blocks)
		s.WriteTo("new", blocks)
		s.DeleteVolume("destroyed", true)
		s.DeleteVolume("trashed", false)
		s.Create(admin.NewVolume{Name: "trashed", Size: 2 * sim.MiB})
		s.CopyRate("77MiB")
		_, err = api.Revoke(ctx, admin.Revocation{Serials: []string{"abc0123456789def"}})
		s.Must(err)
		before, err := api.Volumes(ctx)
		s.Must(err)

		restore(true)
		s.FinishRestore()
		s.Whole()
		api = s.Admin()
		after, err := api.Volumes(ctx)
		s.Must(err)
		if !slices.EqualFunc(before, after, func(a, b admin.Volume) bool {
			return a.ID == b.ID && a.Name == b.Name && a.Size == b.Size && a.UnitSize == b.UnitSize && a.Shared == b.Shared &&
				slices.Equal(a.Readers, b.Readers) && slices.Equal(a.Writers, b.Writers)
		}) {
			s.Fatalf("the volumes were\n%+v\nand are\n%+v", before, after)
		}
		blocks[16*sim.MiB] = 0
		s.ExpectIn("v", blocks)
		s.ExpectIn("new", blocks)
		s.Command(placement.Command{Undelete: &placement.Undelete{Name: "trashed", As: "earlier"}})
		s.ExpectIn("earlier", map[int64]byte{0: 'o'})
		revoked, err := api.Revoked(ctx)
		s.Must(err)
		settings, err := api.Settings(ctx)
		if s.Must(err); len(revoked) != 1 || !slices.ContainsFunc(settings, func(v admin.Setting) bool { return strings.HasPrefix(v.Value, "77") }) {
			s.Errorf("the revocations are %v, and the settings %v", revoked, settings)
		}
	})
}

func TestARestoreServesNothingThatNoDiskDescribes(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: sim.MiB, UnitSize: 4 * sim.MiB}, func(s *sim.Story) {
		s.Create(admin.NewVolume{Name: "destroyed", Size: sim.MiB})
		s.WriteTo("destroyed", map[int64]byte{0: 'o'})
		restore := s.BackUp()
		blocks := map[int64]byte{0: 'a', 3 * sim.MiB: 'b'}
		s.Create(admin.NewVolume{Name: "new", Size: 10 * sim.MiB, UnitSize: 2 * sim.MiB})
		_, err := s.Admin().ResizeVolume(s.Context(), "v", 4*sim.MiB)
		s.Must(err)
		s.WriteTo("v", blocks)
		s.WriteTo("new", blocks)
		s.DeleteVolume("destroyed", true)
		restore(false)
		s.FinishRestore()
		s.ExpectIn("v", blocks)
		s.ExpectIn("destroyed", map[int64]byte{0: sim.Failing})

		// The servers now describe it, as a volume of unknown sizes.
		restore(true)
		s.FinishRestore()
		api, ctx, name := s.Admin(), s.Context(), "recovered-3"
		if _, err := api.SetAccess(ctx, admin.Access{Name: name, Open: true}); err == nil {
			s.Fatal("a volume of unknown sizes was opened to clients")
		}
		if _, err := s.TryToOpen(name); err == nil || !slices.ContainsFunc(s.Status().Waits, func(w admin.Wait) bool { return strings.Contains(w.Command, "recover "+name) }) {
			s.Fatalf("opening it gave %v, and status has %+v", err, s.Status().Waits)
		}
		none := admin.Striping{Stripe: admin.NoStripe}
		for _, wrong := range []admin.Recovery{{Name: name, Size: 10 * sim.MiB, UnitSize: sim.MiB}, {Name: name, Size: 3 * sim.MiB, UnitSize: 2 * sim.MiB}} {
			wrong.Striping = none
			if _, err := api.RecoverVolume(ctx, wrong); err == nil {
				s.Fatalf("%+v has no room for the data, and was taken", wrong)
			}
		}
		_, err = api.RecoverVolume(ctx, admin.Recovery{Name: name, As: "new", Size: 10 * sim.MiB, UnitSize: 2 * sim.MiB, Striping: none})
		s.Must(err)
		_, err = api.SetAccess(ctx, admin.Access{Name: "new", Open: true})
		s.Must(err)
		blocks[9*sim.MiB] = 0
		s.ExpectIn("new", blocks)
	})
}

// The unit moves to two servers that the backup does not know, and is first written there.
func TestARestoreWaitsForServersAddedSince(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		restore, old := s.BackUp(), s.Named("s")
		s.AddServer("s7", "r1")
		s.AddServer("s8", "r2")
		for _, name := range old {
			_, err := s.Admin().Drain(s.Context(), name, true)
			s.Must(err)
		}
		s.Await("the moves", func() bool { return slices.Equal(slices.Sorted(slices.Values(s.Unit().Copies)), []string{"s7", "s8"}) })
		s.WriteTo("v", map[int64]byte{0: '1'})
		restore(true, "s7", "s8")
		if _, err := s.Admin().FinishRestore(s.Context(), nil); err == nil || !strings.Contains(err.Error(), "s7 and s8") {
			s.Fatalf("finishing without them gave %v", err)
		}
		s.FinishRestore("s7", "s8")
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})

		// They come back after the loss has been accepted, and a second restore takes them in.
		s.AcceptLoss(s.Unit().Copies[1])
		s.Release(true) // any client may date from before the restore
		s.WriteTo("v", map[int64]byte{4096: '2'})
		s.BackUp()(true)
		s.FinishRestore()
		s.ExpectIn("v", map[int64]byte{0: sim.Failing, 4096: '2'})
		s.Must(s.UseAside("s7"))
		s.ExpectIn("v", map[int64]byte{0: '1', 4096: 0})
	})
}

// The copy that is left has heard that it is stale, but the backup has not.
func TestARestoreServesNoCopyThatKnowsItIsStale(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.FailDeputies()
		restore, c := s.BackUp(), s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.B))
		s.Write(c, '2')
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(2 * time.Second)
		restore(true, s.A)
		s.FinishRestore(s.A)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
		s.AcceptLoss(s.B)
		s.ExpectIn("v", map[int64]byte{0: '1'})
	})
}

// a is away from before the loss is accepted until the restore, so only b's disk knows of it.
func TestARestoreRemembersAnAcceptedLoss(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		restore := s.BackUp()
		c := s.LoseDuringRefill()
		s.AcceptLoss(s.B)
		c = s.Remount(c)
		s.Write(c, '2')
		restore(true)
		s.FinishRestore()
		s.ExpectIn("v", map[int64]byte{0: '2', 15 * sim.MiB: sim.Failing})
		s.Release(true) // the restore kept its owner
		s.Must(s.UseAside(s.A))
		s.ExpectIn("v", map[int64]byte{0: '1', 15 * sim.MiB: '1'})
	})
}

// One of the volume's servers hears of its end only from a full delta, and the other never does.
func TestARestoreRevivesNoVolumeThatWasDestroyedInItsServersAbsence(t *testing.T) {
	t.Parallel()
	for name, written := range map[string]bool{"unwritten": false, "written": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				if written {
					s.WriteTo("v", map[int64]byte{0: '1'})
				}
				restore := s.BackUp()
				s.Must(s.Kill(s.A))
				s.Must(s.Kill(s.B))
				s.DeleteVolume("v", true)
				s.Must(s.Start(s.A))
				time.Sleep(2 * time.Second)
				restore(true)
				s.FinishRestore()
				if written { // b still has data, which only an operator may delete
					s.ExpectIn("v", map[int64]byte{0: sim.Failing})
					return
				}
				volumes, err := s.Admin().Volumes(s.Context())
				if s.Must(err); len(volumes) > 0 {
					s.Errorf("%s is back", volumes[0].Name)
				}
			})
		})
	}
}

// b dies, and a writes on. Its disk is then reverted to before the last write, which it gets back only if a deputy has that.
func TestARestoreRefusesAnOnlyCopysOldDisk(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ backUpFirst, alone bool }{
		"the backup knows its last start": {false, true}, "the catalogs do": {true, true},
		"the backup knows, beside a deputy": {false, false}, "the catalogs know, beside a deputy": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: sim.MiB, Shared: true}, func(s *sim.Story) {
				kept := byte('3')
				if c.alone {
					kept = '2'
					s.FailDeputies()
				}
				restore := s.BackUp()
				s.WriteTo("v", map[int64]byte{0: '1'})
				s.Must(s.Kill(s.B))
				s.WriteTo("v", map[int64]byte{0: '2'})
				revert, err := s.CopyDisk(s.A)
				s.Must(err)
				s.Restart(s.A)
				time.Sleep(5 * time.Second)
				if !c.backUpFirst {
					restore = s.BackUp()
				}
				s.WriteTo("v", map[int64]byte{0: '3'})
				s.Must(s.Stop(s.A, true))
				s.Must(revert())
				restore(true)
				s.FinishRestore()
				s.ExpectIn("v", map[int64]byte{0: sim.Failing})
				s.AcceptLoss(s.A)
				s.ExpectIn("v", map[int64]byte{0: kept})
			})
		})
	}
}

// Its partner was in touch to the end, so nothing waits.
func TestARestoreServesThePartnerOfAnOldDisk(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: sim.MiB, Shared: true}, func(s *sim.Story) {
		restore := s.BackUp()
		s.WriteTo("v", map[int64]byte{0: '1'})
		revert, err := s.CopyDisk(s.A)
		s.Must(err)
		s.Restart(s.A)
		s.WriteTo("v", map[int64]byte{0: '2'})
		s.Whole()
		s.Must(s.Stop(s.A, true))
		s.Must(revert())
		restore(true)
		s.FinishRestore()
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}

// The disk is of its server's last start, so only the gateway, which has run on, knows better.
func TestARestoreHeedsAGatewaysReceipt(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: sim.MiB, Shared: true}, func(s *sim.Story) {
		s.FailDeputies()
		backup, err := s.Admin().Backup(s.Context())
		s.Must(err)
		s.Must(s.Kill(s.B))
		s.WriteTo("v", map[int64]byte{0: '1'})
		revert, err := s.CopyDisk(s.A)
		s.Must(err)
		s.WriteTo("v", map[int64]byte{0: '2'})
		stopped := append(s.Named("m"), s.Named("s")...)
		for _, name := range stopped {
			s.Must(s.Stop(name, true))
		}
		s.Must(revert())
		s.EachManager(s.Wipe)
		s.Must(manager.Restore(s.Disk("m1"), s.Managers, backup.Data))
		for _, name := range stopped {
			s.Must(s.Start(name))
		}
		time.Sleep(15 * time.Second)
		s.FinishRestore()
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
	})
}

func TestARestoreDoesNotWaitForAServerThatWasRemoved(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		restore := s.BackUp()
		_, err := s.Admin().Drain(s.Context(), s.A, true)
		s.Must(err)
		s.Await("the move", func() bool { return !slices.Contains(s.Unit().Copies, s.A) })
		s.Command(placement.Command{Remove: s.A})
		restore(true, s.A)
		s.FinishRestore()
		s.Whole()
		s.ExpectIn("v", map[int64]byte{0: '1'})
		s.View(func(state *placement.State) {
			if state.Named(s.A) != nil {
				s.Errorf("%s is back", s.A)
			}
		})
	})
}
