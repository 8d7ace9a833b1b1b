package server

import (
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
)

func TestAnEntrustedDescriptionOutlastsRestarts(t *testing.T) {
	for name, end := range map[string]*cluster.Destroyed{
		"until its volume is destroyed": {Spans: []cluster.VolumeSpan{{First: 7, Last: 7}}},
		"until a restore has read it":   {Restored: 9},
	} {
		t.Run(name, func(t *testing.T) {
			directory := disk.NewMem(1)
			run := func(d *cluster.Delta) (kept int) {
				s := &Server{}
				s.catalog, _ = openCatalog(t.Context(), directory)
				s.catalog.note(&member.View{Epoch: d.Epoch}, d)
				if err := s.writeCatalog(directory); err != nil {
					t.Fatal(err)
				}
				next, _ := openCatalog(t.Context(), directory)
				return len(next.found.Volumes)
			}
			run(&cluster.Delta{Epoch: 5, Described: []cluster.Description{{Volume: cluster.Volume{ID: 7}}}, Entrusted: []cluster.VolumeID{7}})
			for range 2 {
				if run(&cluster.Delta{Epoch: 6, Full: true, Destroyed: &cluster.Destroyed{}}) != 1 {
					t.Fatal("a restart dropped the description")
				}
			}
			if run(&cluster.Delta{Epoch: 10, Full: true, Destroyed: end}) != 0 {
				t.Error("the description is kept for ever")
			}
		})
	}
}

func TestAnEditDoesNotGrowWithTheEntrustedVolumes(t *testing.T) {
	const volumes = 500
	directory, s := disk.NewMem(1), &Server{}
	s.catalog, _ = openCatalog(t.Context(), directory)
	for id := range cluster.VolumeID(volumes) {
		d := &cluster.Delta{Epoch: cluster.Epoch(id + 1), Entrusted: []cluster.VolumeID{id + 1}}
		d.Described = []cluster.Description{{Volume: cluster.Volume{ID: id + 1}}}
		s.catalog.note(&member.View{Epoch: d.Epoch}, d)
		if err := s.writeCatalog(directory); err != nil {
			t.Fatal(err)
		}
	}
	edit, _ := s.catalog.nextEdit(s)
	if size := len(wire.Marshal(edit)); size > 2*volumes {
		t.Errorf("an edit that changes nothing has %d bytes", size)
	}
	next, _ := openCatalog(t.Context(), directory)
	if len(next.entrusted) != volumes {
		t.Errorf("a restart keeps %d descriptions of %d", len(next.entrusted), volumes)
	}
}
