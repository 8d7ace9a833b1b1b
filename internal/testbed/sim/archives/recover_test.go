package archives

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// More servers stay away after a power cut than the archive can spare, and their disks are declared lost.
func TestRecoverCostsNoArchiveWhoseServersReturn(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		absent := f.spread(5)
		for _, name := range f.Names {
			f.Must(f.Stop(name, true))
		}
		f.start(slices.DeleteFunc(slices.Clone(f.Names), func(name string) bool { return slices.Contains(absent, name) })...)
		time.Sleep(time.Second)
		a, err := f.Admin().AwaitAbsentees(f.Context(), 10*time.Second, func(admin.Absentees) {})
		f.Must(err)
		_, err = f.Admin().GoOnWithout(f.Context(), a)
		f.Must(err)
		for _, name := range absent {
			if !slices.Contains(a.Servers, name) {
				f.declareLost(name)
			}
		}
		time.Sleep(10 * time.Minute)
		f.start(absent...)
		f.awaitSpare(3)
		f.expectArchive()
		f.expectSound()
	})
}
