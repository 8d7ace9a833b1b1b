package labchaos

import (
	"errors"

	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/lab"
)

var faults = map[chaos.Kind]lab.Fault{
	chaos.Cut:       {OneWay: true},
	chaos.Lossy:     {OneWay: true, Loss: 20},
	chaos.LargeOnly: {OneWay: true, MinBytes: 1400},
	chaos.Reject:    {OneWay: true, Reject: true},
}

// Cut implements chaos.Target.
func (t *Target) Cut(pairs [][2]string, on bool) error { return t.Impair(pairs, chaos.Cut, on) }

// Impair implements chaos.GreyTarget.
func (t *Target) Impair(pairs [][2]string, kind chaos.Kind, on bool) error {
	fault, by := faults[kind], -1
	if on {
		by = 1
	}
	if t.cuts[fault] == nil {
		t.cuts[fault] = map[lab.Pair]int{}
	}
	var links []lab.Pair
	for _, p := range pairs {
		links = append(links, p)
		t.cuts[fault][p] += by
	}
	switch {
	case len(links) == 0:
		return nil
	case on:
		return t.lab.CutPairs(links, fault)
	}
	// The lab heals a link of every fault, both ways, so those that should stay are injected again.
	err := t.lab.HealPairs(links)
	for fault, counts := range t.cuts {
		var staying []lab.Pair
		for link, count := range counts {
			if count > 0 {
				staying = append(staying, link)
			}
		}
		if len(staying) > 0 {
			err = errors.Join(err, t.lab.CutPairs(staying, fault))
		}
	}
	return err
}
