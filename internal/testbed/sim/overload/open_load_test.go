package overload

import (
	"errors"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// In these stories nodes are slow or have too much to do.

// warmedUp returns the owner of a volume, once the servers know what is usual for their links.
// The deadline is long, since these stories are not about it.
func warmedUp(s *sim.Story) *nbdclient.Client {
	_, err := s.Admin().Set(s.Context(), map[string]string{"deadline": "2m"})
	s.Must(err)
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	time.Sleep(2 * time.Second)
	return c
}

// writeAround writes 64 KiB to each unit of spread in turn, twenty times a second. All must be served.
func writeAround(s *sim.Story, c *nbdclient.Client, lasting time.Duration) {
	s.Helper()
	s.Must(errors.Join(tryAround(s, c, lasting)...))
}

func tryAround(s *sim.Story, c *nbdclient.Client, lasting time.Duration) []error {
	const every = 50 * time.Millisecond
	data := make([]byte, 64<<10)
	_, errs := sim.Flood(int(lasting/every), func(i int) error {
		time.Sleep(time.Duration(i) * every)
		return c.Write(data, int64(i)*sim.Spread.UnitSize%sim.Spread.Size)
	})
	return errs
}

// overloadPorts chokes every server's port for a time, and writes far more than they pass.
func overloadPorts(s *sim.Story, c *nbdclient.Client, lasting time.Duration) {
	s.Helper()
	s.Must(errors.Join(tryOverload(s, c, lasting)...))
}

func tryOverload(s *sim.Story, c *nbdclient.Client, lasting time.Duration) []error {
	chokeAll := func(rate int64) {
		for _, server := range s.Named("s") {
			s.Net.Choke(server, rate)
		}
	}
	chokeAll(256 << 10)
	defer time.AfterFunc(lasting, func() { chokeAll(0) }).Stop()
	return tryAround(s, c, lasting/2)
}

func TestEvenlyOverloadedPortsCostNoCopy(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		overloadPorts(s, warmedUp(s), 8*time.Second)
		s.BlamesNobody()
	})
}

func TestAnOverloadOfPortsThatOutlastsTheDeadlineCostsNoCopy(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		c := warmedUp(s)
		_, err := s.Admin().Set(s.Context(), map[string]string{"deadline": sim.Deadline.String()})
		s.Must(err)
		overloadPorts(s, c, 20*time.Second)
		s.BlamesNobody()
	})
}

func TestAServerBehindANarrowPortIsNotCalledDown(t *testing.T) {
	known.Mostly(t, func(t *testing.T, report known.Report) {
		sim.Tell(t, sim.Spread, func(s *sim.Story) {
			c := warmedUp(s)
			s.Net.Choke(s.A, 128<<10)
			writeAround(s, c, 10*time.Second)
			report(s.Decided("mark-down") > 0, "a server that runs was marked down")
		})
	})
}

func TestASlowDiskAmongModestOnesIsNamed(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		c := warmedUp(s)
		for _, server := range s.Named("s") {
			s.Disk(server).SetLatency(20 * time.Millisecond)
		}
		s.Disk(s.A).SetLatency(400 * time.Millisecond)
		writeAround(s, c, 10*time.Second)
		expectNamedSlow(s)
	})
}

func TestADiskThatIsSlowOnlyForReadsIsNamed(t *testing.T) {
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.Disk(s.A).InterceptReads(func(string, int64, int64) error {
			time.Sleep(200 * time.Millisecond)
			return nil
		})
		const reads = 50
		began := time.Now()
		for range reads {
			s.Must(c.Read(make([]byte, 4096), 0))
		}
		time.Sleep(time.Until(began.Add(reads * 200 * time.Millisecond)))
		expectNamedSlow(s)
		s.Disk(s.A).InterceptReads(nil)
		s.Await("the verdict to be lifted", func() bool { return len(s.NamedSlow()) == 0 })
	})
}

// A disk with many reads in its queue answers each one late.
func TestADiskThatIsBusyWithReadsIsNotNamed(t *testing.T) {
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		arm := make(chan struct{}, 1)
		s.Disk(s.A).InterceptReads(func(string, int64, int64) error {
			arm <- struct{}{}
			time.Sleep(10 * time.Millisecond)
			<-arm
			return nil
		})
		_, errs := sim.Flood(20, func(i int) (err error) {
			for n := 0; n < 50 && err == nil; n++ {
				err = c.Read(make([]byte, 4096), int64(i)*4096)
			}
			return err
		})
		s.Must(errors.Join(errs...))
		s.BlamesNobody()
	})
}

// expectNamedSlow wants a verdict on the first unit's primary alone.
func expectNamedSlow(s *sim.Story) {
	s.Helper()
	if named := s.NamedSlow(); !slices.Equal(named, []string{s.A}) {
		s.Errorf("%v are named slow, want %s", named, s.A)
	}
}

// Work takes no virtual time, so the managers' ports are narrow, and what they are sent stands for it. With 100 units the write takes 0.06 s.
func TestAWriteDoesNotWaitForTheTakeoverOfOtherUnits(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: 8000 * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c := warmedUp(s)
		for _, name := range s.Named("m") {
			s.Net.Throttle(name, sim.MiB)
		}
		s.Must(s.Kill(s.A))
		began := time.Now()
		s.Write(c, '2')
		took := time.Since(began)
		s.Expect(c, '2')
		if took > 500*time.Millisecond {
			s.Errorf("a write to the only unit in use waited %v", took)
		}
		s.Await("the idle units' approvals", func() bool { time.Sleep(time.Second); return s.Status().Units.Degraded == 8000 })
	})
}

// Full ports excuse a silence, but must leave time to serve the requests without a server that has died.
func TestADeathAmongFullPortsFailsNoRequest(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(2 * time.Second)
		defer time.AfterFunc(3500*time.Millisecond, func() { s.Isolate(true, s.A) }).Stop()
		overloadPorts(s, c, 8*time.Second)
		s.Await("the verdict", func() bool { return s.StateOf(s.A) == "down" })
	})
}
