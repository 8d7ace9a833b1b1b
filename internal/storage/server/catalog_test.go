package server

import (
	"context"
	"testing"
	"testing/synctest"

	"causeway/internal/base/chores"
	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/member"
)

func TestCatalogHasTheLastChangeAfterAnOrderlyStop(t *testing.T) {
	for range 20 { // a stop and a change may be seen in either order
		synctest.Test(t, func(t *testing.T) {
			directory, s := disk.NewMem(1), &Server{}
			s.ctx, s.stop = context.WithCancel(t.Context())
			s.catalog, _ = openCatalog(t.Context(), directory)
			s.fs = directory
			s.initChores("s1")
			s.chores.Add(&s.catalog.saving, chores.Plan{Rest: catalogPause}, s.saver.save)
			for epoch := range cluster.Epoch(3) {
				s.catalog.note(&member.View{Epoch: epoch}, &cluster.Delta{Full: true})
				synctest.Wait()
			}
			s.stop()
			s.endChores()
			if c, err := openCatalog(t.Context(), directory); err != nil || c.found == nil || c.found.Epoch != 2 {
				t.Fatalf("the next start finds %+v: %v", c.found, err)
			}
		})
	}
}
