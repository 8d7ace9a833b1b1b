package writes

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// Requests at any byte offset, across chunks and units, agree with a plain
// array, before and after the primary is lost and resynced.
func TestAnyOffsetMatchesAModel(t *testing.T) {
	const size = 7<<20 + 1234
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: 2<<20 + 8192}, func(s *sim.Story) {
		c, model, random := s.Connect("w1", "g1"), make([]byte, size), rand.New(rand.NewPCG(1, 1))
		for i := range 600 {
			switch i {
			case 200:
				s.Must(s.Stop(s.A, true))
			case 400:
				s.Must(s.Start(s.A))
			}
			from := random.Int64N(size) &^ (1<<[]int{0, 0, 9, 12, 20}[random.IntN(5)] - 1)
			part := model[from:min(from+1+random.Int64N(1<<random.IntN(23)), size)]
			switch random.IntN(4) {
			case 0:
				copy(part, bytes.Repeat([]byte{byte(i) | 1}, len(part)))
				s.Must(c.Write(part, from))
			case 1:
				clear(part)
				s.Must(c.Zero(from, int64(len(part))))
			case 2:
				got := make([]byte, len(part))
				if s.Must(c.Read(got, from)); !bytes.Equal(got, part) {
					s.Fatalf("request %d: wrong data in %d bytes at %d", i, len(part), from)
				}
			default:
				extents, err := c.Status(from, int64(len(part)))
				s.Must(err)
				for _, e := range extents {
					if e.Hole && bytes.Count(part[:e.Length], []byte{0}) != int(e.Length) {
						s.Fatalf("request %d: a hole has data in it", i)
					}
					part = part[e.Length:]
				}
			}
		}
		s.Whole()
	})
}

func TestResyncSendsOnlyWhatChanged(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 16 << 20, UnitSize: 16 << 20}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(c.Write(bytes.Repeat([]byte{1}, 16<<20), 0))
		s.Must(s.Stop(s.B, true))
		for chunk := range int64(10) {
			s.Must(c.Write(sim.BlockOf(2), chunk<<20))
		}
		s.Must(s.Start(s.B))
		s.Whole()
		// The first write was in flight at the approval, so its chunk may go whole.
		if sent := s.Status().BytesResynced; sent < 10*4096 || sent > 1<<20+9*4096 {
			s.Errorf("resynced %d bytes for ten changed blocks", sent)
		}
	})
}

func TestClientsOutliveAllManagers(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1') // which makes it the owner
		for _, name := range s.Fleet().Managers {
			s.Must(s.Stop(name, true))
		}
		s.Must(s.Cut([][2]string{{"g1", s.A}, {s.A, s.B}}, true))
		for i := range byte(60) {
			s.Write(c, i)
			s.Expect(c, i)
			time.Sleep(time.Second)
		}
	})
}

func TestFullDiskGivesENOSPCAndEvictsNobody(t *testing.T) {
	t.Parallel()
	for _, which := range []string{"primary", "secondary", "primary and secondary"} {
		t.Run(which, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				fill := func(on bool) {
					for role, name := range map[string]string{"primary": s.A, "secondary": s.B} {
						if strings.Contains(which, role) {
							s.Must(s.BreakDisk(name, chaos.FullDisk, on))
						}
					}
				}
				fill(true)
				var err error
				for chunk := int64(1); chunk < 64 && err == nil; chunk++ {
					err = c.Write(make([]byte, 1<<20), chunk<<20)
				}
				s.ExpectError("a write", err, nbd.ENOSPC)
				time.Sleep(time.Minute)
				s.Expect(c, '1')
				s.ExpectError("a later write", c.Write(make([]byte, 1<<20), 63<<20), nbd.ENOSPC)
				if status := s.Status(); status.Units.Degraded+len(status.Verdicts) > 0 || status.BytesMoved > 0 {
					s.Errorf("a full disk led to %+v and %+v", status.Units, status.Verdicts)
				}
				fill(false)
				time.Sleep(10 * time.Second)
				s.Must(c.Write(make([]byte, 1<<20), 63<<20))
				s.Whole()
			})
		})
	}
}

func TestNearlyFullDiskTakesOverwrites(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Disk(map[string]string{"primary": s.A, "secondary": s.B}[role]).SetCapacity(48 << 20)
				time.Sleep(time.Second)
				var err error
				for chunk := int64(0); chunk < 64 && err == nil; chunk++ {
					err = c.Write(make([]byte, 1<<20), chunk<<20)
				}
				s.ExpectError("a write", err, nbd.ENOSPC)
				for b := range byte(50) {
					s.Fill(c, 1, b)
					s.Write(c, b)
				}
				s.Whole()
			})
		})
	}
}

func TestHungOrFailedDiskCostsSeconds(t *testing.T) {
	t.Parallel()
	for _, kind := range []chaos.Kind{chaos.HangDisk, chaos.FailDisk} {
		for _, role := range []string{"primary", "secondary"} {
			t.Run(string(kind)+" on the "+role, func(t *testing.T) {
				sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
					bad := map[string]string{"primary": s.A, "secondary": s.B}[role]
					c := s.Connect("w1", "g1")
					s.Write(c, '1')
					s.Must(s.BreakDisk(bad, kind, true))
					began := time.Now()
					sim.StartWrite(s, c, '2')
					if _, err := c.Status(0, 4096); err != nil {
						s.Errorf("block status gave %v", err)
					}
					if s.Write(c, '2'); time.Since(began) > 3*time.Second {
						s.Errorf("the write took %v", time.Since(began))
					}
					if u := s.Unit(); u.Copies[0] == bad {
						s.Errorf("the bad disk is the primary: %+v", u)
					}
					s.Expect(c, '2')
				})
			})
		}
	}
}

func TestRotIsRepairedAndNeverServed(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(c.Write(bytes.Join([][]byte{sim.BlockOf('1'), sim.BlockOf('2'), sim.BlockOf('3'), make([]byte, 1<<20-3*4096)}, nil), 0))
		time.Sleep(time.Minute)
		s.Rot(s.A, sim.BlockOf('1'))
		s.Expect(c, '1')
		s.Whole()

		s.Rot(s.A, sim.BlockOf('2'))
		s.Rot(s.B, sim.BlockOf('3'))
		_, err := s.Admin().Set(s.Context(), map[string]string{"scrub-every": "1m"})
		s.Must(err)
		time.Sleep(3 * time.Minute)
		s.Whole()

		s.Rot(s.A, sim.BlockOf('1'))
		s.Rot(s.B, sim.BlockOf('1'))
		s.ExpectUnavailable(c)
		_, err = s.Admin().Drain(s.Context(), s.B, true) // a move must not turn the error into data
		s.Must(err)
		time.Sleep(time.Minute)
		s.Must(s.Stop(s.A, true))
		s.ExpectUnavailable(c)
		s.Write(c, '4')
		s.Expect(c, '4')
	})
}

// A server verdict swaps roles and then moves units, all under load, and no unit is ever on one copy.
func TestSwapsAndMovesKeepTwoCopies(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		result := sim.RunSchedule(s.T, s.Cluster, chaos.Config{Seed: 1, Schedule: chaos.Schedule{
			{At: time.Second, For: time.Minute, Kind: chaos.Cut, Nodes: []string{"s2"}, Others: s.Fleet().Gateways},
		}})
		if degraded, moved := s.Decided("degrade"), s.Decided("finish-move"); degraded > 0 || moved == 0 || result.Errors > 0 {
			s.Errorf("%d approvals, %d finished moves, %d errors", degraded, moved, result.Errors)
		}
		if result.LongestStall > 100*time.Millisecond {
			s.Errorf("the longest stall was %v of virtual time", result.LongestStall)
		}
	})
}

func TestResyncTakesARottenBlockFromTheStaleCopy(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.FailDeputies()
		c := s.Connect("w1", "g1")
		s.Must(c.Write(bytes.Join([][]byte{sim.BlockOf('1'), sim.BlockOf('2'), make([]byte, 1<<20-2*4096)}, nil), 0))
		s.Must(s.Stop(s.B, true))
		s.Must(c.Write(sim.BlockOf('3'), 4096))
		s.Must(s.Stop(s.A, false)) // it forgets which blocks changed
		s.Must(s.Start(s.A))
		time.Sleep(5 * time.Second)
		s.Rot(s.A, sim.BlockOf('1'))
		s.Rot(s.A, sim.BlockOf('3'))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.Expect(c, '1')
		s.ExpectError("a read of the block whose other copy is older", c.Read(make([]byte, 4096), 4096), nbd.EIO)
	})
}

func TestServerStartsOnAFullDisk(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		for _, name := range []string{s.A, s.B} {
			s.Must(s.Stop(name, false))
			s.Must(s.BreakDisk(name, chaos.FullDisk, true))
		}
		s.Must(s.Start(s.A))
		s.Must(s.Start(s.B))
		s.Expect(c, '1')
	})
}

// With no manager to change roles, a gateway that has no one-hop route to the
// primary still serves, through a gateway that has.
func TestTwoHopsServeWithoutManagers(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		attached, detach := s.ConnectByAttach("w2")
		defer detach()
		plain, fleet := s.Connect("w1", "g1"), s.Fleet()
		s.Write(attached, '1')
		for _, name := range fleet.Managers {
			s.Must(s.Stop(name, true))
		}
		for _, server := range fleet.Servers {
			s.Must(s.Cut([][2]string{{"g1", server}}, true))
		}
		s.Must(s.Cut([][2]string{{"g2", s.A}, {"g3", s.A}}, true))
		for i, c := range []*nbdclient.Client{attached, plain, attached, plain} {
			s.Write(c, byte(i))
			s.Expect(c, byte(i))
			time.Sleep(20 * time.Second)
		}
	})
}
