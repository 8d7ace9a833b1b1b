package archives

import (
	"testing"
	"time"
)

func TestRecoverNamesAnArchiveThatNeedsTheAbsentServers(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		holders := f.holders()
		for _, absent := range []int{3, 4} {
			f.kill(holders[:absent]...)
			time.Sleep(10 * time.Second)
			a, err := f.Admin().Absentees(f.Context())
			if f.Must(err); len(a.StrandedArchives) != absent-3 {
				f.Errorf("without %d servers, it names %q", absent, a.StrandedArchives)
			}
		}
	})
}
