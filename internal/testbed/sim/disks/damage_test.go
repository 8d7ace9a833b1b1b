package disks

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/control/admin"
	"causeway/internal/storage/server"
	"causeway/internal/testbed/sim"
)

func quarantine(s *sim.Story, server string) []string {
	s.Helper()
	names, err := s.Disk(server).List()
	s.Must(err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "damaged-") })
}

func TestStoreThatWillNotOpenIsRefilled(t *testing.T) {
	t.Parallel()
	for _, file := range []string{"manifest", "journal-0"} {
		t.Run(file, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				s.Must(s.Kill(s.A))
				s.Flip(s.A, file)
				s.Must(s.Start(s.A))
				time.Sleep(5 * time.Second)
				s.Whole()
				if kept := quarantine(s, s.A); len(kept) > 0 || s.Decided("old-disk") != 1 {
					s.Errorf("%d decisions about an old disk, and %v are left", s.Decided("old-disk"), kept)
				}
				s.Must(s.Kill(s.B))
				s.Expect(c, '1')
			})
		})
	}
}

func TestDamagedOnlyCopyIsKept(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.FailDeputies()
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.B))
		s.Write(c, '2')
		s.Must(s.Kill(s.A))
		sound, err := disk.ReadFile(s.Disk(s.A), "manifest")
		s.Must(err)
		s.Flip(s.A, "manifest")
		s.Must(s.Start(s.A))
		s.Must(s.Start(s.B))
		s.ExpectUnavailable(c)
		time.Sleep(time.Minute)

		// The fault was in the cable, say. The operator puts the files back.
		s.Must(s.Kill(s.A))
		for _, name := range quarantine(s, s.A) {
			s.Must(s.Disk(s.A).Rename(name, strings.TrimPrefix(name, "damaged-1.")))
		}
		s.Must(disk.WriteFile(s.Disk(s.A), "manifest", sound))
		s.Must(s.Start(s.A))
		s.Expect(c, '2')
		s.Whole()
	})
}

func TestServerOnAnothersDiskDeletesNothing(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(s.Kill(s.B))
		s.Write(c, '1')
		servers := s.Fleet().Servers
		other := servers[slices.IndexFunc(servers, func(name string) bool { return name != s.A && name != s.B })]
		swapDisks := func() {
			s.Must(s.Kill(s.A))
			s.Must(s.Kill(other))
			mine, theirs := s.Disk(s.A), s.Disk(other)
			s.SetDisk(s.A, theirs)
			s.SetDisk(other, mine)
			s.Must(s.Start(s.A))
			s.Must(s.Start(other))
			time.Sleep(10 * time.Second)
		}
		swapDisks()
		swapDisks()
		s.Expect(c, '1')
	})
}

// An operator takes a server for dead, and starts another machine in its name.
func TestReplacedServerTakesNoFurtherPart(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		self, host, fresh := s.Address(s.A), s.Net.Host("spare"), disk.NewMem(1)
		self.Addr = "spare:7000"
		log := slog.New(slog.DiscardHandler)
		links := s.Link(self.Identity, host, log)
		defer links.Close()
		links.Serve(host.Listen(self.Addr))
		spare, err := server.Start(s.Context(), server.Config{Link: links, Self: self, Managers: s.Managers, FS: fresh, Log: log})
		s.Must(err)
		defer spare.Close()

		s.Write(c, '2')
		s.Await("a rejoin", func() bool { return s.Decided("rejoin") > 0 })
		s.Write(c, '3')
		s.Must(s.Kill(s.B))
		s.Expect(c, '3')
		if s.Server(s.A).Healthy() == nil {
			s.Error("the replaced server calls itself healthy")
		}
	})
}
