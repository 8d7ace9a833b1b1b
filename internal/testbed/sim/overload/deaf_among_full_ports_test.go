package overload

import (
	"errors"
	"slices"
	"testing"
	"time"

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

func TestAServerThatGoesDeafAmongFullPortsFailsNoRequest(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		s.Must(errors.Join(slices.Concat(deafAt(s, 3500*time.Millisecond))...))
	})
}

func TestAServerThatGoesDeafAsAnOverloadEndsFailsNoRequest(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		s.Must(errors.Join(slices.Concat(deafAt(s, 10*time.Second))...))
	})
}
