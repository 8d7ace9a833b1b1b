package placement

import (
	"fmt"
	"testing"
	"time"
)

// setAt changes trash-for while the leader's clock shows some hour.
func (f *fixture) setAt(hour time.Duration, value string) {
	f.t.Helper()
	f.stamp.Wall = int64(hour * time.Hour)
	f.must(Command{Set: map[string]string{"trash-for": value}})
}

func TestOfASettingThatBothHistoriesChangedTheLaterHolds(t *testing.T) {
	for _, gaps := range [][2]uint64{{0, 1000}, {1000, 0}} {
		t.Run(fmt.Sprint(gaps), func(t *testing.T) {
			f := newFixture(t, 2, 4, 1)
			backup := f.Snapshot()
			f.restartManagers(gaps[0])
			f.setAt(1, "1h")
			d := f.disks()
			if err := f.Restore(backup); err != nil {
				t.Fatal(err)
			}
			f.restartManagers(gaps[1])
			f.setAt(3, "2h")
			d["s2"] = f.disks()["s2"]
			f.setAt(0, "720h") // the clock has jumped back, which does not change the order within a history
			d["s3"] = f.disks()["s3"]
			f.restore(backup, d)
			if got := f.p.Settings.TrashFor; got != 720*time.Hour {
				t.Errorf("trash-for is %v", got)
			}
		})
	}
}
