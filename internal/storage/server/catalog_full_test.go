package server

import (
	"testing"

	"causeway/internal/base/disk"
)

func TestTheCatalogIsRewrittenOnAFullDisk(t *testing.T) {
	m, record := disk.NewMem(1), []byte("a catalog")
	var w catalogWriter
	if err := w.replace(m, record); err != nil {
		t.Fatal(err)
	}
	m.SetCapacity(1)
	for range 3 {
		if err := w.replace(m, make([]byte, 10<<10)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEditsOfTheCatalogAreSavedOnAFullDisk(t *testing.T) {
	c := newCataloguer(t, 1)
	c.must(c.writeCatalog(c.directory))
	c.directory.SetCapacity(1)
	for range 100 {
		c.tellAtRandom()
		c.must(c.writeCatalog(c.directory))
		c.expectOneOf(c.directory.Crash(), []*savedCatalog{c.whole()})
	}
}
