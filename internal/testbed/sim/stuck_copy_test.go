package sim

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
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
)

var pairOfServers = Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}

// keepBusy writes small blocks at an offset, four at a time, until stop is called.
func (s *story) keepBusy(c *nbdclient.Client, offset int64) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var writers sync.WaitGroup
	for i := range int64(4) {
		writers.Go(func() {
			for time.Sleep(time.Duration(i) * 7 * ms); ctx.Err() == nil; time.Sleep(10 * ms) {
				if err := c.Write(blockOf('o'), offset+i*4096); err != nil {
					s.Errorf("a write to another unit: %v", err)
				}
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

// Every disk is slow, so no trial names the hung one.
func TestAHungSecondaryIsDroppedThoughItsPrimarysDiskIsBusy(t *testing.T) {
	for _, sync := range []time.Duration{100 * ms, 400 * ms} {
		t.Run(sync.String(), func(t *testing.T) {
			tell(t, spread, func(s *story) {
				units, err := s.Admin().Placement(s.Context(), "v")
				s.must(err)
				other := slices.IndexFunc(units, func(u admin.Unit) bool { return slices.Contains(u.Copies, s.a) && !slices.Contains(u.Copies, s.b) })
				c := s.connect("w1", "g1")
				s.write(c, '1')
				s.slowDisks(sync)
				defer s.keepBusy(c, int64(other)*mib)()
				time.Sleep(5 * time.Second)
				s.Disk(s.b).HangSyncs(true)
				defer s.Disk(s.b).HangSyncs(false)
				time.AfterFunc(2*deadline, func() { s.Disk(s.b).HangSyncs(false) })
				s.within(deadline/2+time.Second+2*sync, "the write", func() { s.write(c, '2') })
				s.expect(c, '2')
			})
		})
	}
}

// The secondary's patience runs from the primary's first refusal, which slow syncs put off too.
func TestAHungPrimaryAmongSlowDisksIsDroppedWithinHalfTheDeadline(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.slowDisks(800 * ms)
		for range 10 {
			s.write(c, '1')
		}
		s.Disk(s.a).HangSyncs(true)
		defer s.Disk(s.a).HangSyncs(false)
		began := time.Now()
		s.write(c, '2')
		known.Bug(s, known.Sometimes, time.Since(began) > deadline/2+time.Second, "the write took "+time.Since(began).String())
	})
}

// withOneStuckWrite runs a script in which the next large write sticks on one copy, whose disk goes on with another unit's work.
func withOneStuckWrite(t *testing.T, role string, sticks time.Duration, script func(s *story, c *nbdclient.Client)) {
	t.Helper()
	tellOn(t, pairOfServers, admin.NewVolume{Size: 8 * mib, UnitSize: 4 * mib}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		stop := s.keepBusy(c, 4*mib)
		defer stop()
		time.Sleep(time.Second)
		var stuck atomic.Bool
		s.Disk(map[string]string{"primary": s.a, "secondary": s.b}[role]).DelayWriteSyncs(func(name string) {
			if strings.HasPrefix(name, "data-") && !stuck.Swap(true) {
				time.Sleep(sticks)
			}
		})
		if script(s, c); !stuck.Load() {
			s.Error("no write stuck")
		}
		s.write(c, '3')
		time.Sleep(sticks)
		stop()
		s.whole()
		s.must(s.CompareCopies())
		s.expect(c, '3')
	})
}

func TestACopyWithOneStuckWriteIsDroppedThoughItsDiskDoesOtherWork(t *testing.T) {
	withOneStuckWrite(t, "secondary", 2*deadline, func(s *story, c *nbdclient.Client) {
		s.within(deadline/2, "the write", func() { s.must(c.Write(slices.Repeat([]byte{'2'}, mib), mib)) })
		if u := s.unit(); !u.Degraded || u.Copies[0] == s.b {
			s.Errorf("a write is stuck on %s; the unit is %+v", s.b, u)
		}
		if units := s.status().Units.Degraded; units != 1 {
			s.Errorf("%d units have one copy", units)
		}
	})
}

func TestAPrimaryWithOneStuckWriteGivesWay(t *testing.T) {
	withOneStuckWrite(t, "primary", 2*deadline, func(s *story, c *nbdclient.Client) {
		began := time.Now()
		s.must(c.Write(slices.Repeat([]byte{'2'}, mib), mib))
		known.Bug(s, known.Always, time.Since(began) > deadline/2, "the write took "+time.Since(began).String())
	})
}

func TestAPrimaryWithOneStuckWriteServesOnIfNoCopyCanTakeOver(t *testing.T) {
	readOn := func(s *story, c *nbdclient.Client) {
		for end := time.Now().Add(deadline); time.Now().Before(end); time.Sleep(100 * ms) {
			s.within(deadline/2, "a read of another block", func() { s.expect(c, '1') })
		}
	}
	t.Run("no leader", func(t *testing.T) {
		withOneStuckWrite(t, "primary", 2*deadline, func(s *story, c *nbdclient.Client) {
			s.withoutManagers(func() {
				written := s.beginWrite(c, mib, mib, '2')
				readOn(s, c)
				s.must(written())
			})
		})
	})
	t.Run("the secondary dies", func(t *testing.T) {
		withOneStuckWrite(t, "primary", 2*deadline, func(s *story, c *nbdclient.Client) {
			written := s.beginWrite(c, mib, mib, '2')
			time.Sleep(4 * time.Second)
			s.must(s.kill(s.b))
			readOn(s, c)
			s.must(written())
			s.must(s.Start(s.b))
		})
	})
}

// Small writes pass the large ones on both disks, as where a disk's rate is capped.
func TestLargeWritesThatAreLateOnEveryDiskCostNoCopy(t *testing.T) {
	for name, takes := range map[string][2]time.Duration{
		"evenly":            {6 * time.Second, 6 * time.Second},
		"most on one":       {6 * time.Second, 2 * time.Second},
		"most on the other": {2 * time.Second, 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			tellOn(t, pairOfServers, admin.NewVolume{Size: 48 * mib, UnitSize: 8 * mib}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				defer s.keepBusy(c, 40*mib)()
				for i, server := range []string{s.a, s.b} {
					s.Disk(server).DelayWriteSyncs(func(name string) {
						if strings.HasPrefix(name, "data-") {
							time.Sleep(takes[i])
						}
					})
				}
				_, errs := flood(39, func(i int) error { return c.Write(slices.Repeat([]byte{'2'}, mib), int64(1+i)*mib) })
				s.must(cmp.Or(errs...))
				s.blamesNobody()
			})
		})
	}
}

// Each disk takes 2 MiB a second, shared among the writes that are under way.
func TestLargeWritesToEvenlyCappedDisksOnlyWait(t *testing.T) {
	tellOn(t, pairOfServers, admin.NewVolume{Size: 64 * mib, UnitSize: 8 * mib}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		for _, server := range []string{s.a, s.b} {
			var writing atomic.Int64
			s.Disk(server).DelayWriteSyncs(func(name string) {
				if strings.HasPrefix(name, "data-") {
					writing.Add(1)
					defer writing.Add(-1)
					for range 10 {
						time.Sleep(time.Duration(writing.Load()) * 50 * ms)
					}
				}
			})
		}
		_, errs := flood(63, func(i int) error { return c.Write(slices.Repeat([]byte{'2'}, mib), int64(1+i)*mib) })
		failed := slices.ContainsFunc(errs, s.gaveEIO)
		known.Bug(s, known.Sometimes, failed || s.decided("degrade") > 0, "a write got EIO, or a healthy copy was dropped")
	})
}
