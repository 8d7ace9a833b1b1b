package overload

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

const limitedRead = 32 << 10

func setLimit(s *sim.Story, l admin.Limit) {
	s.Helper()
	_, err := s.Admin().SetLimit(s.Context(), "v", l)
	s.Must(err)
	time.Sleep(time.Second) // for an attach's heartbeat
}

// readRates has clients read all that they can, and returns the requests a second of each.
func readRates(s *sim.Story, clients ...*nbdclient.Client) (rates []float64) {
	const depth, seconds = 8, 5
	ctx, cancel := context.WithTimeout(s.Context(), seconds*time.Second)
	defer cancel()
	counts := make([]atomic.Int64, len(clients))
	var readers sync.WaitGroup
	for i := range depth * len(clients) {
		c, count, room := clients[i/depth], &counts[i/depth], make([]byte, limitedRead)
		readers.Go(func() {
			for ctx.Err() == nil {
				next := time.After(20 * time.Millisecond) // so 400 a second with no limit
				if err := c.Read(room, 0); err != nil {
					s.Error(err)
				}
				if ctx.Err() == nil {
					count.Add(1)
				}
				<-next
			}
		})
	}
	readers.Wait()
	for i := range counts {
		rates = append(rates, float64(counts[i].Load())/seconds)
	}
	return rates
}

func expectRates(s *sim.Story, got []float64, want ...float64) {
	s.Helper()
	var all, allWanted float64
	for i := range want {
		all, allWanted = all+got[i], allWanted+want[i]
		if got[i] < 0.75*want[i] || got[i] > 1.25*want[i] {
			s.Fatalf("the clients made %.0f requests a second, want %.0f", got, want)
		}
	}
	if all < 0.95*allWanted || all > 1.07*allWanted {
		s.Fatalf("the clients made %.0f requests a second in all, want %.0f", all, allWanted)
	}
}

func TestALimitCapsBytesAndRequestsOnAnOpenConnection(t *testing.T) {
	sim.EitherWay(t, sim.OneUnit, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		setLimit(s, admin.Limit{Rate: 100 * limitedRead, IOPS: 200})
		expectRates(s, readRates(s, c), 100)
		setLimit(s, admin.Limit{Rate: 100 * limitedRead, IOPS: 50})
		expectRates(s, readRates(s, c), 50)
		setLimit(s, admin.Limit{})
		expectRates(s, readRates(s, c), 400)
	})
}

func TestClientsOfAllGatewaysShareALimit(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		attached, detach := s.ConnectByAttach("w3")
		defer detach()
		clients := []*nbdclient.Client{s.Tagged(s.Dial("w1", "g1"), "one"), s.Tagged(s.Dial("w2", "g2"), "two"), attached}
		setLimit(s, admin.Limit{Rate: 300 * limitedRead})
		expectRates(s, readRates(s, clients...), 100, 100, 100)
		expectRates(s, readRates(s, clients[1]), 300)
		setLimit(s, admin.Limit{Client: "/one", IOPS: 20})
		expectRates(s, readRates(s, clients...), 20, 140, 140)
		setLimit(s, admin.Limit{})
		setLimit(s, admin.Limit{Client: "w3", IOPS: 60})
		second, detach := s.ConnectByAttach("w3+b")
		defer detach()
		expectRates(s, readRates(s, append(clients, second)...), 20, 400, 30, 30)
	})
}

func TestALimitOutlastsTheServerThatAddsItUp(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		first, second := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		setLimit(s, admin.Limit{IOPS: 200})
		s.Must(s.Kill(s.A))
		s.Write(first, 'a')
		expectRates(s, readRates(s, first, second), 100, 100)
	})
}

// beginWrites writes the bytes from 1 on to one block.
func beginWrites(s *sim.Story, c *nbdclient.Client, count byte) (outcomes []func() error) {
	for b := range count {
		outcomes = append(outcomes, s.BeginWrite(c, 0, 4096, b+1))
	}
	return outcomes
}

func TestAWaitForALimitIsNoPartOfTheDeadline(t *testing.T) {
	sim.EitherWay(t, sim.OneUnit, func(s *sim.Story, dial load.Dialer) {
		const writes = 40
		c := s.Open(dial)
		setLimit(s, admin.Limit{IOPS: 1})
		began := time.Now()
		for _, outcome := range beginWrites(s, c, writes) {
			s.Must(outcome())
		}
		if took := time.Since(began); took < (writes-2)*time.Second {
			s.Errorf("the writes took only %v", took)
		}
		s.Expect(c, writes)
		s.BlamesNobody()
	})
}

func TestWritesKeepTheirOrderAndGoAtOnceWhenALimitIsLifted(t *testing.T) {
	sim.EitherWay(t, sim.OneUnit, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		setLimit(s, admin.Limit{Rate: 64 << 10})
		s.Must(s.BeginWrite(c, 0, sim.MiB, 'a')()) // which takes 16 s to pay for
		outcomes := beginWrites(s, c, 40)
		s.Within(2*time.Second, "the writes", func() {
			setLimit(s, admin.Limit{})
			for _, outcome := range outcomes {
				s.Must(outcome())
			}
		})
		s.Expect(c, 40)
	})
}

func TestLimitedWritesOfALostConnectionNeverLand(t *testing.T) {
	sim.EitherWay(t, sim.OneUnit, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, 'a')
		setLimit(s, admin.Limit{IOPS: 1})
		beginWrites(s, c, 20)
		time.Sleep(time.Second / 2)
		c.Close()
		s.Within(4*time.Second, "the next connection's write", func() {
			c = s.Open(dial)
			s.Write(c, 'b')
		})
		time.Sleep(5 * time.Second)
		s.Expect(c, 'b')
	})
}

func TestLimitedWritesOfAnOwnerThatWasReleasedNeverLand(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		old := s.Tagged(s.Dial("w1", "g1"), "old")
		s.Write(old, 'a')
		setLimit(s, admin.Limit{Client: "/old", IOPS: 1})
		outcomes := beginWrites(s, old, 8)
		s.Release(false)
		next := s.Connect("w2", "g2")
		s.Write(next, 'b')
		if outcomes[len(outcomes)-1]() == nil {
			s.Error("the old owner's last write succeeded")
		}
		s.Expect(next, 'b')
	})
}
