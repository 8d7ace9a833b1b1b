package web

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/browser"
)

// clickMatrix clicks at a share of the heat map's width and height.
func clickMatrix(b *browser.Tab, x, y float64, options ...chromedp.MouseOption) {
	b.Do(chromedp.ScrollIntoView(chromedp.CSS("#matrix")))
	box := browser.Get(b, chromedp.Evaluate[struct{ X, Y, Width, Height float64 }](`document.getElementById("matrix").getBoundingClientRect().toJSON()`))
	b.Do(chromedp.MouseClickXY(box.X+x*box.Width, box.Y+y*box.Height, options...))
}

func TestPageShowsTheClusterAndCutsLinks(t *testing.T) {
	f := newFake(3, 6, 3)
	f.paint("X", 0, 1, 0, 3)
	f.paint("~", 3, 4, 1, 2)
	f.paint("?", 5, 6, 2, 3)
	b := browser.Open(t, f.serve(t).URL)

	b.Shows("legend", "13 up", "3 cut", "1 impaired", "1 unknown")
	b.Shows("verdicts", "s1 is cut from every gateway.", "the cable of s1", "dailies, "+hostile+" and 7 more", "move in 21 s")
	b.Shows("settling", "verdict in 49.", "s5 and g2")
	b.Shows("waits", "fence of g3 is not yet in force for 2 units", "causeway node accept-loss s2")
	b.Shows("moves", "dailies #3", "s1 → s4", "3.0 GiB, 15 s")
	b.Shows("one-copy", "masters #7")
	b.Do(chromedp.Click(chromedp.CSS("summary")))
	b.Shows("decisions", "Created "+hostile, "3 gateways miss s1.", "Not a link fault.")
	b.Screenshot("small")

	clickMatrix(b, 0.15, 0.3)
	clickMatrix(b, 0.28, 0.55, chromedp.ButtonModifiers(chromedp.ModifierShift))
	b.Shows("selected", "4 links")
	b.Do(chromedp.Click(chromedp.CSS("#cut")))
	b.Eventually("cut s1,s4 g1,g2", f.done)
	b.Do(chromedp.SendKeys(chromedp.CSS("#matrix"), kb.ArrowRight+kb.ArrowDown), chromedp.Click(chromedp.CSS("#heal")))
	b.Eventually("heal s2 g3", f.done)
	b.Do(chromedp.Click(chromedp.CSS("#heal-all")))
	b.Eventually("heal-all", f.done)

	f.with(func() { f.status.Rebuilding = true })
	b.Shows("banner", "m1, is still rebuilding the matrix")
	f.with(func() { f.status.Stale = true })
	b.Shows("banner", "what m1 last knew")
	f.with(func() { f.silent = true })
	b.Shows("banner", "no answer from the managers")
	b.Shows("headline", "not known")
	b.Screenshot("stale")
}

func TestPageFitsTheWholeFleet(t *testing.T) {
	f := newFake(20, 400, 120)
	f.paint("X", 0, 1, 0, 120)
	f.paint("X", 120, 140, 20, 60)
	f.paint("~", 200, 400, 90, 91)
	f.paint("X", 310, 311, 33, 34)
	f.paint("?", 260, 263, 0, 120)
	b := browser.Open(t, f.serve(t).URL)
	b.Shows("legend", "921 cut")

	if browser.Get(b, chromedp.Evaluate[bool](`(e => e.scrollWidth > e.clientWidth)(document.getElementById("frame"))`)) {
		t.Error("400 servers do not fit a window of 1440 pixels")
	}
	b.Screenshot("fleet")
	clickMatrix(b, 0.06, 0.02)
	b.Shows("selected", "2,400 links: s1, s21, s41 and 17 more")
}

func TestPageSaysWhenServiceIsUnknown(t *testing.T) {
	f := newFake(3, 6, 3)
	f.status.Units.Unavailable, f.status.Units.Unknown = 7, 7
	f.status.Outages = []admin.Outage{{Units: 7, Unknown: true, Reason: "The leader has no reports from s1."}}
	b := browser.Open(t, f.serve(t).URL)
	b.Shows("tiles", "unknown")
	b.Shows("headline", "service unknown for 7 units")
	b.Shows("waits", "no reports from s1")

	f.mu.Lock()
	f.status.Units.Unavailable = 9
	f.mu.Unlock()
	b.Shows("tiles", "≥ 2")
	b.Shows("headline", "2 units unavailable")
}

// views has an element of each view, with what it shows of a fake with 9,000 volumes.
var views = []struct{ name, id, text string }{
	{"overview", "hurt", hostile + " on " + hostile + " 3 errors since it connected"},
	{"incidents", "incident-list", "Fault 45 hurt " + hostile},
	{"clients", "client-list", hostile + " failing " + hostile},
	{"volumes", "volume-list", hostile + " clients hurt " + hostile},
	{"capacity", "racks", hostile},
	{"machines", "machine-list", hostile},
}

func TestEveryViewOfTheFleetKeepsNamesAsTextAndFitsANarrowWindow(t *testing.T) {
	f := newFake(20, 400, 120)
	f.populate(9000)
	b := browser.Open(t, f.serve(t).URL)
	b.Shows("other-cuts", "m2 ↔ s7, "+hostile)
	for size, width := range map[string]int64{"wide": 1440, "narrow": 360} {
		b.Do(chromedp.EmulateViewport(width, 800))
		for _, v := range views {
			b.Visit(v.name)
			b.Shows(v.id, v.text)
			if got := browser.Get(b, chromedp.Evaluate[int64](`document.documentElement.scrollWidth`)); got > width {
				t.Errorf("%s needs %d pixels of %d", v.name, got, width)
			}
			b.Screenshot(size + "-" + v.name)
		}
	}
}

func TestTheKeyboardSearchesAndPagesWhileThePageChanges(t *testing.T) {
	f := newFake(20, 400, 120)
	f.populate(9000)
	b := browser.Open(t, f.serve(t).URL)
	press := func(keys string) { b.Do(chromedp.KeyEvent(keys)) }
	press(kb.Tab + kb.Tab + kb.Tab + kb.Tab + kb.Enter)
	b.Shows("volume-pager", "1–50 of 9,000")
	press(kb.Tab + kb.Tab + kb.Tab + "REEL89")
	b.Shows("volume-pager", "1–50 of 111")

	b.Do(chromedp.Focus(chromedp.CSS("#volume-pager a:not(.off)")))
	press(kb.Enter)
	b.Shows("volume-pager", "51–100 of 111")
	press(kb.Enter) // the link has kept the focus
	b.Shows("volume-pager", "101–111 of 111")
	b.Shows("volume-list", "reel8999 healthy edit8999 edit8999")

	b.Visit("incidents")
	b.Shows("incident-pager", "Older")
	b.Do(chromedp.Focus(chromedp.CSS("#incident-pager a")))
	press(kb.Enter)
	b.Shows("incident-list", "Fault 25 ", "Fault 6 ")
}
