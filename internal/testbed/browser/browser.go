// Package browser drives Chromium, for tests of the web page.
package browser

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
)

// patience allows for a busy machine.
const patience = 2 * time.Minute

var screenshots = flag.String("screenshots", "", "save pictures of the page in this folder")

// Tab is an open page.
type Tab struct {
	t   *testing.T
	ctx context.Context
}

// Open shows a page in Chromium. The test fails if the page throws or breaks its
// content policy, as it would by loading anything from elsewhere.
func Open(t *testing.T, url string) *Tab {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("this test needs chromium on PATH (Debian: chromium)")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.WindowSize(1440, 1000),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.WSURLReadTimeout(patience))
	ctx, cancel := context.WithTimeout(context.Background(), 5*patience)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)

	b := &Tab{t: t, ctx: ctx}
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
	b.Do(chromedp.Navigate(url))
	return b
}

// Do runs actions.
func (b *Tab) Do(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.t.Fatal(err)
	}
}

// Get returns what an action finds.
func Get[T any](b *Tab, action chromedp.Action[T]) T {
	b.t.Helper()
	v, err := chromedp.Run(b.ctx, action)
	if err != nil {
		b.t.Fatal(err)
	}
	return v
}

// Eventually waits for a text to have a part.
func (b *Tab) Eventually(want string, read func() string) {
	b.t.Helper()
	deadline := time.Now().Add(patience)
	for got := read(); !strings.Contains(got, want); got = read() {
		if time.Now().After(deadline) {
			b.t.Fatalf("want %q in %q", want, got)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// Shows waits for each text to be visible in an element.
func (b *Tab) Shows(id string, texts ...string) {
	b.t.Helper()
	for _, text := range texts {
		b.Eventually(text, func() string { return b.Text(id) })
	}
}

// Screenshot saves a picture, if the test was given -screenshots.
func (b *Tab) Screenshot(name string) {
	b.t.Helper()
	if *screenshots == "" {
		return
	}
	png := Get(b, chromedp.FullScreenshot(100))
	if err := os.WriteFile(filepath.Join(*screenshots, name+".png"), png, 0o644); err != nil {
		b.t.Fatal(err)
	}
}

// Text returns what is visible in an element, with one space between its words.
func (b *Tab) Text(id string) string {
	b.t.Helper()
	script := fmt.Sprintf(`(e => e.checkVisibility() ? e.innerText : "")(document.getElementById(%q))`, id)
	return strings.Join(strings.Fields(Get(b, chromedp.Evaluate[string](script))), " ")
}

// Visit goes to one of the page's views, which may have parameters.
func (b *Tab) Visit(view string) {
	b.t.Helper()
	Get(b, chromedp.Evaluate[string](fmt.Sprintf(`location.hash = %q`, view)))
}
