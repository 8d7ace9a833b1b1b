package copies

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The power fails before the managers' log has the last writes, the primary's disk is lost, and one of those writes rots on the deputy.
func TestALogWithARottenChangeGivesNoRelief(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		rotten       byte
		back, length int // the bytes that rot begin so far before that write's data
		want, kept   byte
	}{
		"sound":          {'x', 0, 1, '6', 0},
		"rotten":         {'4', 0, 1, sim.Failing, '3'},
		"rotten header":  {'4', 512, 512, sim.Failing, '2'},
		"the last write": {'6', 0, 1, sim.Failing, '5'},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				client := s.Connect("w1", "g1")
				s.Write(client, '1')
				s.Isolate(true, s.B)
				s.Write(client, '2')
				time.Sleep(4 * time.Second)
				deputy := s.Deputy()
				for _, b := range []byte("3456") {
					s.Write(client, b)
				}
				s.PowerCut(s.A, func() {
					s.Isolate(false, s.B)
					for _, file := range s.DeputyFiles(deputy) {
						data, err := disk.ReadFile(s.Disk(deputy), file)
						s.Must(err)
						if at := bytes.Index(data, sim.BlockOf(c.rotten)); at >= 0 {
							copy(data[at-c.back:], make([]byte, c.length))
						}
						s.Must(disk.WriteFile(s.Disk(deputy), file, data))
					}
				})
				s.GiveUpDisk(s.A)
				time.Sleep(10 * time.Second)
				s.ExpectAt(s.Connect("w2", "g2"), map[int64]byte{0: c.want})
				if c.want == sim.Failing {
					s.AcceptLoss(s.B)
					s.ExpectAt(s.Connect("w3", "g2"), map[int64]byte{0: c.kept})
				}
			})
		})
	}
}
