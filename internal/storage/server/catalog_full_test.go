package server

import (
	"errors"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/testbed/known"
)

func TestTheCatalogIsRewrittenOnAFullDisk(t *testing.T) {
	m, record := disk.NewMem(1), []byte("a catalog")
	var w catalogWriter
	for range 3 {
		if err := w.replace(m, record); err != nil {
			t.Fatal(err)
		}
	}
	m.SetCapacity(1)
	err := w.replace(m, record)
	if err != nil && !errors.Is(err, disk.ErrFull) {
		t.Fatal(err)
	}
	known.Bug(t, known.Always, err != nil, "the catalog needs room for a new file, though it has not grown")
}
