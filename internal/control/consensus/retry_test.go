package consensus

import (
	"syscall"
	"testing"
	"time"

	"causeway/internal/base/disk"
)

func TestManagersOutlastAShortage(t *testing.T) {
	for name, fault := range map[string]func(*disk.Mem){
		"descriptors": func(d *disk.Mem) { d.FailOpens(syscall.EMFILE) },
		"room":        func(d *disk.Mem) { d.SetCapacity(d.Used()) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 1, func(g *group) {
				old := g.converge()
				for _, d := range g.disks {
					fault(d)
				}
				g.eventually(time.Minute, "the log waits", func() bool {
					g.try(g.leader(), 100*time.Millisecond)
					return old.Shortage() != nil
				})
				time.Sleep(10 * time.Second)
				for _, d := range g.disks {
					d.FailOpens(nil)
					d.SetCapacity(1 << 40)
				}
				g.commit(1)
				g.converge()
				if old.Err() != nil || old.Shortage() != nil {
					t.Errorf("afterwards the errors are %v and %v", old.Err(), old.Shortage())
				}
			})
		})
	}
}
