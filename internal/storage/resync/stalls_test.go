package resync

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestOnlyACopyWithoutProgressIsCalledStalled(t *testing.T) {
	const seconds = 60
	for name, c := range map[string]struct {
		other   func(second int64) wire.CopyProgress // beside unit 1, which waits
		stalled bool
	}{
		"another goes up and down":   {func(n int64) wire.CopyProgress { return wire.CopyProgress{Unit: 2, To: 1, Left: (n + 1) % 3} }, true},
		"another advances":           {func(n int64) wire.CopyProgress { return wire.CopyProgress{Unit: 2, To: 1, Left: seconds - n/8} }, false},
		"another advances elsewhere": {func(n int64) wire.CopyProgress { return wire.CopyProgress{Unit: 2, To: 2, Left: seconds - n} }, true},
		"newer ones come and go":     {func(n int64) wire.CopyProgress { return wire.CopyProgress{Unit: cluster.UnitID(2 + n), To: 1} }, true},
	} {
		var s Stalls
		var told []wire.CopyStall
		for second := range int64(seconds + 1) {
			other := c.other(second)
			other.Joined, other.Compared = 1, true
			behind := []wire.CopyStall{{Unit: 1, To: 1}, {Unit: other.Unit, To: other.To}}
			if second < 2 {
				behind = behind[:1]
			}
			told = s.Note(time.Unix(second, 0), behind, []wire.CopyProgress{other}, time.Hour)
		}
		if c.stalled != (len(told) > 0) || c.stalled && told[0] != (wire.CopyStall{Unit: 1, To: 1, For: seconds * time.Second}) {
			t.Errorf("%s: the stalls are %v", name, told)
		}
	}
}
