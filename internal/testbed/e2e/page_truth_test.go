package e2e

import (
	"strings"
	"testing"

	"causeway/internal/control/admin"
)

func TestThePageShowsWhomAGatewayHurtsAndWhatABlamedServerGivesUp(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.create(admin.NewVolume{Name: "masters", Size: 1 << 20, UnitSize: 1 << 20})
	r.must(r.connect(1, "masters").Write(stamp("masters", 0), 0))
	page := r.openAsViewer()

	r.isolate("g2")
	page.Shows("verdicts", "g2", "Volumes masters")
	r.must(r.Lab.HealAll())
	r.calm()

	r.evacuateAtOnce()
	server := r.units("masters")[0].Copies[0]
	r.do("lab cut " + server + " gateways")
	page.Visit("machines")
	page.Shows("machine-list", "blamed"+server)
	page.Visit("incidents?search=" + server)
	page.Shows("incident-list", "Began to copy 1 unit", "Finished moving 1 unit")
}

func TestThePageShowsAFailingCloneAndWhatTheManagersCannotKnow(t *testing.T) {
	r := newRig(t)
	r.create(admin.NewVolume{Name: "os", Size: 1 << 20, UnitSize: 1 << 20})
	r.must(r.connect(0, "os").Write(stamp("os", 0), 0))
	r.do("snapshot create os base")
	r.do("volume clone os@base vm1")
	page := r.openAsViewer()

	r.must(r.Lab.Kill(strings.Join(r.units("os")[0].Copies, ",")))
	page.Shows("verdicts", "Volumes os, vm1")
	page.Visit("volumes")
	page.Shows("volume-list", "vm1 unavailable")
	page.Visit("incidents?search=volume%3Dvm1")
	page.Shows("incident-list", "2 units could not be served")

	r.must(r.Lab.Kill("managers"))
	r.restart("managers")
	page.Visit("incidents")
	page.Shows("incident-list", "What failed while the managers were out, and when, is not known.")
	page.Visit("capacity")
	page.Shows("fullest", "unknown of")
	for _, command := range []string{"node list", "capacity", "volume show os"} {
		r.expectSaid(command, " unknown")
	}
}

func TestThePageFollowsAVolumeThroughItsTroubles(t *testing.T) {
	r := newRig(t)
	r.create(admin.NewVolume{Name: "os", Size: 1 << 20, UnitSize: 1 << 20})
	r.scribble("os", 0, 4096)
	r.do("snapshot create os gold")
	r.do("volume clone os@gold vm1")
	r.create(admin.NewVolume{Name: "film", Size: 1 << 20, UnitSize: 1 << 20})
	page := r.openAsViewer()

	r.must(r.connect(0, "film").Read(make([]byte, 4096), 0))
	r.await("the reader", func(s admin.Status) bool { return s.Serving.Clients == 1 })
	r.do("lab kill g1")
	page.Visit("incidents?search=volume%3Dfilm")
	page.Shows("incident-list", "g1 could not be reached")
	page.Eventually(" 1 client needed another gateway.", func() string {
		_, hurt, _ := strings.Cut(page.Text("incident-list"), "Who was hurt") // a hiccup may have stalled others, who come first
		return hurt
	})
	r.do("lab start g1")
	r.calm()
	r.do("volume rename film reel7")
	page.Visit("incidents?search=volume%3Dreel7")
	page.Shows("incident-list", "Volumes reel7")

	copies := r.units("os")[0].Copies
	well, server := copies[0], copies[1]
	r.do("lab kill " + server)
	page.Visit("volumes?search=volume%3Dvm1")
	page.Shows("volume-list", "vm1 on one copy")
	page.Shows("volume-detail", "vm1 is a clone of os@gold")
	page.Visit("volumes?search=volume%3Dos")
	page.Shows("volume-detail", "Deputy of", " down ")
	_, rows, _ := strings.Cut(page.Text("volume-detail"), "Deputy of")
	beforeWell, _, listsWell := strings.Cut(rows, " "+well+" ") // the deputy may come before or after the dead server
	if _, row, listed := strings.Cut(beforeWell, " "+server+" "); !listsWell || !listed || strings.Fields(row)[1] != "down" {
		t.Errorf("%s is not shown as down, and ahead of %s: %s", server, well, rows)
	}
	page.Visit("incidents?search=volume%3Dvm1")
	page.Shows("incident-list", server+" could not be reached")
}
