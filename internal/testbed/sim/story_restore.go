package sim

import (
	"slices"
	"strings"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/storage/store"
	"causeway/internal/testbed/nbdclient"
)

// CrashAndRestore cuts every node's power at once, and restores the managers without the servers that are gone.
func (s *Story) CrashAndRestore(backup admin.Backup, gone ...string) {
	for _, name := range s.Names {
		_ = s.Stop(name, true) // some have stopped already
	}
	s.EachManager(s.Wipe)
	s.Must(manager.Restore(s.Disk("m1"), s.Managers, backup.Data))
	for _, name := range s.Names {
		if !slices.Contains(gone, name) {
			s.Must(s.Start(name))
		}
	}
	time.Sleep(15 * time.Second)
	s.FinishRestore(gone...)
}

func (s *Story) BackUpManagers() admin.Backup {
	backup, err := s.Admin().Backup(s.Context())
	s.Must(err)
	return backup
}

// BackUp returns a function that stops every node, restores the managers, and
// starts all but the absent. Without catalogs, the disks are as earlier releases left them.
func (s *Story) BackUp() (restore func(catalogs bool, absent ...string)) {
	backup, err := s.Admin().Backup(s.Context())
	s.Must(err)
	return func(catalogs bool, absent ...string) {
		time.Sleep(time.Second)
		for _, name := range s.Names {
			s.Must(s.Stop(name, true))
		}
		s.EachManager(s.Wipe)
		s.Must(manager.Restore(s.Disk("m1"), s.Managers, backup.Data))
		for _, name := range s.Names {
			if !catalogs && strings.HasPrefix(name, "s") {
				s.Must(s.Disk(name).Remove("catalog"))
			}
			if !slices.Contains(absent, name) {
				s.Must(s.Start(name))
			}
		}
		time.Sleep(15 * time.Second)
	}
}

func (s *Story) FinishRestore(gone ...string) {
	s.Helper()
	_, err := s.Admin().FinishRestore(s.Context(), gone)
	s.Must(err)
	time.Sleep(10 * time.Second)
}

// Create gives a volume no stripes unless it asks for them, since a story aims its faults at the servers of given bytes.
func (s *Story) Create(v admin.NewVolume) {
	s.Helper()
	if v.Striping == (admin.Striping{}) {
		v.Stripe = admin.NoStripe
	}
	_, err := s.Admin().CreateVolume(s.Context(), v)
	s.Must(err)
}

func (s *Story) Command(c placement.Command) {
	s.Helper()
	for _, p := range s.RunningManagers() {
		if p.Manager.Status().Leading {
			_, err := p.Manager.Propose(s.Context(), &c)
			s.Must(err)
			time.Sleep(time.Second)
			return
		}
	}
	s.Fatal("no manager leads")
}

func (s *Story) DeleteVolume(name string, now bool) {
	s.Command(placement.Command{TrashVolume: &placement.TrashVolume{Name: name, Force: true, Now: now}})
}

func (s *Story) TryToOpen(volume string) (*nbdclient.Client, error) {
	conn, err := s.Dial("w1", "g1")(s.Context())
	s.Must(err)
	c, err := nbdclient.Connect(s.Context(), conn, nbdclient.Tagged(volume, conn), nbdclient.Options{})
	if err == nil {
		s.Cleanup(c.Close)
	}
	return c, err
}

func (s *Story) WriteTo(volume string, blocks map[int64]byte) {
	s.Helper()
	c, err := s.TryToOpen(volume)
	s.Must(err)
	for offset, b := range blocks {
		s.Must(c.Write(BlockOf(b), offset))
	}
	c.Disconnect(s.Context())
	time.Sleep(3 * time.Second)
}

func (s *Story) ExpectIn(volume string, want map[int64]byte) {
	s.Helper()
	c, err := s.TryToOpen(volume)
	s.Must(err)
	s.ExpectAt(c, want)
	c.Disconnect(s.Context())
}

// AddServer starts a server that the cluster did not begin with.
func (s *Story) AddServer(name, rack string) {
	s.mu.Lock()
	address := cluster.Address{Identity: cluster.Identity{Name: name, Role: cluster.Server}, Rack: rack, Addr: name + ":7000"}
	s.nodes[name], s.Names = &node{Address: address, disk: disk.NewMem(1)}, append(s.Names, name)
	s.mu.Unlock()
	s.Must(s.Start(name))
	time.Sleep(2 * time.Second)
}

// CopyDisks returns a function that cuts the nodes' power, and starts them on the disks that they have now.
func (s *Story) CopyDisks(names ...string) (rewind func()) {
	var restores []func() error
	for _, name := range names {
		restore, err := s.CopyDisk(name)
		s.Must(err)
		restores = append(restores, restore)
	}
	return func() {
		for i, name := range names {
			s.Must(s.Stop(name, true))
			s.Must(restores[i]())
		}
		for _, name := range names {
			s.Must(s.Start(name))
		}
		time.Sleep(5 * time.Second)
	}
}

func (s *Story) AcceptLoss(server string) {
	s.Helper()
	risks, err := s.Admin().Stuck(s.Context(), server)
	s.Must(err)
	_, err = s.Admin().AcceptLoss(s.Context(), server, risks)
	s.Must(err)
}

// HasData reports whether a power loss would leave any chunk on a server's disk.
func (s *Story) HasData(server string) bool {
	s.Helper()
	st, err := store.Open(s.Disk(server).Crash(), store.Options{})
	s.Must(err)
	defer func() { s.Must(st.Close()) }()
	for _, id := range st.Units() {
		if len(st.Regions(id)) > 0 {
			return true
		}
	}
	return false
}

// ChangeDisk restarts a server on another disk, or with nil an empty one, and returns the one that it had.
func (s *Story) ChangeDisk(server string, next *disk.Mem) *disk.Mem {
	s.Helper()
	s.Must(s.Kill(server))
	last := s.Disk(server)
	if next == nil {
		next = disk.NewMem(1)
	}
	s.SetDisk(server, next)
	s.Must(s.Start(server))
	time.Sleep(10 * time.Second)
	return last
}

// WriteAloneOnA leaves '1' on b, which is stopped, and '2' only on a.
func (s *Story) WriteAloneOnA() {
	s.FailDeputies()
	s.WriteTo("v", map[int64]byte{0: '1'})
	s.Must(s.Kill(s.B))
	s.WriteTo("v", map[int64]byte{0: '2'})
}

// ExpectQuarantinedOn checks that status offers the server's copy, and that it has this byte.
func (s *Story) ExpectQuarantinedOn(server string, b byte) {
	s.Helper()
	if !s.Noted("use-aside " + server) {
		s.Fatalf("the unit is %+v, and status says only %q", s.Unit(), s.Status().Notes)
	}
	s.Must(s.UseAside(server))
	s.ExpectIn("v", map[int64]byte{0: b})
}

func (s *Story) GiveUpDisk(server string) {
	s.Helper()
	risks, err := s.Admin().OnlyCopies(s.Context(), server)
	s.Must(err)
	_, err = s.Admin().DiskLost(s.Context(), server, risks)
	s.Must(err)
}

func (s *Story) Bystander() string {
	return slices.DeleteFunc(s.Named("s"), func(name string) bool { return name == s.A || name == s.B })[0]
}

// AcceptNothing declares both disks lost, a's first, and starts the unit afresh on a third server.
func (s *Story) AcceptNothing() {
	s.WriteTo("v", map[int64]byte{0: '1'})
	s.Must(s.Kill(s.A))
	s.Must(s.Kill(s.B))
	time.Sleep(10 * time.Second)
	s.GiveUpDisk(s.A)
	s.GiveUpDisk(s.B)
	s.AcceptLoss(s.Bystander())
	time.Sleep(10 * time.Second)
}
