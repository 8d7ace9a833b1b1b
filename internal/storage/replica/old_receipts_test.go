package replica_test

import (
	"strings"
	"testing"

	"causeway/internal/cluster"
)

var (
	swapTwice    = []string{"log swap B", "write B 1 5", "log swap A", "write A 1 5"}
	restartTwice = []string{"crash A", "crash B", "start A", "start B", "write A 1 5", "crash A", "crash B", "start A", "start B", "write A 1 5"}
)

func TestAReceiptIsWeighedAfterAnyNumberOfTerms(t *testing.T) {
	for name, c := range map[string]struct {
		twoTerms    []string
		terms       int
		lost, stops bool
	}{
		"a lost write, and many swaps":       {swapTwice, 2 * cluster.MaxTerms, true, true},
		"a lost write, and many restarts":    {restartTwice, 2 * cluster.RecentTerms, true, true},
		"a lost write, and too many":         {restartTwice, cluster.MaxTerms + 2, true, true},
		"no lost write, and many swaps":      {swapTwice, 2 * cluster.MaxTerms, false, false},
		"no lost write, and many restarts":   {restartTwice, cluster.MaxTerms - 2, false, false},
		"no lost write, but too many to say": {restartTwice, cluster.MaxTerms + 2, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := &script{t: t}
			s.run("create 2", "write A 0 1", "save A", "save B", "write A 0 2")
			old := s.receipt
			if c.lost {
				s.run("crash A", "crash B", "restore A", "restore B", "forget", "start A", "start B", "write A 1 5")
			}
			for range c.terms / 2 {
				s.run(c.twoTerms...)
			}
			s.out.Reset()
			s.receipt = old
			out := s.run("read A 0", "wait 100ms")
			if strings.Contains(out, "lacking forked") != c.stops || strings.Contains(out, "read A 0: 2") == c.stops {
				t.Error(out)
			}
		})
	}
}
