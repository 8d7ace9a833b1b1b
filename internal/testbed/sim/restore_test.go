package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/storage/disk"
	"causeway/internal/testbed/nbdclient"
)

// backUp returns a function that stops every node, restores the managers, and
// starts all but the absent. Without catalogs, the disks are as earlier releases left them.
func (s *story) backUp() (restore func(catalogs bool, absent ...string)) {
	backup, err := s.Admin().Backup(s.Context())
	s.must(err)
	return func(catalogs bool, absent ...string) {
		time.Sleep(time.Second)
		for _, name := range s.names {
			s.must(s.Stop(name, true))
		}
		s.eachManager(s.Wipe)
		s.must(manager.Restore(s.Disk("m1"), s.managers, backup.Data))
		for _, name := range s.names {
			if !catalogs && strings.HasPrefix(name, "s") {
				s.must(s.Disk(name).Remove("catalog"))
			}
			if !slices.Contains(absent, name) {
				s.must(s.Start(name))
			}
		}
		time.Sleep(15 * time.Second)
	}
}

func (s *story) finishRestore(gone ...string) {
	s.Helper()
	_, err := s.Admin().FinishRestore(s.Context(), gone)
	s.must(err)
	time.Sleep(10 * time.Second)
}

func (s *story) create(v admin.NewVolume) {
	s.Helper()
	_, err := s.Admin().CreateVolume(s.Context(), v)
	s.must(err)
}

func (s *story) command(c placement.Command) {
	s.Helper()
	for _, p := range s.runningManagers() {
		if p.manager.Status().Leading {
			_, err := p.manager.Propose(s.Context(), &c)
			s.must(err)
			time.Sleep(time.Second)
			return
		}
	}
	s.Fatal("no manager leads")
}

func (s *story) deleteVolume(name string, now bool) {
	s.command(placement.Command{TrashVolume: &placement.TrashVolume{Name: name, Force: true, Now: now}})
}

func (s *story) tryToOpen(volume string) (*nbdclient.Client, error) {
	conn, err := s.Dial("w1", "g1")(s.Context())
	s.must(err)
	c, err := nbdclient.Connect(s.Context(), conn, nbdclient.Tagged(volume, conn), nbdclient.Options{})
	if err == nil {
		s.Cleanup(c.Close)
	}
	return c, err
}

func (s *story) writeTo(volume string, blocks map[int64]byte) {
	s.Helper()
	c, err := s.tryToOpen(volume)
	s.must(err)
	for offset, b := range blocks {
		s.must(c.Write(blockOf(b), offset))
	}
	c.Disconnect(s.Context())
	time.Sleep(3 * time.Second)
}

func (s *story) expectIn(volume string, want map[int64]byte) {
	s.Helper()
	c, err := s.tryToOpen(volume)
	s.must(err)
	s.expectAt(c, want)
	c.Disconnect(s.Context())
}

func TestARestoreBringsVolumesBackExactly(t *testing.T) {
	tell(t, admin.NewVolume{Size: 4 * mib, UnitSize: 3 * mib}, func(s *story) {
		api, ctx := s.Admin(), s.Context()
		for _, name := range []string{"destroyed", "trashed"} {
			s.create(admin.NewVolume{Name: name, Size: mib})
			s.writeTo(name, map[int64]byte{0: 'o'})
		}
		restore := s.backUp()

		blocks := map[int64]byte{0: 'a', 3 * mib: 'b', 7 * mib: 'c'}
		s.create(admin.NewVolume{Name: "new", Size: 20*mib + 512, UnitSize: 2 * mib, Shared: true})
		s.create(admin.NewVolume{Name: "unwritten", Size: 5 * mib, Readers: []string{"10.0.0.0/8"}})
		_, err := api.SetAccess(ctx, admin.Access{Name: "unwritten", Readers: []string{"edit1"}, Writers: []string{"edit2"}})
		s.must(err)
		_, err = api.ResizeVolume(ctx, "v", 17*mib)
		s.must(err)
		s.writeTo("v", blocks)
		s.writeTo("new", blocks)
		s.deleteVolume("destroyed", true)
		s.deleteVolume("trashed", false)
		s.create(admin.NewVolume{Name: "trashed", Size: 2 * mib})
		s.copyRate("77MiB")
		_, err = api.Revoke(ctx, admin.Revocation{Serials: []string{"abc0123456789def"}})
		s.must(err)
		before, err := api.Volumes(ctx)
		s.must(err)

		restore(true)
		s.finishRestore()
		s.whole()
		api = s.Admin()
		after, err := api.Volumes(ctx)
		s.must(err)
		if !slices.EqualFunc(before, after, func(a, b admin.Volume) bool {
			return a.ID == b.ID && a.Name == b.Name && a.Size == b.Size && a.UnitSize == b.UnitSize && a.Shared == b.Shared &&
				slices.Equal(a.Readers, b.Readers) && slices.Equal(a.Writers, b.Writers)
		}) {
			s.Fatalf("the volumes were\n%+v\nand are\n%+v", before, after)
		}
		blocks[16*mib] = 0
		s.expectIn("v", blocks)
		s.expectIn("new", blocks)
		s.command(placement.Command{Undelete: &placement.Undelete{Name: "trashed", As: "earlier"}})
		s.expectIn("earlier", map[int64]byte{0: 'o'})
		revoked, err := api.Revoked(ctx)
		s.must(err)
		settings, err := api.Settings(ctx)
		if s.must(err); len(revoked) != 1 || !slices.ContainsFunc(settings, func(v admin.Setting) bool { return strings.HasPrefix(v.Value, "77") }) {
			s.Errorf("the revocations are %v, and the settings %v", revoked, settings)
		}
	})
}

func TestARestoreServesNothingThatNoDiskDescribes(t *testing.T) {
	tell(t, admin.NewVolume{Size: mib, UnitSize: 4 * mib}, func(s *story) {
		s.create(admin.NewVolume{Name: "destroyed", Size: mib})
		s.writeTo("destroyed", map[int64]byte{0: 'o'})
		restore := s.backUp()
		blocks := map[int64]byte{0: 'a', 3 * mib: 'b'}
		s.create(admin.NewVolume{Name: "new", Size: 10 * mib, UnitSize: 2 * mib})
		_, err := s.Admin().ResizeVolume(s.Context(), "v", 4*mib)
		s.must(err)
		s.writeTo("v", blocks)
		s.writeTo("new", blocks)
		s.deleteVolume("destroyed", true)
		restore(false)
		s.finishRestore()
		s.expectIn("v", blocks)
		s.expectIn("destroyed", map[int64]byte{0: failing})

		// The servers now describe it, as a volume of unknown sizes.
		restore(true)
		s.finishRestore()
		api, ctx, name := s.Admin(), s.Context(), "recovered-3"
		if _, err := api.SetAccess(ctx, admin.Access{Name: name, Open: true}); err == nil {
			s.Fatal("a volume of unknown sizes was opened to clients")
		}
		if _, err := s.tryToOpen(name); err == nil || !slices.ContainsFunc(s.status().Waits, func(w admin.Wait) bool { return strings.Contains(w.Command, "recover "+name) }) {
			s.Fatalf("opening it gave %v, and status has %+v", err, s.status().Waits)
		}
		for _, wrong := range []admin.Recovery{{Name: name, Size: 10 * mib, UnitSize: mib}, {Name: name, Size: 3 * mib, UnitSize: 2 * mib}} {
			if _, err := api.RecoverVolume(ctx, wrong); err == nil {
				s.Fatalf("%+v has no room for the data, and was taken", wrong)
			}
		}
		_, err = api.RecoverVolume(ctx, admin.Recovery{Name: name, As: "new", Size: 10 * mib, UnitSize: 2 * mib})
		s.must(err)
		_, err = api.SetAccess(ctx, admin.Access{Name: "new", Open: true})
		s.must(err)
		blocks[9*mib] = 0
		s.expectIn("new", blocks)
	})
}

// addServer starts a server that the cluster did not begin with.
func (s *story) addServer(name, rack string) {
	s.mu.Lock()
	address := cluster.Address{Identity: cluster.Identity{Name: name, Role: cluster.Server}, Rack: rack, Addr: name + ":7000"}
	s.nodes[name], s.names = &node{Address: address, disk: disk.NewMem(1)}, append(s.names, name)
	s.mu.Unlock()
	s.must(s.Start(name))
	time.Sleep(2 * time.Second)
}

// The unit moves to two servers that the backup does not know, and is first written there.
func TestARestoreWaitsForServersAddedSince(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		restore, old := s.backUp(), s.named("s")
		s.addServer("s7", "r1")
		s.addServer("s8", "r2")
		for _, name := range old {
			_, err := s.Admin().Drain(s.Context(), name, true)
			s.must(err)
		}
		s.await("the moves", func() bool { return slices.Equal(slices.Sorted(slices.Values(s.unit().Copies)), []string{"s7", "s8"}) })
		s.writeTo("v", map[int64]byte{0: '1'})
		restore(true, "s7", "s8")
		if _, err := s.Admin().FinishRestore(s.Context(), nil); err == nil || !strings.Contains(err.Error(), "s7 and s8") {
			s.Fatalf("finishing without them gave %v", err)
		}
		s.finishRestore("s7", "s8")
		s.expectIn("v", map[int64]byte{0: failing})

		// They come back after the loss has been accepted, and a second restore takes them in.
		s.acceptLoss(s.unit().Copies[1])
		s.writeTo("v", map[int64]byte{4096: '2'})
		s.backUp()(true)
		s.finishRestore()
		s.expectIn("v", map[int64]byte{0: failing, 4096: '2'})
		s.must(s.useAside("s7"))
		s.expectIn("v", map[int64]byte{0: '1', 4096: 0})
	})
}

// The copy that is left has heard that it is stale, but the backup has not.
func TestARestoreServesNoCopyThatKnowsItIsStale(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		restore, c := s.backUp(), s.connect("w1", "g1")
		s.write(c, '1')
		s.must(s.kill(s.b))
		s.write(c, '2')
		s.must(s.kill(s.a))
		s.must(s.Start(s.b))
		time.Sleep(2 * time.Second)
		restore(true, s.a)
		s.finishRestore(s.a)
		s.expectIn("v", map[int64]byte{0: failing})
		s.acceptLoss(s.b)
		s.expectIn("v", map[int64]byte{0: '1'})
	})
}

// a is away from before the loss is accepted until the restore, so only b's disk knows of it.
func TestARestoreRemembersAnAcceptedLoss(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		restore := s.backUp()
		c := s.loseDuringRefill()
		s.acceptLoss(s.b)
		s.write(c, '2')
		restore(true)
		s.finishRestore()
		s.expectIn("v", map[int64]byte{0: '2', 15 * mib: failing})
		s.release(true) // the restore kept its owner
		s.must(s.useAside(s.a))
		s.expectIn("v", map[int64]byte{0: '1', 15 * mib: '1'})
	})
}

// One of the volume's servers hears of its end only from a full delta, and the other never does.
func TestARestoreRevivesNoVolumeThatWasDestroyedInItsServersAbsence(t *testing.T) {
	for name, written := range map[string]bool{"unwritten": false, "written": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, oneUnit, func(s *story) {
				if written {
					s.writeTo("v", map[int64]byte{0: '1'})
				}
				restore := s.backUp()
				s.must(s.kill(s.a))
				s.must(s.kill(s.b))
				s.deleteVolume("v", true)
				s.must(s.Start(s.a))
				time.Sleep(2 * time.Second)
				restore(true)
				s.finishRestore()
				if written { // b still has data, which only an operator may delete
					s.expectIn("v", map[int64]byte{0: failing})
					return
				}
				volumes, err := s.Admin().Volumes(s.Context())
				if s.must(err); len(volumes) > 0 {
					s.Errorf("%s is back", volumes[0].Name)
				}
			})
		})
	}
}

// b dies, and a writes alone. Its disk is then put back to before those writes.
func TestARestoreRefusesAnOnlyCopysOldDisk(t *testing.T) {
	for name, backUpFirst := range map[string]bool{"the backup knows its last start": false, "the catalogs do": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Size: mib, Shared: true}, func(s *story) {
				restore := s.backUp()
				s.writeTo("v", map[int64]byte{0: '1'})
				s.must(s.kill(s.b))
				s.writeTo("v", map[int64]byte{0: '2'})
				putBack, err := s.CopyDisk(s.a)
				s.must(err)
				s.restart(s.a)
				time.Sleep(5 * time.Second)
				if !backUpFirst {
					restore = s.backUp()
				}
				s.writeTo("v", map[int64]byte{0: '3'})
				s.must(s.Stop(s.a, true))
				s.must(putBack())
				restore(true)
				s.finishRestore()
				s.expectIn("v", map[int64]byte{0: failing})
				s.acceptLoss(s.a)
				s.expectIn("v", map[int64]byte{0: '2'})
			})
		})
	}
}

// Its partner was in touch to the end, so nothing waits.
func TestARestoreServesThePartnerOfAnOldDisk(t *testing.T) {
	tell(t, admin.NewVolume{Size: mib, Shared: true}, func(s *story) {
		restore := s.backUp()
		s.writeTo("v", map[int64]byte{0: '1'})
		putBack, err := s.CopyDisk(s.a)
		s.must(err)
		s.restart(s.a)
		s.writeTo("v", map[int64]byte{0: '2'})
		s.whole()
		s.must(s.Stop(s.a, true))
		s.must(putBack())
		restore(true)
		s.finishRestore()
		s.expectIn("v", map[int64]byte{0: '2'})
	})
}

// The disk is of its server's last start, so only the gateway, which has run on, knows better.
func TestARestoreHeedsAGatewaysReceipt(t *testing.T) {
	tell(t, admin.NewVolume{Size: mib, Shared: true}, func(s *story) {
		backup, err := s.Admin().Backup(s.Context())
		s.must(err)
		s.must(s.kill(s.b))
		s.writeTo("v", map[int64]byte{0: '1'})
		putBack, err := s.CopyDisk(s.a)
		s.must(err)
		s.writeTo("v", map[int64]byte{0: '2'})
		stopped := append(s.named("m"), s.named("s")...)
		for _, name := range stopped {
			s.must(s.Stop(name, true))
		}
		s.must(putBack())
		s.eachManager(s.Wipe)
		s.must(manager.Restore(s.Disk("m1"), s.managers, backup.Data))
		for _, name := range stopped {
			s.must(s.Start(name))
		}
		time.Sleep(15 * time.Second)
		s.finishRestore()
		s.expectIn("v", map[int64]byte{0: failing})
	})
}

func TestARestoreDoesNotWaitForAServerThatWasRemoved(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeTo("v", map[int64]byte{0: '1'})
		restore := s.backUp()
		_, err := s.Admin().Drain(s.Context(), s.a, true)
		s.must(err)
		s.await("the move", func() bool { return !slices.Contains(s.unit().Copies, s.a) })
		s.command(placement.Command{Remove: s.a})
		restore(true, s.a)
		s.finishRestore()
		s.whole()
		s.expectIn("v", map[int64]byte{0: '1'})
		s.View(func(state *placement.State) {
			if state.Named(s.a) != nil {
				s.Errorf("%s is back", s.a)
			}
		})
	})
}
