package main

import (
	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

func (a *app) nodeGiveUp() *cobra.Command {
	return a.chooseCopies(copyChoice{
		use: "give-up SERVER", short: "Delete the copies that a server keeps for blocks that it could not read",
		list: (*admin.Client).Sources, act: (*admin.Client).GiveUp,
		none:    "%s keeps no such copy for missing blocks: `causeway status` names the servers that do",
		warning: "this loses for good the missing blocks of %[2]s",
		done:    "%s no longer keeps its copies of %s. Check the file systems on them.",
	})
}

func (a *app) printMissing(s admin.Status) {
	if s.Units.Missing == 0 {
		return
	}
	a.printf("\nMissing blocks: %s in %s, which could not be read when a copy was made.\n", formatSize(s.MissingBytes), words.Count(s.Units.Missing, "unit"))
	shown := s.Missing[:min(len(s.Missing), shownFaults)]
	for i, m := range shown {
		a.printf("  %s unit %d: %s missing on %s\n", m.Volume, m.Index, formatSize(m.Bytes), orNone(some(m.On)))
		if i+1 == len(shown) || shown[i+1].Next != m.Next {
			a.printf("    %s\n", m.Next)
		}
	}
	if hidden := s.Units.Missing - len(shown); hidden > 0 {
		a.printf("  and %s\n", words.Count(hidden, "more unit"))
	}
}
