package archives

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

func (f *film) incidents(filter admin.IncidentFilter) []admin.Incident {
	found, err := f.Admin().Incidents(f.Context(), filter)
	f.Must(err)
	return found
}

func TestAnUnreadableArchiveIsAnOutageOfItAndOfItsClones(t *testing.T) {
	t.Parallel()
	for name, cloned := range map[string]bool{"alone": false, "with a clone": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, wide, admin.NewVolume{Size: reel.Size, UnitSize: 32 * mib}, func(f *film) {
				f.archive()
				touched := []string{f.export}
				if cloned {
					f.clone("c")
					touched = append(touched, "c")
				}
				absent := f.shardsOnly()[:4]
				f.kill(absent...)
				time.Sleep(20 * time.Second)

				status := f.Status()
				for _, name := range touched {
					if len(status.Verdicts) != 4 || !slices.Contains(status.Verdicts[0].Volumes, name) {
						f.Errorf("the verdicts do not name %s: %+v", name, status.Verdicts)
					}
				}
				if cloned {
					clone, err := f.Admin().Volume(f.Context(), "c")
					f.Must(err)
					if clone.Units.Unavailable != 1 || status.Units.Unavailable != 1 || !strings.Contains(status.Outages[0].Reason, "archive") {
						f.Errorf("the clone has %+v, and the outages are %+v", clone.Units, status.Outages)
					}
				}
				for _, search := range append(touched, f.Address(absent[0]).Rack, "volume=v") {
					found := f.incidents(admin.IncidentFilter{Search: search, Harmful: true})
					if len(found) != 1 || !strings.Contains(found[0].Summary, "the archive "+f.export+" could not be served") || len(found[0].Causes[0].Nodes) != 4 {
						f.Errorf("a search for %s finds %+v", search, found)
					}
				}

				f.kill(status.Leader)
				for range 50 {
					if serving := f.Status().Serving; serving.State != "failing" && serving.State != "unknown" {
						f.Fatalf("a new leader says %+v", serving)
					}
					time.Sleep(100 * time.Millisecond)
				}
			})
		})
	}
}
