package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
)

// In these stories nodes are slow or have too much to do.

// warmedUp returns the owner of a volume, once the servers know what is usual for their links.
// The deadline is long, since these stories are not about it.
func (s *story) warmedUp() *nbdclient.Client {
	_, err := s.Admin().Set(s.Context(), map[string]string{"deadline": "2m"})
	s.must(err)
	c := s.connect("w1", "g1")
	s.write(c, '1')
	time.Sleep(2 * time.Second)
	return c
}

// writeAround writes 64 KiB to each unit of spread in turn, twenty times a second. All must be served.
func (s *story) writeAround(c *nbdclient.Client, lasting time.Duration) {
	s.Helper()
	s.must(errors.Join(s.tryAround(c, lasting)...))
}

func (s *story) tryAround(c *nbdclient.Client, lasting time.Duration) []error {
	const every = 50 * time.Millisecond
	data := make([]byte, 64<<10)
	_, errs := flood(int(lasting/every), func(i int) error {
		time.Sleep(time.Duration(i) * every)
		return c.Write(data, int64(i)*spread.UnitSize%spread.Size)
	})
	return errs
}

// overloadPorts chokes every server's port for a time, and writes far more than they pass.
func (s *story) overloadPorts(c *nbdclient.Client, lasting time.Duration) {
	s.Helper()
	s.must(errors.Join(s.tryOverload(c, lasting)...))
}

func (s *story) tryOverload(c *nbdclient.Client, lasting time.Duration) []error {
	chokeAll := func(rate int64) {
		for _, server := range s.named("s") {
			s.Net.Choke(server, rate)
		}
	}
	chokeAll(256 << 10)
	defer time.AfterFunc(lasting, func() { chokeAll(0) }).Stop()
	return s.tryAround(c, lasting/2)
}

// shouldKeepEveryCopy excuses the approvals that an even overload leads to, but no slow verdict.
func (s *story) shouldKeepEveryCopy() {
	s.Helper()
	if slow := s.decided("sideline"); slow > 0 {
		s.Errorf("there were %d slow verdicts", slow)
	}
	approvals := s.decided("degrade")
	known.Bug(s, known.Sometimes, approvals > 0, fmt.Sprintf("copies no slower than their partners were dropped by %d degraded-write approvals", approvals))
}

func TestEvenlyOverloadedPortsCostNoCopy(t *testing.T) {
	tell(t, spread, func(s *story) {
		s.overloadPorts(s.warmedUp(), 8*time.Second)
		s.shouldKeepEveryCopy()
	})
}

func TestAnOverloadOfPortsThatOutlastsTheDeadlineCostsNoCopy(t *testing.T) {
	tell(t, spread, func(s *story) {
		c := s.warmedUp()
		_, err := s.Admin().Set(s.Context(), map[string]string{"deadline": deadline.String()})
		s.must(err)
		s.overloadPorts(c, 20*time.Second)
		s.shouldKeepEveryCopy()
	})
}

func TestAServerBehindANarrowPortIsNotCalledDown(t *testing.T) {
	tell(t, spread, func(s *story) {
		c := s.warmedUp()
		s.Net.Choke(s.a, 128<<10)
		s.writeAround(c, 10*time.Second)
		known.Bug(s, known.Sometimes, s.decided("mark-down") > 0, "a server that runs was marked down")
	})
}

func TestASlowDiskAmongModestOnesIsNamed(t *testing.T) {
	tell(t, spread, func(s *story) {
		c := s.warmedUp()
		for _, server := range s.named("s") {
			s.Disk(server).SetLatency(20 * time.Millisecond)
		}
		s.Disk(s.a).SetLatency(400 * time.Millisecond)
		s.writeAround(c, 10*time.Second)
		s.expectNamedSlow()
	})
}

func TestADiskThatIsSlowOnlyForReadsIsNamed(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		s.Disk(s.a).InterceptReads(func(string, int64, int64) error {
			time.Sleep(200 * time.Millisecond)
			return nil
		})
		const reads = 50
		began := time.Now()
		for range reads {
			s.must(c.Read(make([]byte, 4096), 0))
		}
		time.Sleep(time.Until(began.Add(reads * 200 * time.Millisecond)))
		s.expectNamedSlow()
		s.Disk(s.a).InterceptReads(nil)
		s.await("the verdict to be lifted", func() bool { return len(s.namedSlow()) == 0 })
	})
}

// A disk with many reads in its queue answers each one late.
func TestADiskThatIsBusyWithReadsIsNotNamed(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		arm := make(chan struct{}, 1)
		s.Disk(s.a).InterceptReads(func(string, int64, int64) error {
			arm <- struct{}{}
			time.Sleep(10 * time.Millisecond)
			<-arm
			return nil
		})
		_, errs := flood(20, func(i int) (err error) {
			for n := 0; n < 50 && err == nil; n++ {
				err = c.Read(make([]byte, 4096), int64(i)*4096)
			}
			return err
		})
		s.must(errors.Join(errs...))
		s.blamesNobody()
	})
}

// expectNamedSlow wants a verdict on the first unit's primary alone.
func (s *story) expectNamedSlow() {
	s.Helper()
	if named := s.namedSlow(); !slices.Equal(named, []string{s.a}) {
		s.Errorf("%v are named slow, want %s", named, s.a)
	}
}

// Work takes no virtual time, so the managers' ports are narrow, and what they are sent stands for it. With 100 units the write takes 0.06 s.
func TestAWriteDoesNotWaitForTheTakeoverOfOtherUnits(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: 8000 * mib, UnitSize: mib}, func(s *story) {
		c := s.warmedUp()
		for _, name := range s.named("m") {
			s.Net.Throttle(name, mib)
		}
		s.must(s.kill(s.a))
		began := time.Now()
		s.write(c, '2')
		took := time.Since(began)
		s.expect(c, '2')
		if took > 500*time.Millisecond {
			s.Errorf("a write to the only unit in use waited %v", took)
		}
		s.await("the idle units' approvals", func() bool { time.Sleep(time.Second); return s.status().Units.Degraded == 8000 })
	})
}

// Full ports excuse a silence, but must leave time to serve the requests without a server that has died.
func TestADeathAmongFullPortsFailsNoRequest(t *testing.T) {
	tell(t, spread, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		time.Sleep(2 * time.Second)
		defer time.AfterFunc(3500*time.Millisecond, func() { s.isolate(true, s.a) }).Stop()
		s.servedUnlessLeftAlone(s.tryOverload(c, 8*time.Second))
		s.await("the verdict", func() bool { return s.stateOf(s.a) == "down" })
	})
}
