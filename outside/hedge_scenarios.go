package main

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"time"
)

// Servers stop for moments, so that reads go to other copies while their blocks are being written.
var hedgeScenarios = []scenario{
	{"hedge-stutters", func(t *trial) {
		t.up(3, 3)
		v := t.create("shared", 4, mib, "--shared")
		loads := []*load{v.plainLoad(alice, habits{writes: true}, "g1"), v.plainLoad(bob, habits{}, "g2"), v.plainLoad(auditor, habits{}, "g3")}
		t.expectService("at the start", loads...)
		for range 25 {
			victims := []string{t.pick(t.named("server")), t.pick(t.named("manager"))}
			resume := t.between("pause", "resume", victims[:1+t.random.IntN(2)]...)
			t.sleep(time.Duration(t.random.Int64N(int64(400 * time.Millisecond))))
			resume()
			t.awaitWhole()
		}
		rescued := t.counted("gateway", rescuedReads)
		t.note("%.0f reads were answered without a slow copy", rescued)
		t.expect(rescued >= 25, "only %.0f reads were answered without a slow copy", rescued)
		t.finish(false, loads...)
	}},
}

const rescuedReads = "causeway_gateway_rescued_reads_total"

// counted sums a counter over the nodes of a role.
func (t *trial) counted(role, metric string) (sum float64) {
	for _, name := range t.named(role) {
		n, err := t.scrape(t.ctx, name, metric)
		t.must(err)
		sum += n
	}
	return sum
}

// countRescued returns at least how many reads did without a slow copy. A gateway that has ended, or is paused, does not tell.
func (t *trial) countRescued() (sum int) {
	for _, name := range t.named("gateway") {
		ctx, cancel := context.WithTimeout(t.ctx, time.Second)
		n, _ := t.scrape(ctx, name, rescuedReads)
		cancel()
		sum += int(n)
	}
	return sum
}

func (t *trial) scrape(ctx context.Context, node, metric string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+t.node(node).Health+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer func() { _ = reply.Body.Close() }()
	page, err := io.ReadAll(reply.Body)
	line := regexp.MustCompile(`(?m)^` + metric + ` (\S+)$`).FindSubmatch(page)
	if err != nil || line == nil {
		return 0, err
	}
	return strconv.ParseFloat(string(line[1]), 64)
}
