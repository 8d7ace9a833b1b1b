package sim

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/storage/disk"
	"causeway/internal/storage/server"
)

// flip changes a bit in a stopped server's file.
func (s *story) flip(server, file string) {
	s.Helper()
	if !s.Disk(server).FlipBit(file, 20) {
		s.Fatalf("%s has no %s", server, file)
	}
}

func (s *story) setAside(server string) []string {
	s.Helper()
	names, err := s.Disk(server).List()
	s.must(err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "damaged-") })
}

func TestStoreThatWillNotOpenIsRefilled(t *testing.T) {
	for _, file := range []string{"manifest", "journal-0"} {
		t.Run(file, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				s.must(s.kill(s.a))
				s.flip(s.a, file)
				s.must(s.Start(s.a))
				time.Sleep(5 * time.Second)
				s.whole()
				if kept := s.setAside(s.a); len(kept) > 0 || s.decided("old-disk") != 1 {
					s.Errorf("%d decisions about an old disk, and %v are left", s.decided("old-disk"), kept)
				}
				s.must(s.kill(s.b))
				s.expect(c, '1')
			})
		})
	}
}

func TestDamagedOnlyCopyIsKept(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		s.must(s.kill(s.b))
		s.write(c, '2')
		s.must(s.kill(s.a))
		sound, err := disk.ReadFile(s.Disk(s.a), "manifest")
		s.must(err)
		s.flip(s.a, "manifest")
		s.must(s.Start(s.a))
		s.must(s.Start(s.b))
		s.expectUnavailable(c)
		time.Sleep(time.Minute)

		// The fault was in the cable, say. The operator puts the files back.
		s.must(s.kill(s.a))
		for _, name := range s.setAside(s.a) {
			s.must(s.Disk(s.a).Rename(name, strings.TrimPrefix(name, "damaged-1.")))
		}
		s.must(disk.WriteFile(s.Disk(s.a), "manifest", sound))
		s.must(s.Start(s.a))
		s.expect(c, '2')
		s.whole()
	})
}

func TestServerOnAnothersDiskDeletesNothing(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(s.kill(s.b))
		s.write(c, '1')
		servers := s.Fleet().Servers
		other := servers[slices.IndexFunc(servers, func(name string) bool { return name != s.a && name != s.b })]
		swapDisks := func() {
			s.must(s.kill(s.a))
			s.must(s.kill(other))
			mine, theirs := s.Disk(s.a), s.Disk(other)
			s.setDisk(s.a, theirs)
			s.setDisk(other, mine)
			s.must(s.Start(s.a))
			s.must(s.Start(other))
			time.Sleep(10 * time.Second)
		}
		swapDisks()
		swapDisks()
		s.expect(c, '1')
	})
}

// An operator takes a server for dead, and starts another machine in its name.
func TestReplacedServerTakesNoFurtherPart(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		self, host, fresh := s.nodes[s.a].Address, s.Net.Host("spare"), disk.NewMem(1)
		self.Addr = "spare:7000"
		log := slog.New(slog.DiscardHandler)
		links := s.link(self.Identity, host, log)
		defer links.Close()
		links.Serve(host.Listen(self.Addr))
		spare, err := server.Start(s.Context(), server.Config{Link: links, Self: self, Managers: s.managers, FS: fresh, Log: log})
		s.must(err)
		defer spare.Close()

		s.write(c, '2')
		s.await("a rejoin", func() bool { return s.decided("rejoin") > 0 })
		s.write(c, '3')
		s.must(s.kill(s.b))
		s.expect(c, '3')
		if s.Server(s.a).Healthy() == nil {
			s.Error("the replaced server calls itself healthy")
		}
	})
}
