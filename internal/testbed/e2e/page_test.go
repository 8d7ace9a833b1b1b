package e2e

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/browser"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/nbdclient"
)

// openAsViewer shows the page of a `causeway web` whose directory has only a viewer's credential.
func (r *rig) openAsViewer() *browser.Tab {
	return browser.Open(r.T, r.serveWeb("--dir", r.viewersDirectory()))
}

func (r *rig) viewersDirectory() string {
	r.do("credential issue viewer eye")
	file, err := os.ReadFile(filepath.Join(r.Lab.Dir(), "cluster.toml"))
	r.must(err)
	dir := r.TempDir()
	file = fmt.Appendf(nil, "admin_credential = %q\n%s", filepath.Join(r.Lab.Dir(), "credentials", "eye.pem"), file)
	r.must(os.WriteFile(filepath.Join(dir, "cluster.toml"), file, 0o600))
	return dir
}

// keepAsking has a client keep so many requests in flight, whatever their answers, until the test ends or stop is called.
func (r *rig) keepAsking(gateway int, export string, depth int, request func(c *nbdclient.Client, turn int64) error) (stop func()) {
	c, err := nbdclient.Dial(r.Context(), "tcp", r.Gateway(gateway).NBD, export)
	r.must(err)
	ctx, cancel := context.WithCancel(r.Context())
	var askers sync.WaitGroup
	for range depth {
		askers.Go(func() {
			for turn := int64(0); wait.Sleep(ctx, 20*time.Millisecond); turn++ {
				_ = request(c, turn)
			}
		})
	}
	stop = sync.OnceFunc(func() {
		cancel()
		c.Close()
		askers.Wait()
	})
	r.Cleanup(stop)
	return stop
}

func readsOf(size int) func(*nbdclient.Client, int64) error {
	return func(c *nbdclient.Client, _ int64) error { return c.Read(make([]byte, size), 0) }
}

// Each fault lasts until the page has shown it, so a slow machine only makes these tests longer.

func TestThePageNamesTheVictimAndTheCauseOfAFloodAndOfAnOutage(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.create(admin.NewVolume{Name: "masters", Size: 1 << 20, UnitSize: 1 << 20})
	data := bytes.Repeat(stamp("masters", 0), 256)
	r.must(r.connect(0, "masters").Write(data, 0))
	page := r.openAsViewer()

	r.must(r.Lab.Throttle("servers", 4<<20))
	// Its reads are so large that they are late however well the flood gives way.
	stopViewer := r.keepAsking(0, "masters/view1", 1, readsOf(1<<20))
	stopFlood := r.keepAsking(1, "masters/farm7", 32, readsOf(256<<10))
	page.Shows("hurt", "/view1 on masters")
	page.Shows("busiest", "/farm7 on masters", "asks for more than it can get")
	page.Shows("charts", "clients hurt")
	stopFlood()
	r.must(r.Lab.Throttle("servers", 0))

	r.must(r.Lab.Kill("servers"))
	page.Shows("headline", "1 unit cannot be served")
	page.Shows("hurt", "/view1 on masters", " error")
	page.Shows("troubles", "s1")
	page.Visit("volumes?search=view1")
	page.Shows("volume-list", "masters unavailable")
	stopViewer()
	r.restart("servers")

	r.must(r.Lab.Kill(r.calm().Leader))
	page.Visit("incidents?search=no-leader")
	page.Shows("incident-list", "The managers had no leader")
	page.Visit("incidents?search=view1+outage")
	page.Shows("incident-list", "1 unit could not be served", "/view1 masters")
	page.Shows("last-harm", "in the last hour")
}

func TestThePageNamesTheVictimAndTheCauseOfAFullDisk(t *testing.T) {
	r := newRigWith(t, lab.Options{Racks: 2, Servers: 2, Gateways: 1, Capacity: 512 << 20})
	r.create(admin.NewVolume{Name: "dailies", Size: 1 << 30})
	page := r.openAsViewer()
	data := bytes.Repeat(stamp("dailies", 0), 1024)
	r.keepAsking(0, "dailies/ingest", 1, func(c *nbdclient.Client, turn int64) error { return c.Write(data, turn%256<<22) })
	page.Shows("headline", "Requests are failing for 1 client, and a server is full")
	page.Shows("hurt", "failing/ingest on dailies")
	page.Visit("incidents?search=full+ingest")
	page.Shows("incident-list", "ran out of space", "/ingest dailies")
	page.Visit("volumes")
	page.Shows("volume-list", "dailies out of room")
	page.Visit("capacity")
	page.Shows("fullest", " full r")
	page.Shows("room", "2.0 GiB · 200%")
	page.Shows("racks", "too few racks")
}
