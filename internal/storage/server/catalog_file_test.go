package server

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"syscall"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// cataloguer is a server that only keeps its catalog.
type cataloguer struct {
	*Server
	t         *testing.T
	directory *disk.Mem
	random    *rand.Rand
	epoch     cluster.Epoch
}

func newCataloguer(t *testing.T, seed uint64) *cataloguer {
	c := &cataloguer{t: t, directory: disk.NewMem(seed), random: rand.New(rand.NewPCG(seed, 0))}
	st, err := store.Open(disk.NewMem(seed), store.Options{})
	c.must(err)
	t.Cleanup(func() { _ = st.Close() })
	c.Server = &Server{id: 1, store: st, units: map[cluster.UnitID]*unit{}, strays: map[cluster.UnitID]stray{},
		droppedIn: map[cluster.UnitID]cluster.Epoch{}}
	c.catalog, err = openCatalog(t.Context(), c.directory)
	c.must(err)
	return c
}

func (c *cataloguer) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// tell is a delta that ends some units' replicas, and gives each a new one if it is still held.
func (c *cataloguer) tell(held bool, ids ...cluster.UnitID) {
	c.epoch++
	d := &cluster.Delta{Epoch: c.epoch, Done: []cluster.Done{{Request: cluster.Nonce(c.epoch), Epoch: c.epoch}}}
	for _, id := range ids {
		c.withUnit(id, (*replica.Replica).Remove)
		if held {
			rec := cluster.Unit{ID: id, Epoch: c.epoch, Primary: 2, Secondary: 1, Target: 3 * cluster.NodeID(c.random.IntN(2)),
				InUse: c.random.Int64N(2), LostAt: cluster.Epoch(c.random.IntN(2))}
			c.place(replica.RecordOf(rec, nil)).do(func(*replica.Replica) {})
		}
		d.Described = append(d.Described, cluster.Description{Volume: cluster.Volume{ID: id.Volume(), Name: fmt.Sprint(c.epoch)}})
	}
	c.catalog.note(&member.View{Epoch: c.epoch}, d)
}

func (c *cataloguer) tellAtRandom() {
	for range 1 + c.random.IntN(4) {
		c.tell(c.random.IntN(2) == 0, cluster.UnitOf(cluster.VolumeID(1+c.random.IntN(5)), c.random.IntN(3)))
	}
}

func (c *cataloguer) found(directory *disk.Mem) *savedCatalog {
	next, err := openCatalog(c.t.Context(), directory)
	c.must(err)
	return next.found
}

// whole returns what a file that is written anew would hold, and leaves the real one as it is.
func (c *cataloguer) whole() *savedCatalog {
	file, elsewhere := c.catalog.file, disk.NewMem(1)
	c.catalog.wantRewrite()
	c.must(c.writeCatalog(elsewhere))
	c.catalog.file = file
	return c.found(elsewhere)
}

func (c *cataloguer) file() []byte {
	data, err := disk.ReadFile(c.directory, catalogFile)
	c.must(err)
	header := len(catalogHeader{}.encode())
	return data[:header+int(binary.LittleEndian.Uint64(data[len(catalogMagic):]))] // the rest is room
}

// The power is cut at every step of every save. Some saves write the file anew, and some fail.
func TestAPowerCutLeavesTheLastCatalogOrALaterOne(t *testing.T) {
	for seed := range uint64(8) {
		c := newCataloguer(t, seed)
		var cuts []*disk.Mem
		c.directory.Observe(func() { cuts = append(cuts, c.directory.Crash(), c.directory.Crash()) })
		allowed := []*savedCatalog{nil}
		for range 60 {
			c.tellAtRandom()
			switch c.random.IntN(10) {
			case 0:
				c.catalog.wantRewrite()
			case 1:
				c.directory.FailSyncs(syscall.EIO)
			}
			err := c.writeCatalog(c.directory)
			c.directory.FailSyncs(nil)
			allowed = append(allowed, c.whole())
			for _, cut := range cuts {
				c.expectOneOf(cut, allowed)
			}
			cuts = nil
			if err == nil {
				allowed = allowed[len(allowed)-1:]
				c.expectOneOf(c.directory.Crash(), allowed)
			}
		}
	}
}

func (c *cataloguer) expectOneOf(directory *disk.Mem, allowed []*savedCatalog) {
	c.t.Helper()
	found := c.found(directory)
	for _, want := range allowed {
		if reflect.DeepEqual(found, want) {
			return
		}
	}
	c.t.Fatalf("in epoch %d the disk has\n%+v, want at least\n%+v", c.epoch, found, allowed[0])
}

// An earlier catalog may list copies whose data has since been deleted.
func TestRotNeverBringsBackAnEarlierCatalog(t *testing.T) {
	c := newCataloguer(t, 1)
	for range 3 {
		c.tellAtRandom()
		c.must(c.writeCatalog(c.directory))
	}
	file := c.file()
	for bit := range 8 * len(file) {
		flipped := bytes.Clone(file)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, file[:bit/8]} {
			if found, err := parseCatalog(damaged); found != nil || err != nil {
				t.Fatalf("damage at byte %d of %d gives %+v, %v", bit/8, len(file), found, err)
			}
		}
	}
}

func TestACatalogThatWasRemovedOrPutBackIsWrittenAnew(t *testing.T) {
	c := newCataloguer(t, 1)
	c.must(c.writeCatalog(c.directory))
	first := c.file()
	for _, meddle := range []func() error{
		func() error { return c.directory.Remove(catalogFile) },
		func() error { return disk.WriteFile(c.directory, catalogFile, first) },
	} {
		c.must(meddle())
		c.tellAtRandom()
		c.must(c.writeCatalog(c.directory))
		c.expectOneOf(c.directory.Crash(), []*savedCatalog{c.whole()})
	}
}

func TestASaveCostsWhatHasChanged(t *testing.T) {
	c := newCataloguer(t, 1)
	for i := range 10_000 {
		c.tell(true, cluster.UnitOf(cluster.VolumeID(1+i/10), i%10))
	}
	c.must(c.writeCatalog(c.directory))
	header := len(catalogHeader{}.encode())
	before := c.file()[header:]
	c.tell(true, cluster.UnitOf(5000, 0))
	c.must(c.writeCatalog(c.directory))
	added, appended := bytes.CutPrefix(c.file()[header:], before)
	if !appended || len(added) > cluster.BlockSize {
		t.Errorf("one more unit wrote %d bytes, beside %d", len(added), len(before))
	}
	if found := c.found(c.directory); len(found.Standings) != 10_001 || len(found.Done) != cluster.KeptRequests {
		t.Errorf("the catalog has %d copies and %d requests", len(found.Standings), len(found.Done))
	}
}

func TestALaterCatalogIsRefused(t *testing.T) {
	directory := disk.NewMem(1)
	if err := new(catalogWriter).replace(directory, wire.Marshal(savedCatalog{Version: catalogVersion + 1})); err != nil {
		t.Fatal(err)
	}
	if _, err := openCatalog(t.Context(), directory); err == nil {
		t.Error("it was opened")
	}
}

func TestReleasedCatalogsOpen(t *testing.T) {
	for release, want := range map[string]string{
		"b0dc396":  "version 1: 6 copies of 4 volumes, 3 servers, 0 requests",
		"54d7575":  "version 2: 6 copies of 2 volumes, 3 servers, 0 requests",
		"b302a5a5": "version 3: 6 copies of 2 volumes, 2 servers, 2 requests",
	} {
		file, err := os.ReadFile("testdata/catalog-" + release)
		c, refusal := parseCatalog(file)
		if c == nil || refusal != nil {
			t.Fatal(release, err, refusal)
		}
		got := fmt.Sprintf("version %d: %d copies of %d volumes, %d servers, %d requests",
			c.Version, len(c.Standings), len(c.Volumes), len(c.Servers), len(c.Done))
		if got != want {
			t.Errorf("%s has %q", release, got)
		}
	}
}
