package archives

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

// Every port carries 1 Gbit/s, so a row of 8 MiB takes 67 ms of a gateway's.
func TestEncodingAndRepairLeaveViewersOnTime(t *testing.T) {
	const port, size = 125_000_000, 96 * mib
	tell(t, tight, admin.NewVolume{Size: size, UnitSize: 8 * mib}, func(f *film) {
		for _, name := range append(f.Named("s"), f.Named("g")...) {
			f.Must(f.Throttle(name, port))
		}
		_, err := f.Admin().CreateSnapshot(f.Context(), admin.NewSnapshot{Volume: "v", Name: "archived"})
		f.Must(err)
		f.export = "v@archived"
		viewers := f.viewers()
		timed := func(what string, limit time.Duration, work func()) {
			var took time.Duration
			longest := f.play(func() { began := time.Now(); work(); took = time.Since(began) }, viewers...)
			f.Logf("%s took %v, and the longest wait was %v", what, took, longest)
			if longest >= frame || took > limit {
				f.Errorf("%s was too slow, or too greedy", what)
			}
		}
		timed("the encoding", 8*time.Second, f.archive)
		timed("the verification", 4*time.Second, f.expectSound)

		viewers = []*nbdclient.Client{f.open("g1"), f.open("g2")}
		f.PauseMoves(true)
		f.kill(f.holders()[8])
		f.declareLost(f.holders()[8])
		f.AddServer("s10", f.Address(f.holders()[8]).Rack)
		f.Must(f.Throttle("s10", port))
		timed("the repair", 6*time.Second, func() { f.PauseMoves(false); f.awaitSpare(3) })
	})
}
