package main

import (
	"strings"
	"testing"
)

func TestTheRemovalOfABayAdvisesNothingAgainstItsMachine(t *testing.T) {
	for name, ownsProcess := range map[string]bool{"s4": true, "store4:2": false} {
		advice := howToKeepOut(name)
		if strings.Contains(advice, "stop") != ownsProcess || strings.Contains(advice, "revoke") != ownsProcess || strings.Contains(advice, "bay 2") == ownsProcess {
			t.Errorf("for %s the advice is %q", name, advice)
		}
	}
}
