package consensus

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestABadSectorInTheLogNeedsNoCommand(t *testing.T) {
	for name, last := range map[string]bool{"first": false, "last": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 1, func(g *group) {
				g.commit(100)
				g.converge()
				g.kill("m1")
				d, at := g.disks["m1"], int64(0)
				if pages := d.Written(logFile); last {
					at = pages[len(pages)-1]
				}
				d.BreakSector(logFile, at, 0)
				g.start("m1")
				g.converge()
				g.kill("m2")
				g.commit(1) // needs m1
				names, _ := d.List()
				if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, logFile+".unreadable-") }) || slices.Contains(names, damagedFile) {
					t.Errorf("the folder has %v", names)
				}
			})
		})
	}
}

func TestLoneManagerRefusesAnUnreadableLog(t *testing.T) {
	simulate(t, 1, 1, func(g *group) {
		g.commit(5)
		g.kill("m1")
		g.disks["m1"].BreakSector(logFile, 0, 0)
		for range 2 { // a restart does not clear it
			g.start("m1")
			g.staysLeaderless("m1", "damaged")
			g.kill("m1")
		}
	})
}

func TestAPassingReadErrorDamagesNoLog(t *testing.T) {
	simulate(t, 1, 1, func(g *group) {
		g.commit(5)
		g.kill("m1")
		d := g.disks["m1"]
		d.FailReads(syscall.EIO)
		time.AfterFunc(5*time.Second, func() { d.FailReads(nil) })
		g.start("m1")
		g.commit(1)
	})
}
