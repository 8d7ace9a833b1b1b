package sim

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
)

// Requests at any byte offset, across chunks and units, agree with a plain
// array, before and after the primary is lost and resynced.
func TestAnyOffsetMatchesAModel(t *testing.T) {
	const size = 7<<20 + 1234
	tell(t, admin.NewVolume{Size: size, UnitSize: 2<<20 + 8192}, func(s *story) {
		c, model, random := s.connect("w1", "g1"), make([]byte, size), rand.New(rand.NewPCG(1, 1))
		for i := range 600 {
			switch i {
			case 200:
				s.must(s.Stop(s.a, true))
			case 400:
				s.must(s.Start(s.a))
			}
			from := random.Int64N(size) &^ (1<<[]int{0, 0, 9, 12, 20}[random.IntN(5)] - 1)
			part := model[from:min(from+1+random.Int64N(1<<random.IntN(23)), size)]
			switch random.IntN(4) {
			case 0:
				copy(part, bytes.Repeat([]byte{byte(i) | 1}, len(part)))
				s.must(c.Write(part, from))
			case 1:
				clear(part)
				s.must(c.Zero(from, int64(len(part))))
			case 2:
				got := make([]byte, len(part))
				if s.must(c.Read(got, from)); !bytes.Equal(got, part) {
					s.Fatalf("request %d: wrong data in %d bytes at %d", i, len(part), from)
				}
			default:
				extents, err := c.Status(from, int64(len(part)))
				s.must(err)
				for _, e := range extents {
					if e.Hole && bytes.Count(part[:e.Length], []byte{0}) != int(e.Length) {
						s.Fatalf("request %d: a hole has data in it", i)
					}
					part = part[e.Length:]
				}
			}
		}
		s.whole()
	})
}

func TestResyncSendsOnlyWhatChanged(t *testing.T) {
	tell(t, admin.NewVolume{Size: 16 << 20, UnitSize: 16 << 20}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(c.Write(bytes.Repeat([]byte{1}, 16<<20), 0))
		s.must(s.Stop(s.b, true))
		for chunk := range int64(10) {
			s.must(c.Write(blockOf(2), chunk<<20))
		}
		s.must(s.Start(s.b))
		s.whole()
		// The first write was in flight at the approval, so its chunk may go whole.
		if sent := s.status().BytesResynced; sent < 10*4096 || sent > 1<<20+9*4096 {
			s.Errorf("resynced %d bytes for ten changed blocks", sent)
		}
	})
}

func TestClientsOutliveAllManagers(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1') // which makes it the owner
		for _, name := range s.Fleet().Managers {
			s.must(s.Stop(name, true))
		}
		s.must(s.Cut([][2]string{{"g1", s.a}, {s.a, s.b}}, true))
		for i := range byte(60) {
			s.write(c, i)
			s.expect(c, i)
			time.Sleep(time.Second)
		}
	})
}

func TestFullDiskGivesENOSPCAndEvictsNobody(t *testing.T) {
	for _, which := range []string{"primary", "secondary", "primary and secondary"} {
		t.Run(which, func(t *testing.T) {
			tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				fill := func(on bool) {
					for role, name := range map[string]string{"primary": s.a, "secondary": s.b} {
						if strings.Contains(which, role) {
							s.must(s.BreakDisk(name, chaos.FullDisk, on))
						}
					}
				}
				fill(true)
				var err error
				for chunk := int64(1); chunk < 64 && err == nil; chunk++ {
					err = c.Write(make([]byte, 1<<20), chunk<<20)
				}
				s.expectError("a write", err, nbd.ENOSPC)
				time.Sleep(time.Minute)
				s.expect(c, '1')
				s.expectError("a later write", c.Write(make([]byte, 1<<20), 63<<20), nbd.ENOSPC)
				if status := s.status(); status.Units.Degraded+len(status.Verdicts) > 0 || status.BytesMoved > 0 {
					s.Errorf("a full disk led to %+v and %+v", status.Units, status.Verdicts)
				}
				fill(false)
				time.Sleep(10 * time.Second)
				s.must(c.Write(make([]byte, 1<<20), 63<<20))
				s.whole()
			})
		})
	}
}

func TestNearlyFullDiskTakesOverwrites(t *testing.T) {
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20}, func(s *story) {
				c := s.connect("w1", "g1")
				s.Disk(map[string]string{"primary": s.a, "secondary": s.b}[role]).SetCapacity(48 << 20)
				time.Sleep(time.Second)
				var err error
				for chunk := int64(0); chunk < 64 && err == nil; chunk++ {
					err = c.Write(make([]byte, 1<<20), chunk<<20)
				}
				s.expectError("a write", err, nbd.ENOSPC)
				for b := range byte(50) {
					s.fill(c, 1, b)
					s.write(c, b)
				}
				s.whole()
			})
		})
	}
}

func TestHungOrFailedDiskCostsSeconds(t *testing.T) {
	for _, kind := range []chaos.Kind{chaos.HangDisk, chaos.FailDisk} {
		for _, role := range []string{"primary", "secondary"} {
			t.Run(string(kind)+" on the "+role, func(t *testing.T) {
				tell(t, admin.NewVolume{}, func(s *story) {
					bad := map[string]string{"primary": s.a, "secondary": s.b}[role]
					c := s.connect("w1", "g1")
					s.write(c, '1')
					s.must(s.BreakDisk(bad, kind, true))
					began := time.Now()
					startWrite(s, c, '2')
					if _, err := c.Status(0, 4096); err != nil {
						s.Errorf("block status gave %v", err)
					}
					if s.write(c, '2'); time.Since(began) > 3*time.Second {
						s.Errorf("the write took %v", time.Since(began))
					}
					if u := s.unit(); u.Copies[0] == bad {
						s.Errorf("the bad disk is the primary: %+v", u)
					}
					s.expect(c, '2')
				})
			})
		}
	}
}

// rot flips a bit in every stored copy of the block on one server.
func (s *story) rot(server string, content []byte) {
	s.Helper()
	d, flipped := s.Disk(server), 0
	names, err := d.List()
	s.must(err)
	page := make([]byte, len(content))
	for _, name := range names {
		f, err := d.Open(name)
		s.must(err)
		for _, at := range d.Written(name) {
			if _, err := f.ReadAt(page, at); err == nil && bytes.Equal(page, content) && strings.HasPrefix(name, "data") && d.FlipBit(name, at+99) {
				flipped++
			}
		}
		s.must(f.Close())
	}
	if flipped == 0 {
		s.Fatalf("%s has no such block in %v", server, names)
	}
}

func TestRotIsRepairedAndNeverServed(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(c.Write(bytes.Join([][]byte{blockOf('1'), blockOf('2'), blockOf('3'), make([]byte, 1<<20-3*4096)}, nil), 0))
		time.Sleep(time.Minute)
		s.rot(s.a, blockOf('1'))
		s.expect(c, '1')
		s.whole()

		s.rot(s.a, blockOf('2'))
		s.rot(s.b, blockOf('3'))
		_, err := s.Admin().Set(s.Context(), map[string]string{"scrub-every": "1m"})
		s.must(err)
		time.Sleep(3 * time.Minute)
		s.whole()

		s.rot(s.a, blockOf('1'))
		s.rot(s.b, blockOf('1'))
		s.expectUnavailable(c)
		_, err = s.Admin().Drain(s.Context(), s.b, true) // a move must not turn the error into data
		s.must(err)
		time.Sleep(time.Minute)
		s.must(s.Stop(s.a, true))
		s.expectUnavailable(c)
		s.write(c, '4')
		s.expect(c, '4')
	})
}

// A server verdict swaps roles and then moves units, all under load, and no unit is ever on one copy.
func TestSwapsAndMovesKeepTwoCopies(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		result := runSchedule(s.T, s.Cluster, chaos.Config{Seed: 1, Schedule: chaos.Schedule{
			{At: time.Second, For: time.Minute, Kind: chaos.Cut, Nodes: []string{"s2"}, Others: s.Fleet().Gateways},
		}})
		if degraded, moved := s.decided("degrade"), s.decided("finish-move"); degraded > 0 || moved == 0 || result.Errors > 0 {
			s.Errorf("%d approvals, %d finished moves, %d errors", degraded, moved, result.Errors)
		}
		if result.LongestStall > 100*time.Millisecond {
			s.Errorf("the longest stall was %v of virtual time", result.LongestStall)
		}
	})
}

func TestResyncTakesARottenBlockFromTheStaleCopy(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(c.Write(bytes.Join([][]byte{blockOf('1'), blockOf('2'), make([]byte, 1<<20-2*4096)}, nil), 0))
		s.must(s.Stop(s.b, true))
		s.must(c.Write(blockOf('3'), 4096))
		s.must(s.Stop(s.a, false)) // it forgets which blocks changed
		s.must(s.Start(s.a))
		time.Sleep(5 * time.Second)
		s.rot(s.a, blockOf('1'))
		s.rot(s.a, blockOf('3'))
		s.must(s.Start(s.b))
		time.Sleep(10 * time.Second)
		s.expect(c, '1')
		s.expectError("a read of the block whose other copy is older", c.Read(make([]byte, 4096), 4096), nbd.EIO)
	})
}

func TestServerStartsOnAFullDisk(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		for _, name := range []string{s.a, s.b} {
			s.must(s.Stop(name, false))
			s.must(s.BreakDisk(name, chaos.FullDisk, true))
		}
		s.must(s.Start(s.a))
		s.must(s.Start(s.b))
		s.expect(c, '1')
	})
}

// With no manager to change roles, a gateway that has no one-hop route to the
// primary still serves, through a gateway that has.
func TestTwoHopsServeWithoutManagers(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		attached, detach := s.attach("w2")
		defer detach()
		plain, fleet := s.connect("w1", "g1"), s.Fleet()
		s.write(attached, '1')
		for _, name := range fleet.Managers {
			s.must(s.Stop(name, true))
		}
		for _, server := range fleet.Servers {
			s.must(s.Cut([][2]string{{"g1", server}}, true))
		}
		s.must(s.Cut([][2]string{{"g2", s.a}, {"g3", s.a}}, true))
		for i, c := range []*nbdclient.Client{attached, plain, attached, plain} {
			s.write(c, byte(i))
			s.expect(c, byte(i))
			time.Sleep(20 * time.Second)
		}
	})
}
