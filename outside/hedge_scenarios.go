package main

import (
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
		rescued := t.counted("gateway", "causeway_gateway_rescued_reads_total")
		t.note("%.0f reads were answered without a slow copy", rescued)
		t.expect(rescued >= 25, "only %.0f reads were answered without a slow copy", rescued)
		t.finish(false, loads...)
	}},
}

// counted sums a counter over the nodes of a role.
func (t *trial) counted(role, metric string) (sum float64) {
	for _, name := range t.named(role) {
		request, err := http.NewRequestWithContext(t.ctx, http.MethodGet, "http://"+t.node(name).Health+"/metrics", nil)
		t.must(err)
		reply, err := http.DefaultClient.Do(request)
		t.must(err)
		page, err := io.ReadAll(reply.Body)
		t.must(err)
		t.must(reply.Body.Close())
		if line := regexp.MustCompile(`(?m)^` + metric + ` (\S+)$`).FindSubmatch(page); line != nil {
			n, err := strconv.ParseFloat(string(line[1]), 64)
			t.must(err)
			sum += n
		}
	}
	return sum
}
