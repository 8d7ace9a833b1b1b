package volumes

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

// oneServer is a manager whose only server has some bytes free, and two unfinished volumes.
type oneServer struct{ free atomic.Int64 }

var onlyUnit = []admin.Unit{{Copies: []string{"s1"}, Current: 1}}

func (m *oneServer) Call(_ context.Context, c admin.Call) (admin.Reply, error) {
	result, err := json.Marshal(map[string]any{
		"capacity":  map[string]any{"servers": []any{map[string]any{"name": "s1", "free_bytes": m.free.Load()}}},
		"placement": onlyUnit,
		"volumes":   []admin.Volume{{ID: 1, Name: "a.restoring-1"}, {ID: 2, Name: "b.restoring-2"}},
	}[c.Op])
	return admin.Reply{Result: result}, err
}

func TestOfTwoRestoresThatAreShortOfSpaceOnlyTheNewerGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		m := new(oneServer)
		m.free.Store(99)
		watch := func(id cluster.VolumeID) (*filling, chan error) {
			f := &filling{cluster: &Cluster{admin: admin.NewClient(m)}, volume: admin.Volume{ID: id}, units: onlyUnit, left: map[int]int64{0: 100}}
			ended := make(chan error, 1)
			go func() { ended <- f.watch(ctx) }()
			return f, ended
		}
		older, olderEnded := watch(1)
		_, newerEnded := watch(2)
		if err := <-newerEnded; !errors.Is(err, errNoSpace) {
			t.Fatalf("the newer restore gives %v", err)
		}
		time.Sleep(5 * time.Second)
		if !older.paused.Load() || len(olderEnded) > 0 {
			t.Fatal("the older restore does not wait for that space")
		}
		m.free.Store(100)
		if time.Sleep(time.Minute); older.paused.Load() || len(olderEnded) > 0 {
			t.Fatal("the older restore does not go on")
		}
	})
}
