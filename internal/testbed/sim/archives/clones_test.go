package archives

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

func (f *film) clone(name string) {
	f.Helper()
	_, err := f.Admin().CloneVolume(f.Context(), admin.NewClone{Volume: "v", Snapshot: f.listed().Name, Name: name})
	f.Must(err)
}

func (f *film) edit(c *nbdclient.Client, offset int, text string) {
	f.Helper()
	copy(f.image[offset:], text)
	f.Must(c.Write([]byte(text), int64(offset)))
}

func TestACloneOfAnArchiveIsWritableAndCanBeFlattened(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		f.clone("c")
		_, err := f.Admin().DeleteArchive(f.Context(), admin.ArchiveRef{Volume: "v"}, true)
		f.ExpectRefusal(err, "1 clone (c)")
		_, err = f.Admin().DeleteVolume(f.Context(), f.Volume(), admin.DeleteOptions{Force: true})
		f.ExpectRefusal(err, "1 clone (c)")

		f.kill(f.holders()[1])
		c, err := f.TryToOpen("c")
		f.Must(err)
		f.edit(c, mib+block-2, "across two blocks of a shard that is away")
		f.expectAll(c)
		f.start(f.holders()[1])
		time.Sleep(15 * time.Second)
		_, err = f.Admin().FlattenVolume(f.Context(), "c", func(admin.Flattening) {})
		f.Must(err)
		f.DeleteVolume("v", true)
		f.expectAll(c)
		if usage, err := f.Admin().Usage(f.Context(), "c"); err != nil || usage.Used > 17*mib+6*block {
			f.Errorf("its holes were filled: %+v, %v", usage, err)
		}
	})
}

func TestAnArchiveOutlivesBothCopiesOfItsVolume(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		reader := f.open("g1")
		f.kill(f.A, f.B)
		f.Must(f.Wipe(f.A))
		f.Must(f.Wipe(f.B))
		f.start(f.A, f.B)
		f.expectAll(reader)
		time.Sleep(10 * time.Second)
		if f.Status().Units.Unavailable == 0 {
			f.Fatal("the volume is whole, so this test shows nothing")
		}
		f.clone("c")
		c, err := f.TryToOpen("c")
		f.Must(err)
		f.expectAll(c)
		clone, err := f.Admin().Volume(f.Context(), "c")
		if err != nil || clone.Units.Unavailable+clone.Units.Degraded+clone.Units.Incomplete > 0 {
			f.Errorf("the clone counts as %+v, %v", clone.Units, err)
		}
	})
}
