package main

import (
	"errors"
	"io"
	"net/http"
	"regexp"
	"time"
)

// Two servers share far more units than they copy at a time, and report only on those that are active.
var unitScenarios = []scenario{
	{"mend-many-units", func(t *trial) { manyUnits(t, func() { t.inflict("start", "s2") }) }},
	{"restore-many-units", func(t *trial) { manyUnits(t, func() { t.restore() }) }},
	{"video-hedged-reads", hedgedReads},
}

func manyUnits(t *trial, bringBack func()) {
	t.up(2, 2)
	v := t.create("v", 1500, 64*blockSize, "--shared")
	c := v.connect(alice, "g1")
	writeEvery := func(n int64) {
		for block := int64(0); block < v.blocks; block += n * v.record.UnitBlocks {
			c.put(block)
		}
	}
	writeEvery(2)
	t.backUp()
	t.inflict("kill", "s2")
	writeEvery(3)
	t.sleep(floorWindow)
	bringBack()
	l := v.plainLoad(bob, habits{writes: true}, "g2")
	t.expectService("while the copies are compared", l)
	t.flicker(3*time.Second, pauseAServer)
	t.expectWhole("after the return")
	t.finish(true, l)
	auditEachCopy(t)
}

// With the least `stall-after`, a read is also sent to the secondary after 2.5 ms. On tmpfs few take so long.
func hedgedReads(t *trial) {
	t.up(3, 2)
	t.do("settings", "set", "stall-after=10ms")
	v := t.create("v", 3, 6*mib)
	t.keepCold()
	loads := []*load{v.plainLoad(alice, habits{writes: true, traffic: frames}, "g1"), v.plainLoad(auditor, habits{traffic: frames}, "g2")}
	t.flicker(15*time.Second, blinks("server"))
	t.finish(true, loads...)
	for _, server := range t.named("server") {
		t.note("%s: %s", server, t.metric(server, "server_hedged_reads_total"))
	}
	v.audit("g1")
}

// metric returns the first line of a node's metrics that gives one's value.
func (t *trial) metric(node, name string) []byte {
	page, err := http.Get("http://" + t.node(node).Health + "/metrics")
	t.must(err)
	text, err := io.ReadAll(page.Body)
	t.must(errors.Join(err, page.Body.Close()))
	return regexp.MustCompile(`(?m)^\w*` + name + `.*$`).Find(text)
}
