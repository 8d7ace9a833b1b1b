package e2e

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/nbdclient"
)

// BenchmarkReliefOfTenThousandUnits pauses s2, fills s3's logs with random writes of 4 KiB, kills s1 and resumes s2.
// The aim is that all units serve within 30 s, those that clients wait for first, and that s3 reads at most twice its logs.
// Run it with -benchtime 1x.
func BenchmarkReliefOfTenThousandUnits(b *testing.B) {
	b.Run("100 awaited", func(b *testing.B) { startRelief(b).measure(100) })
	b.Run("all awaited", func(b *testing.B) { startRelief(b).measure(reliefUnits) })
}

const reliefUnits, reliefUnitSize, reliefLog = 10_000, 8 << 20, 900 << 20

type reliefLab struct {
	*testing.B
	*bench.Cluster
}

func (r reliefLab) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// offsetsOf lists the units of s1 and s2 that a filter keeps.
func (r reliefLab) offsetsOf(keeps func(admin.Unit) bool) (offsets []int64) {
	units, err := r.Admin.Placement(r.Context(), "v")
	r.must(err)
	for _, u := range units {
		if !slices.Contains(u.Copies, "s3") && keeps(u) {
			offsets = append(offsets, int64(u.Index)*reliefUnitSize)
		}
	}
	return offsets
}

func (r reliefLab) connect(gateway int) *nbdclient.Client {
	c, err := nbdclient.DialTagged(r.Context(), r.Gateway(gateway).NBD, "v")
	r.must(err)
	r.Cleanup(c.Close)
	return c
}

func (r reliefLab) each(offsets []int64, together int, do func(offset int64) error) {
	var all errgroup.Group
	all.SetLimit(together)
	for _, offset := range offsets {
		all.Go(func() error { return do(offset) })
	}
	r.must(all.Wait())
}

func startRelief(b *testing.B) (r reliefLab) {
	r.B = b
	r.must(built())
	var err error
	r.Cluster, err = bench.Start(b.Context(), lab.Options{Binary: binary, Servers: 3}, history.Full)
	r.must(err)
	b.Cleanup(func() { r.must(r.Close()) })
	_, err = r.CreateVolume(b.Context(), admin.NewVolume{Name: "v", Size: 3 * reliefUnits * reliefUnitSize, UnitSize: reliefUnitSize})
	r.must(err)

	c, units := r.connect(0), r.offsetsOf(func(admin.Unit) bool { return true })
	write := func(offsets []int64, data []byte) {
		r.each(offsets, 128, func(offset int64) error { return c.Write(data, offset) })
	}
	random, scattered := rand.New(rand.NewPCG(1, 0)), make([]int64, reliefLog/4096)
	for i := range scattered {
		scattered[i] = units[random.IntN(len(units))] + (1+random.Int64N(127))*4096
	}
	write(units, stamp("before", 0))
	r.must(r.Lab.Pause("s2"))
	write(units, stamp("first", 0))
	write(scattered, stamp("later", 0))
	write(units, stamp("last", 0))
	return r
}

func (r reliefLab) readByDeputy() float64 {
	nodes, err := r.Lab.Select("s3")
	r.must(err)
	process, err := procfs.NewProc(nodes[0].PID)
	r.must(err)
	io, err := process.IO()
	r.must(err)
	return float64(io.RChar)
}

func (r reliefLab) measure(awaited int) {
	waits := func(u admin.Unit) bool { return u.Copies[0] == "s1" && u.Deputy != "" }
	units, c, readBefore := r.offsetsOf(waits), r.connect(0), r.readByDeputy()
	hopeless := len(r.offsetsOf(func(u admin.Unit) bool { return u.Deputy == "" }))
	var failures atomic.Int64
	check := func(offset int64) error {
		got, want := stamp("", 0), stamp("last", 0)
		for c.Read(got, offset) != nil && failures.Add(1) < 10*reliefUnits {
		}
		if !bytes.Equal(got, want) {
			r.Errorf("the unit at %d lacks its last write", offset)
		}
		return nil
	}

	r.ResetTimer()
	r.must(r.Lab.Kill("s1"))
	r.must(r.Lab.Resume("s2"))
	r.each(units[max(len(units)-awaited, 0):], awaited, check)
	awaitedTook := r.Elapsed()
	_, err := r.Await(r.Context(), 5*time.Minute, "every relief", func(s admin.Status) bool {
		offered := 0
		for _, w := range s.Waits {
			if strings.Contains(w.Command, "accept-loss") {
				offered += w.Units
			}
		}
		if offered > hopeless {
			r.Errorf("status offers a loss for %d units, of which only %d have no deputy", offered, hopeless)
		}
		time.Sleep(time.Second / 2)
		return s.Units.Unavailable <= hopeless && len(r.offsetsOf(waits)) == 0
	})
	r.must(err)
	r.StopTimer()
	r.ReportMetric(float64(len(units)), "units")
	r.ReportMetric(awaitedTook.Seconds(), "s-until-awaited-served")
	r.ReportMetric(float64(failures.Load()), "EIOs")
	r.ReportMetric((r.readByDeputy()-readBefore)/reliefLog, "reads/byte")
	r.each(units, 128, check)
}
