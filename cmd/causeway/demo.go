package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"causeway/internal/testbed/demo"
	"causeway/internal/testbed/lab"
)

func init() { register(demoCommand) }

func demoCommand(a *app) *cobra.Command {
	var options lab.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Serve checked I/O through each kind of cut, on a throwaway lab",
		Long: "Starts a lab, and runs checked reads and writes through a link cut, a server cut, a gateway cut, a many-to-many cut,\n" +
			"a cut that leaves no safe route, and with three copies the loss of two racks.\n" +
			"Prints the matrix, verdict, decisions, longest stall, errors and bytes moved of each.\n" +
			"It takes about two minutes, removes its lab, and exits 0 only if all was right.",
		GroupID: groupLab,
		Args:    cobra.ExactArgs(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			story := a.stdout
			if a.json {
				story = a.stderr
			}
			report, err := demo.Run(cmd.Context(), options, story)
			if len(report.Scenes) == 0 {
				return err
			}
			return cmp.Or(err, a.emit(report, func() {}))
		},
	}
	scratchFlag(cmd, &options.Dir)
	return cmd
}
