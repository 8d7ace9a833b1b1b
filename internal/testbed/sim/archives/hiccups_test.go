package archives

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// amongHiccups runs some commands while one server after another stops for 30 to 100 ms, and a client writes to each unit of "v".
func (f *film) amongHiccups(commands func()) {
	ctx, stop := context.WithCancel(f.Context())
	var noise sync.WaitGroup
	defer noise.Wait()
	defer stop()
	servers, c := f.Named("s"), f.Connect("w1", "g1")
	noise.Go(func() {
		for wait.Sleep(ctx, rand.N(60*time.Millisecond)) {
			server := servers[rand.IntN(len(servers))]
			_ = f.Pause(server, true)
			time.Sleep(30*time.Millisecond + rand.N(70*time.Millisecond))
			_ = f.Pause(server, false)
		}
	})
	noise.Go(func() {
		for wait.Sleep(ctx, 5*time.Millisecond) {
			at := rand.IntN(len(f.image)/block) * block
			if err := c.Write(f.image[at:][:block], int64(at)); err != nil {
				f.Errorf("a write failed: %v", err)
			}
		}
	})
	commands()
}

// No command is repeated. Each must outwait the copies that are dropped, and soon return.
func TestNoCommandFailsAmongHiccups(t *testing.T) {
	tell(t, sim.Shape{Managers: 3, Racks: 4, Servers: 12, Gateways: 2}, admin.NewVolume{Size: 12 * mib, UnitSize: 2 * mib}, func(f *film) {
		api, ctx := f.Admin(), f.Context()
		must := func(_ any, err error) { f.Helper(); f.Must(err) }
		f.amongHiccups(func() {
			must(api.CreateSnapshot(ctx, admin.NewSnapshot{Volume: "v", Name: "s"}))
			must(api.CloneVolume(ctx, admin.NewClone{Volume: "v", Snapshot: "s", Name: "c"}))
			must(api.CreateSnapshot(ctx, admin.NewSnapshot{Volume: "c", Name: "s"}))
			must(api.FlattenVolume(ctx, "c", func(admin.Flattening) {}))
			must(api.RollBackVolume(ctx, admin.Rollback{SnapshotRef: admin.SnapshotRef{Volume: "c", Name: "s"}}))
			must(api.DeleteSnapshot(ctx, admin.SnapshotRef{Volume: "v", Name: "s"}))
			must(api.ResizeVolume(ctx, "c", 16*mib))
			must(api.SetCopies(ctx, "c", 3))
			f.archive()
			must(api.VerifyArchive(ctx, admin.ArchiveRef{Volume: "v", Name: f.listed().Name}, func(admin.Verification) {}))

			leaving := f.Unit().Copies[0]
			must(api.MaintainServers(ctx, []string{leaving}, true, false))
			must(api.MaintainServers(ctx, []string{leaving}, false, false))
			must(api.Drain(ctx, leaving, true))
			f.Await("the drain", func() bool {
				nodes, err := api.Nodes(ctx)
				return err == nil && slices.ContainsFunc(nodes, func(n admin.Node) bool {
					return n.Name == leaving && n.Copies+n.Shards+n.Spares+n.Logs+n.ClosedLogs == 0
				})
			})
			must(api.Remove(ctx, leaving))
		})
		if f.Decided("drop-copy") == 0 {
			f.Error("no hiccup cost a copy")
		}
		f.expectArchive()
		c, err := f.TryToOpen("c")
		f.Must(err)
		f.expectAll(c)
	})
}
