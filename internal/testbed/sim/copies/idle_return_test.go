package copies

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
)

// returnUnderAVerdict has B given up, and answer again while the verdict stands.
func returnUnderAVerdict(s *sim.Story) {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	time.Sleep(3 * verdictTime)
	s.Must(s.Pause(s.B, true))
	s.Write(c, '2')
	time.Sleep(200 * time.Millisecond)
	s.Must(s.Pause(s.B, false))
	time.Sleep(400 * time.Millisecond)
}

func TestIdleUnitsDoNotPollAServerThatIsBack(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		sentInHalfASecond := func() int64 {
			before := s.Net.Sent(s.A, s.B)
			time.Sleep(500 * time.Millisecond)
			return s.Net.Sent(s.A, s.B) - before
		}
		returnUnderAVerdict(s)
		underTheVerdict := sentInHalfASecond()
		if len(s.Status().Verdicts) == 0 {
			s.Fatal("the verdict has gone already")
		}
		time.Sleep(3 * verdictTime)
		atRest := sentInHalfASecond()
		if underTheVerdict > 3*atRest {
			s.Errorf("the survivor sent %d bytes under the verdict, and %d at rest", underTheVerdict, atRest)
		}
	})
}

// No second verdict tells them.
func TestIdleUnitsGoOnWithoutAServerThatIsLostAgainUnderItsVerdict(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		returnUnderAVerdict(s)
		s.Must(s.Stop(s.B, true))
		time.Sleep(verdictTime + lastingAbsence)
		if u, verdicts := unitCounts(s), s.Decided("mark-down"); u.Degraded != idleUnits || verdicts != 1 {
			s.Errorf("after %d verdicts the units are %+v", verdicts, u)
		}
	})
}

// Its partner hears of the new process, and sends its Opens, while the server still waits for its records.
func TestIdleUnitsDoNotKeepAskingAServerThatIsSlowToStart(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		time.Sleep(3 * verdictTime)
		costOfARestart := func(damage simnet.Damage) int64 {
			before := s.Net.Sent(s.A, s.B)
			s.Must(s.Kill(s.B))
			for _, manager := range s.Named("m") {
				s.Net.Impair(manager, s.B, damage)
			}
			s.Must(s.Start(s.B))
			time.Sleep(verdictTime)
			s.Whole()
			return s.Net.Sent(s.A, s.B) - before
		}
		quick, slow := costOfARestart(simnet.Damage{}), costOfARestart(simnet.Damage{MaxPacket: 20_000})
		if slow > 10*quick {
			s.Errorf("its partner sent %d bytes, and %d at a quick start", slow, quick)
		}
	})
}
