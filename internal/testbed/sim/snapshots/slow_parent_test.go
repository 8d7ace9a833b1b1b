package snapshots

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// Requests step aside for a parent that is away. That must fail none whose parent is only hard to reach.
func TestAParentThatIsHardToReachFailsNoRequest(t *testing.T) {
	for name, fault := range map[string]func(*sim.Story){
		"slow disks": func(s *sim.Story) { s.SlowDisks(1500 * time.Millisecond) },
		"paused":     func(s *sim.Story) { s.Must(s.Pause(s.A, true)) },
		"cut from most": func(s *sim.Story) {
			s.CutBetween(true, []string{s.A, s.B}, append(s.Besides("s", s.A, s.B), "g1", "g2"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfAClone(t, func(s *sim.Story, open opener) {
				const clients, each = 8, 256 << 10
				want := bytes.Repeat([]byte{'p'}, clients*each)
				parent := s.Connect("w1", "g3")
				s.Must(parent.Write(want, 0))
				c := open(cloneElsewhere(s, "v"))
				s.Write(c, 'p')
				fault(s)
				var busy sync.WaitGroup
				repeat := func(step func(i int64) error) {
					busy.Go(func() {
						for i := range int64(10) {
							if err := step(i); err != nil {
								s.Error(err)
							}
						}
					})
				}
				repeat(func(int64) error { return parent.Write(sim.BlockOf('q'), 0) })
				for n := range int64(clients) {
					repeat(func(int64) error { return c.Read(make([]byte, each), n*each) })
					repeat(func(i int64) error {
						at := n*each + i*8192 + 4000
						clear(want[at : at+512])
						return c.Write(make([]byte, 512), at)
					})
				}
				busy.Wait()
				expectBytes(s, c, 0, want)
			})
		})
	}
}
