package overload

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

var pairOfServers = sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}

// keepBusy writes small blocks at an offset, four at a time, until stop is called.
func keepBusy(s *sim.Story, c *nbdclient.Client, offset int64) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var writers sync.WaitGroup
	for i := range int64(4) {
		writers.Go(func() {
			for time.Sleep(time.Duration(i) * 7 * time.Millisecond); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if err := c.Write(sim.BlockOf('o'), offset+i*4096); err != nil {
					s.Errorf("a write to another unit: %v", err)
				}
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

// Every disk is slow, so no trial names the hung one.
func TestAHungSecondaryIsDroppedThoughItsPrimarysDiskIsBusy(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(sync.String(), func(t *testing.T) {
			sim.Tell(t, sim.Spread, func(s *sim.Story) {
				units, err := s.Admin().Placement(s.Context(), "v")
				s.Must(err)
				other := slices.IndexFunc(units, func(u admin.Unit) bool { return slices.Contains(u.Copies, s.A) && !slices.Contains(u.Copies, s.B) })
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				s.SlowDisks(sync)
				defer keepBusy(s, c, int64(other)*sim.MiB)()
				time.Sleep(5 * time.Second)
				s.Disk(s.B).HangSyncs(true)
				defer s.Disk(s.B).HangSyncs(false)
				time.AfterFunc(2*sim.Deadline, func() { s.Disk(s.B).HangSyncs(false) })
				s.Within(sim.Deadline/2+time.Second+2*sync, "the write", func() { s.Write(c, '2') })
				s.Expect(c, '2')
			})
		})
	}
}

// Slow syncs put off the primary's first refusal, so the secondary's patience must not run from that.
func TestAHungPrimaryAmongSlowDisksIsDroppedWithinHalfTheDeadline(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.SlowDisks(800 * time.Millisecond)
		for range 10 {
			s.Write(c, '1')
		}
		s.Disk(s.A).HangSyncs(true)
		defer s.Disk(s.A).HangSyncs(false)
		s.Within(sim.Deadline/2+time.Second, "the write", func() { s.Write(c, '2') })
	})
}

// The first slow write may cost a copy, since nothing is known yet of the other disk.
func TestDisksThatAreKnownToBeSlowAlikeDoNotDropEachOther(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.SlowDisks(800 * time.Millisecond)
		for range 30 {
			s.Write(c, '1')
		}
		if drops := s.Decided("drop-copy") + s.Decided("degrade"); drops > 1 {
			s.Errorf("a copy was dropped %d times", drops)
		}
	})
}

// withOneStuckWrite runs a script in which the next large write sticks on one copy, whose disk goes on with another unit's work.
func withOneStuckWrite(t *testing.T, role string, sticks time.Duration, script func(s *sim.Story, c *nbdclient.Client)) {
	t.Helper()
	sim.TellOn(t, pairOfServers, admin.NewVolume{Size: 8 * sim.MiB, UnitSize: 4 * sim.MiB}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		stop := keepBusy(s, c, 4*sim.MiB)
		defer stop()
		time.Sleep(time.Second)
		var stuck atomic.Bool
		s.Disk(map[string]string{"primary": s.A, "secondary": s.B}[role]).DelayWriteSyncs(func(name string) {
			if strings.HasPrefix(name, "data-") && !stuck.Swap(true) {
				time.Sleep(sticks)
			}
		})
		if script(s, c); !stuck.Load() {
			s.Error("no write stuck")
		}
		s.Write(c, '3')
		time.Sleep(sticks)
		stop()
		s.Whole()
		s.Must(s.CompareCopies())
		s.Expect(c, '3')
	})
}

func TestACopyWithOneStuckWriteIsDroppedThoughItsDiskDoesOtherWork(t *testing.T) {
	withOneStuckWrite(t, "secondary", 2*sim.Deadline, func(s *sim.Story, c *nbdclient.Client) {
		s.Within(sim.Deadline/2, "the write", func() { s.Must(c.Write(slices.Repeat([]byte{'2'}, sim.MiB), sim.MiB)) })
		if u := s.Unit(); !u.Degraded || u.Copies[0] == s.B {
			s.Errorf("a write is stuck on %s; the unit is %+v", s.B, u)
		}
		if units := s.Status().Units.Degraded; units != 1 {
			s.Errorf("%d units have one copy", units)
		}
	})
}

func TestAPrimaryWithOneStuckWriteGivesWay(t *testing.T) {
	withOneStuckWrite(t, "primary", 2*sim.Deadline, func(s *sim.Story, c *nbdclient.Client) {
		s.Within(sim.Deadline/2, "the write", func() { s.Must(c.Write(slices.Repeat([]byte{'2'}, sim.MiB), sim.MiB)) })
		if u := s.Unit(); !u.Degraded || u.Copies[0] != s.B {
			s.Errorf("a write is stuck on %s; the unit is %+v", s.A, u)
		}
	})
}

func TestAPrimaryWithOneStuckWriteServesOnIfNoCopyCanTakeOver(t *testing.T) {
	t.Parallel()
	readOn := func(s *sim.Story, c *nbdclient.Client) {
		for end := time.Now().Add(sim.Deadline); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			s.Within(sim.Deadline/2, "a read of another block", func() { s.Expect(c, '1') })
		}
	}
	t.Run("no leader", func(t *testing.T) {
		withOneStuckWrite(t, "primary", 2*sim.Deadline, func(s *sim.Story, c *nbdclient.Client) {
			s.WithoutManagers(func() {
				written := s.BeginWrite(c, sim.MiB, sim.MiB, '2')
				readOn(s, c)
				s.Must(written())
			})
		})
	})
	t.Run("the secondary dies", func(t *testing.T) {
		withOneStuckWrite(t, "primary", 2*sim.Deadline, func(s *sim.Story, c *nbdclient.Client) {
			written := s.BeginWrite(c, sim.MiB, sim.MiB, '2')
			time.Sleep(4 * time.Second)
			s.Must(s.Kill(s.B))
			readOn(s, c)
			s.Must(written())
			s.Must(s.Start(s.B))
		})
	})
}

// Small writes pass the large ones on both disks, as where a disk's rate is capped.
func TestLargeWritesThatAreLateOnEveryDiskCostNoCopy(t *testing.T) {
	t.Parallel()
	for name, takes := range map[string][2]time.Duration{
		"evenly":            {6 * time.Second, 6 * time.Second},
		"most on one":       {6 * time.Second, 2 * time.Second},
		"most on the other": {2 * time.Second, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, pairOfServers, admin.NewVolume{Size: 48 * sim.MiB, UnitSize: 8 * sim.MiB}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				defer keepBusy(s, c, 40*sim.MiB)()
				for i, server := range []string{s.A, s.B} {
					s.Disk(server).DelayWriteSyncs(func(name string) {
						if strings.HasPrefix(name, "data-") {
							time.Sleep(takes[i])
						}
					})
				}
				_, errs := sim.Flood(39, func(i int) error { return c.Write(slices.Repeat([]byte{'2'}, sim.MiB), int64(1+i)*sim.MiB) })
				s.Must(cmp.Or(errs...))
				s.BlamesNobody()
			})
		})
	}
}

// Each disk takes 2 MiB a second, shared among the writes that are under way.
func TestLargeWritesToEvenlyCappedDisksOnlyWait(t *testing.T) {
	sim.TellOn(t, pairOfServers, admin.NewVolume{Size: 64 * sim.MiB, UnitSize: 8 * sim.MiB}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		for _, server := range []string{s.A, s.B} {
			var writing atomic.Int64
			s.Disk(server).DelayWriteSyncs(func(name string) {
				if strings.HasPrefix(name, "data-") {
					writing.Add(1)
					defer writing.Add(-1)
					for range 10 {
						time.Sleep(time.Duration(writing.Load()) * 50 * time.Millisecond)
					}
				}
			})
		}
		_, errs := sim.Flood(63, func(i int) error { return c.Write(slices.Repeat([]byte{'2'}, sim.MiB), int64(1+i)*sim.MiB) })
		s.Must(cmp.Or(errs...))
		s.BlamesNobody()
	})
}
