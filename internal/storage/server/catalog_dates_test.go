package server

import (
	"slices"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/member"
)

func TestACatalogKeepsWhatTellsTwoHistoriesApart(t *testing.T) {
	directory, s := disk.NewMem(1), &Server{}
	s.catalog, _ = openCatalog(t.Context(), directory)
	spans := cluster.SeriesSpans{{Series: 3, First: 7, Last: 7}}
	gaps := []cluster.Gap{{After: 2, Before: 5}}
	for _, d := range []*cluster.Delta{
		{Epoch: 5, Full: true, Gaps: gaps},
		{Epoch: 6, DeletedVolumes: []cluster.VolumeID{7}, DestroyedIn: spans},
		{Epoch: 7},
	} {
		s.catalog.note(&member.View{Epoch: d.Epoch}, d)
	}
	if err := s.writeCatalog(directory); err != nil {
		t.Fatal(err)
	}
	next, _ := openCatalog(t.Context(), directory)
	if c := next.found; !slices.Equal(c.DestroyedIn, spans) || !slices.Equal(c.Gaps, gaps) {
		t.Errorf("the catalog has %v and %v", c.DestroyedIn, c.Gaps)
	}
}
