package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

// deafAt overloads every port for 8 s, and makes the first unit's primary deaf at a time from the start.
// It then writes to every unit once more, and returns the results of both rounds of writes.
func deafAt(s *sim.Story, at time.Duration) (later, earlier []error) {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	time.Sleep(2 * time.Second)
	overloaded := make(chan []error)
	go func() { overloaded <- tryOverload(s, c, 8*time.Second) }()
	time.Sleep(at)
	s.Deafen(s.A)
	later = tryAround(s, c, time.Second)
	return later, <-overloaded
}

// servedUnlessLeftAlone wants every write of some rounds of tryAround served. It excuses EIO only on a unit
// that the overload has left with one current copy, on the server that then fails.
func servedUnlessLeftAlone(s *sim.Story, rounds ...[]error) {
	s.Helper()
	units, err := s.Admin().Placement(s.Context(), "v")
	s.Must(err)
	for _, errs := range rounds {
		for i, err := range errs {
			u := units[i%len(units)]
			if alone := u.Degraded && u.Copies[0] == s.A; err != nil && !alone {
				s.Errorf("write %d failed, though %s had not the only current copy of %+v: %v", i, s.A, u, err)
			}
		}
	}
	failed := s.CountEIO(slices.Concat(rounds...))
	known.Bug(s, known.Sometimes, failed > 0, fmt.Sprintf("%d writes got EIO, as %s had been left with an only copy", failed, s.A))
}

func TestAServerThatGoesDeafAmongFullPortsFailsNoRequest(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		later, earlier := deafAt(s, 3500*time.Millisecond)
		servedUnlessLeftAlone(s, later, earlier)
	})
}

func TestAServerThatGoesDeafAsAnOverloadEndsFailsNoRequest(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		failed := s.CountEIO(slices.Concat(deafAt(s, 10*time.Second)))
		known.Bug(s, known.Sometimes, failed > 0, fmt.Sprintf("%d writes got EIO before the deaf server was given up", failed))
	})
}
