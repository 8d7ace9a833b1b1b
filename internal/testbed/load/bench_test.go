package load_test

import (
	"fmt"
	"net"
	"runtime"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdtest"
)

// BenchmarkNineThousandClients offers 90,000 checked requests a second to one
// in-memory server over loopback. It needs 18,000 file descriptors.
func BenchmarkNineThousandClients(b *testing.B) {
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	h, disks := history.New(history.Light), nbdtest.Backend{}
	var clients []load.Client
	for i := range 9000 {
		name := fmt.Sprint("v", i)
		disks[name] = &nbdtest.Disk{Size: 8192}
		clients = append(clients, load.Client{Volume: h.Volume(name, false), Dial: load.Addr("tcp", l.Addr().String()),
			Workload: load.Workload{Mix: load.Small(0.7, 0.99), Depth: 4, Rate: 10}})
	}
	served := make(chan error)
	go func() { served <- (&nbd.Server{Backend: disks}).Serve(b.Context(), l) }()
	b.Cleanup(func() { must(<-served) })

	start := time.Now()
	run, err := load.Start(b.Context(), load.Config{Clients: clients})
	must(err)
	defer run.Stop()
	must(run.Connected(b.Context()))
	connected := time.Now()
	time.Sleep(5 * time.Second)
	stats := run.Window(connected, time.Now())
	must(stats.LastError)
	must(h.Check())
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(connected.Sub(start).Seconds(), "s-to-connect")
	b.ReportMetric(stats.IOPS(), "IOPS")
	b.ReportMetric(stats.P99.Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(memory.Sys)/(1<<20), "MiB")
}
