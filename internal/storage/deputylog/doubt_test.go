package deputylog_test

import (
	"testing"
	"testing/synctest"

	"causeway/internal/base/disk"
)

// No log has a sound entry in the damaged file, and yet that file is all that shows the log to be short.
func TestDoubtOutlastsASecondRestart(t *testing.T) {
	for name, offset := range map[string]int64{"a header": 10, "a change": 100} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := start(t, disk.NewMem(1), 1<<30)
				l := p.begin(1)
				var names []string
				for len(names) < 2 {
					appendNext(l)
					synced(l)
					names, _ = p.disk.List()
				}
				p.disk.FlipBit(names[1], offset)
				for restart := 1; restart <= 2; restart++ {
					p = start(t, p.disk.Crash(), 1<<30)
					found := p.Claim(l.Name())
					p.ForgetUnclaimed()
					if synctest.Wait(); !found.InDoubt() {
						t.Fatalf("after restart %d, the shorter log passes for a whole one", restart)
					}
					if restart == 2 {
						found.Drop()
					}
					synced(p.begin(2)) // which also makes a removal durable
				}
				if _, err := p.disk.Open(names[1]); err == nil {
					t.Error("the damaged file outlasts the log")
				}
			})
		})
	}
}
