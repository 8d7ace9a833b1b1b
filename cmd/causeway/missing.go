package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

func (a *app) nodeGiveUp() *cobra.Command {
	var yes bool
	var volume string
	cmd := a.operate("give-up SERVER", "Delete the copies that a server keeps for blocks that it could not read", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			name := args[0]
			risks, err := c.Sources(ctx, name)
			if err != nil {
				return err
			}
			risks = slices.DeleteFunc(risks, func(r admin.Risk) bool { return volume != "" && r.Volume != volume })
			if len(risks) == 0 {
				return fmt.Errorf("%s keeps no such copy for missing blocks: `causeway status` names the servers that do", name)
			}
			loss := fmt.Sprintf("this loses for good the missing blocks of %s", describeRisks(risks))
			if err := a.confirm(ctx, yes, loss, riskLines(risks)...); err != nil {
				return err
			}
			done, err := c.GiveUp(ctx, name, risks)
			return a.committed(done, err, "%s no longer keeps its copies of %s. Check the file systems on them.", name, describeRisks(risks))
		})
	cmd.Flags().StringVar(&volume, "volume", "", "give up only the units of the volume of this `name`")
	return yesFlag(cmd, &yes)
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
