package web

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/browser"
)

// open shows a view of a small fleet, after a change to its data.
func open(t *testing.T, view string, change func(*fake)) (*fake, *browser.Tab) {
	f := newFake(3, 12, 3)
	f.populate(5)
	change(f)
	return f, browser.Open(t, f.serve(t).URL+"/#"+view)
}

func TestVolumesInTroubleAreFlaggedAndComeFirst(t *testing.T) {
	_, b := open(t, "volumes", func(f *fake) {
		f.volumes[4].Units = admin.UnitCounts{Total: 1, Unavailable: 1}
		f.volumes[3].Units = admin.UnitCounts{Total: 3, Full: 2}
		f.volumes[2].Units = admin.UnitCounts{Total: 3, Incomplete: 1}
		f.top.Rows[1].Read = 1<<20 - 1
		f.top.Rows = append(f.top.Rows, admin.Activity{Volume: "reel0", Client: "edit0", Gateway: "g2", Connections: 1})
	})
	b.Shows("volume-list", "History reel4 unavailable1 of 1 unit edit4", "reel3 out of room2 of 3 units", "reel2 incomplete1 of 3 units",
		"reel0 healthy edit0 edit0 20 KiB/s", "edit1 1.0 MiB/s")
	if text := b.Text("volume-list"); strings.Index(text, "reel3") > strings.Index(text, "reel0") {
		t.Errorf("a healthy volume comes before a full one: %s", text)
	}
}

func TestUnknownUseIsNotShownAsZero(t *testing.T) {
	_, b := open(t, "capacity", func(f *fake) {
		f.capacity.UseUnknown, f.capacity.Servers[0].Room = true, admin.Room{Capacity: 12 << 40, UseUnknown: true}
		f.nodes[0].Used, f.nodes[0].UseUnknown = 0, true
	})
	b.Shows("room", "at least 5.0 TiB")
	b.Shows("fullest", "s1 r1 unknown unknown of 12 TiB")
	b.Visit("machines?search=name%3Ds1")
	b.Shows("machine-list", "unknown of 12 TiB")
}

func TestABlamedServerComesFirst(t *testing.T) {
	_, b := open(t, "machines", func(f *fake) { f.nodes[2].State = "blamed" })
	b.Shows("machine-list", "Release s7 server r1 blamed")
}

func TestTheLineUnderTheMatrixFollowsItsLink(t *testing.T) {
	f, b := open(t, "overview", func(f *fake) { f.paint("X", 0, 1, 0, 1) })
	b.Shows("legend", "1 cut")
	b.Do(chromedp.SendKeys(chromedp.CSS("#matrix"), kb.ArrowRight))
	b.Shows("pointed", "s1 ↔ g1: cut")
	f.with(func() { f.paint(".", 0, 1, 0, 1) })
	b.Shows("pointed", "s1 ↔ g1: up")
}

func TestLinksBetweenViewsMatchWholeNames(t *testing.T) {
	_, b := open(t, "volumes", func(f *fake) { f.volumes[0].Name, f.top.Rows[0].Volume = "e", "e" })
	b.Shows("volume-pager", "of 5")
	b.Do(chromedp.Click(chromedp.CSS(`#volume-list a[href^="#clients"]`)))
	b.Shows("client-pager", "1–1 of 1")
	b.Do(chromedp.Click(chromedp.CSS("#client-list a")))
	b.Shows("volume-pager", "1–1 of 1")

	b.Visit("capacity")
	b.Shows("fullest", "s1 r1")
	b.Do(chromedp.Click(chromedp.CSS("#fullest a")))
	b.Shows("machine-pager", "1–1 of 1")
}

func TestAVerdictsVolumesCanAllBeSeen(t *testing.T) {
	var names []string
	for i := range 60 {
		names = append(names, fmt.Sprint("reel", i))
	}
	_, b := open(t, "overview", func(f *fake) {
		f.status.Verdicts[0].Volumes, f.status.Verdicts[0].VolumeCount, f.decisions[1].Volumes = names[:50], 60, names
	})
	b.Shows("verdicts", strings.Join(names[:50], ", ")+" and 10 more: see causeway explain 42")
	b.Do(chromedp.Click(chromedp.CSS("summary")))
	b.Shows("decisions", strings.Join(names, ", "))
}

func TestAnIncidentThatMayLackErrorsIsNotCalledHarmless(t *testing.T) {
	_, b := open(t, "incidents", func(f *fake) {
		f.incidents[44].End, f.incidents[44].Incomplete, f.incidents[43].End = time.Now(), true, time.Now()
		f.incidents[44].Causes = []admin.Cause{{FoundLate: true}}
	})
	b.Shows("incident-list", "harm unknownIncident 45", "What was wrong by ", "harmlessIncident 44")
}

func TestNotesHaveNoBackticksAndTheHeaderNoDeadLeader(t *testing.T) {
	f, b := open(t, "overview", func(f *fake) {
		f.timeout, f.status.Notes = time.Second, []string{"Run `causeway " + hostile + "` now."}
	})
	b.Shows("waits", "Run causeway "+hostile+" now.")
	b.Shows("source", "leader m1")
	f.with(func() { f.silent = true })
	b.Shows("source", "leader unknown")
}

func TestALongListSaysHowOldItIs(t *testing.T) {
	_, b := open(t, "volumes", func(f *fake) { f.populate(9000) })
	b.Shows("volume-pager", " s ago)")
}

func TestAViewShowsNoRowsOfAnEarlierVisit(t *testing.T) {
	f, b := open(t, "volumes", func(f *fake) { f.timeout = time.Second })
	b.Shows("volume-list", "reel4 healthy")
	b.Visit("overview")
	b.Shows("legend", "up")
	f.with(func() { f.silent = true })
	b.Visit("volumes")
	b.Shows("banner", "no answer from the managers")
	if b.Shows("loading", "Asking the managers"); b.Text("volume-list") != "" {
		t.Errorf("it shows the old rows: %s", b.Text("volume-list"))
	}
	f.with(func() { f.silent, f.volumes[4].Units = false, admin.UnitCounts{Total: 1, Unavailable: 1} })
	b.Shows("volume-list", "reel4 unavailable")
}

func TestAVolumeAmongThousandsOpensToItsServersAndItsParent(t *testing.T) {
	_, b := open(t, "volumes?search=volume%3Dreel8999+", func(f *fake) {
		f.volumes, f.top.Rows, f.nodes = nil, nil, nil
		f.populate(9000)
		f.volumes[8999].Parent, f.volumes[8999].Units.Unavailable, f.volumes[3].Units.Unavailable = "reel3@gold", 2, 5
		f.nodes[4].State = "down" // s2
	})
	b.Shows("volume-detail", "reel8999 is a clone of reel3@gold", "does not serve 5 units", "Deputy of s2 r2 down 0 1 0 0 s1 r1 up 1 0 1 0")
	b.Do(chromedp.Click(chromedp.CSS("#volume-detail a")))
	b.Shows("volume-detail", "The servers of reel3")
}

func TestAnIncidentSaysWhomItStrandedAndWhatItLeftOut(t *testing.T) {
	_, b := open(t, "incidents", func(f *fake) {
		last := &f.incidents[44]
		last.Harmful, last.Stranded, last.Clients, last.Volumes, last.MoreVolumes = true, 1, []admin.HurtClient{}, []string{"reel1"}, true
	})
	b.Shows("incident-list", "Who was hurt 1 client needed another gateway.", "reel1, and others that were not kept", "Who waited briefly")
}

func TestNextKeepsTheFocusOnTheLastPage(t *testing.T) {
	_, b := open(t, "volumes", func(f *fake) { f.populate(60) })
	b.Shows("volume-pager", "1–50 of 65")
	b.Do(chromedp.SendKeys(chromedp.CSS("#volume-pager a:last-child"), kb.Enter))
	b.Shows("volume-pager", "51–65 of 65")
	if focus := browser.Get(b, chromedp.Evaluate[string]("document.activeElement.innerText")); focus != "Next" {
		t.Errorf("the focus is on %.40q", focus)
	}
}
