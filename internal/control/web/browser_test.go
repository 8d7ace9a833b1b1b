package web

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"causeway/internal/control/admin"
)

var screenshots = flag.String("screenshots", "", "save pictures of the page in this folder")

type browser struct {
	t   *testing.T
	ctx context.Context
}

// open shows a page in Chromium. The test fails if the page throws or breaks its
// content policy, as it would by loading anything from elsewhere.
func open(t *testing.T, url string) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("this test needs chromium on PATH (Debian: chromium)")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1440, 1000),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.WSURLReadTimeout(time.Minute)) // its first start on a busy machine is slow
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)

	b := &browser{t: t, ctx: ctx}
	var watching sync.WaitGroup
	messages := chromedp.Console(ctx)
	watching.Go(func() {
		for m, err := range messages {
			if err == nil && (m.IsException() || m.Source == "security") {
				t.Error(m)
			}
		}
	})
	t.Cleanup(func() {
		cancel()
		watching.Wait()
	})
	b.do(chromedp.Navigate(url))
	return b
}

func (b *browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

func get[T any](b *browser, action chromedp.Action[T]) T {
	b.t.Helper()
	v, err := chromedp.Run(b.ctx, action)
	if err != nil {
		b.t.Fatal(err)
	}
	return v
}

func (b *browser) eventually(want string, read func() string) {
	b.t.Helper()
	deadline := time.Now().Add(30 * time.Second)
	for got := read(); !strings.Contains(got, want); got = read() {
		if time.Now().After(deadline) {
			b.t.Fatalf("want %q in %q", want, got)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// shows waits for each text to be visible in an element.
func (b *browser) shows(id string, texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.eventually(text, func() string {
			return get(b, chromedp.Evaluate[string](fmt.Sprintf(`(e => e.checkVisibility() ? e.innerText : "")(document.getElementById(%q))`, id)))
		})
	}
}

// clickMatrix clicks at a share of the heat map's width and height.
func (b *browser) clickMatrix(x, y float64, options ...chromedp.MouseOption) {
	b.t.Helper()
	box := get(b, chromedp.Evaluate[struct{ X, Y, Width, Height float64 }](`document.getElementById("matrix").getBoundingClientRect().toJSON()`))
	b.do(chromedp.MouseClickXY(box.X+x*box.Width, box.Y+y*box.Height, options...))
}

func (b *browser) screenshot(name string) {
	b.t.Helper()
	if *screenshots == "" {
		return
	}
	png := get(b, chromedp.FullScreenshot(100))
	if err := os.WriteFile(filepath.Join(*screenshots, name+".png"), png, 0o644); err != nil {
		b.t.Fatal(err)
	}
}

func TestPageShowsTheClusterAndCutsLinks(t *testing.T) {
	f := newFake(3, 6, 3)
	f.paint("X", 0, 1, 0, 3)
	f.paint("~", 3, 4, 1, 2)
	f.paint("?", 5, 6, 2, 3)
	b := open(t, f.serve(t).URL)

	b.shows("legend", "13 up", "3 cut", "1 impaired", "1 unknown")
	b.shows("verdicts", "s1 is cut from every gateway.", "the cable of s1", "dailies, "+hostile+" and 7 more", "move in 21 s")
	b.shows("settling", "verdict in 49.", "s5 and g2")
	b.shows("waits", "fence of g3 is not yet in force for 2 units", "causeway node accept-loss s2")
	b.shows("moves", "dailies #3", "s1 → s4", "3.0 GiB, 15 s")
	b.shows("one-copy", "masters #7")
	b.do(chromedp.Click(chromedp.CSS("summary")))
	b.shows("decisions", "Created "+hostile, "3 gateways miss s1.", "Not a link fault.")
	b.screenshot("small")

	b.clickMatrix(0.15, 0.3)
	b.clickMatrix(0.28, 0.55, chromedp.ButtonModifiers(chromedp.ModifierShift))
	b.shows("selected", "4 links")
	b.do(chromedp.Click(chromedp.CSS("#cut")))
	b.eventually("cut s1,s4 g1,g2", f.done)
	b.do(chromedp.SendKeys(chromedp.CSS("#matrix"), kb.ArrowRight+kb.ArrowDown), chromedp.Click(chromedp.CSS("#heal")))
	b.eventually("heal s2 g3", f.done)
	b.do(chromedp.Click(chromedp.CSS("#heal-all")))
	b.eventually("heal-all", f.done)

	f.with(func() { f.status.Rebuilding = true })
	b.shows("banner", "m1, is still rebuilding the matrix")
	f.with(func() { f.status.Stale = true })
	b.shows("banner", "what m1 last knew")
	f.with(func() { f.silent = true })
	b.shows("banner", "no answer from the managers")
	b.shows("headline", "not known")
	b.screenshot("stale")
}

func TestPageFitsTheWholeFleet(t *testing.T) {
	f := newFake(20, 400, 120)
	f.paint("X", 0, 1, 0, 120)
	f.paint("X", 120, 140, 20, 60)
	f.paint("~", 200, 400, 90, 91)
	f.paint("X", 310, 311, 33, 34)
	f.paint("?", 260, 263, 0, 120)
	b := open(t, f.serve(t).URL)
	b.shows("legend", "921 cut")

	if get(b, chromedp.Evaluate[bool](`(e => e.scrollWidth > e.clientWidth)(document.getElementById("frame"))`)) {
		t.Error("400 servers do not fit a window of 1440 pixels")
	}
	b.screenshot("fleet")
	b.clickMatrix(0.06, 0.02)
	b.shows("selected", "2,400 links: s1, s21, s41 and 17 more")
}

func TestPageSaysWhenServiceIsUnknown(t *testing.T) {
	f := newFake(3, 6, 3)
	f.status.Units.Unavailable, f.status.Units.Unknown = 7, 7
	f.status.Outages = []admin.Outage{{Units: 7, Unknown: true, Reason: "The leader has no reports from s1."}}
	b := open(t, f.serve(t).URL)
	b.shows("tiles", "unknown")
	b.shows("headline", "service unknown for 7 units")
	b.shows("waits", "no reports from s1")

	f.mu.Lock()
	f.status.Units.Unavailable = 9
	f.mu.Unlock()
	b.shows("tiles", "≥ 2")
	b.shows("headline", "2 units unavailable")
}
