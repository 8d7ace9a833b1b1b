package consensus

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/base/disk"
)

func TestAReleaseHidesNoManagerWithAnotherLog(t *testing.T) {
	for name, heard := range map[string][]string{"beside the others": {"m2", "m3"}, "while it is alone": nil} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, 1, func(g *group) {
				g.converge()
				g.kill(g.names...)
				g.disks["m1"] = disk.NewMem(1)
				if err := Seed(g.disks["m1"], g.founders, nil); err != nil {
					g.t.Fatal(err)
				}
				g.start(append(heard, "m1")...)
				time.Sleep(5 * time.Second)
				err := g.process("m1").Release(g.t.Context())
				if refused := err != nil; refused != (heard != nil) {
					g.t.Errorf("its release gave %v", err)
				}
				if heard == nil {
					g.start("m2", "m3")
					time.Sleep(5 * time.Second)
				}
				for _, other := range []string{"m2", "m3"} {
					if err := g.process(other).Release(g.t.Context()); err != nil {
						g.t.Fatal(err)
					}
				}
				g.commit(1)
				time.Sleep(5 * time.Second)
				if waiting := g.process("m1").Status().Waiting; !strings.Contains(waiting, "another cluster") {
					g.t.Errorf("it stores nothing, and says %q", waiting)
				}
			})
		})
	}
}
