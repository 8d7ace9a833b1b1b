package hedging

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

func TestAReadOfAQuietUnitTakesNoLongerThanItsAsk(t *testing.T) {
	sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
		const trip = 6 * time.Millisecond
		writer := s.Connect("w2", "g2")
		s.Write(writer, '1')
		writer.Disconnect(s.Context())
		reader := s.Open(dial)
		s.Expect(reader, '1')
		for _, name := range append(s.Named("m"), s.A) {
			s.Net.Delay(name, trip/2)
		}
		time.Sleep(2 * time.Second)
		for range 5 {
			expectToAsk(s, reader, '1')
			s.Within(trip*3/2, "a read", func() { s.Expect(reader, '1') })
		}
		s.Write(s.Connect("w3", "g3"), '2')
		s.Expect(reader, '2')
	})
}

// The reader's gateway has guessed the receipt from before the forgotten write, so the reverted copies answer with old data.
func TestAReplyThatRestsOnAWrongGuessIsThrownAway(t *testing.T) {
	t.Parallel()
	for _, slower := range []string{"m", "s"} {
		t.Run(fmt.Sprint(slower, " answer last"), func(t *testing.T) {
			sim.Tell(t, sharedUnit, func(s *sim.Story) {
				viewer := forgetAWriteOnBoth(s)
				for _, name := range s.Named(slower) {
					s.Net.Delay(name, time.Millisecond)
				}
				expectNoOldRead(s, viewer)
			})
		})
	}
}
