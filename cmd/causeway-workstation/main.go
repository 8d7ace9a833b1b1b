// Causeway-workstation is the causeway program of Windows and macOS. Its one command is attach.
package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"causeway/cmd/internal/attachcmd"
	"causeway/internal/base/logqueue"
)

// version is set by packaging/build-workstations.
var version = "(devel)"

// run executes the command line, and returns the exit status.
func run(ctx context.Context, stdout, stderr io.Writer) int {
	root := &cobra.Command{Use: "causeway", Short: "Serve a Causeway volume to this workstation's iSCSI initiator",
		Version: version, SilenceErrors: true, SilenceUsage: true}
	root.SetOut(stdout)
	root.SetErr(stderr)
	dir := root.PersistentFlags().String("dir", cmp.Or(os.Getenv("CAUSEWAY_DIR"), "./.causeway"),
		"`directory` with the cluster's addresses and credentials; also $CAUSEWAY_DIR")
	cmd := attachcmd.New(version, dir, root.PersistentFlags().Bool("json", false, "print JSON"))
	cmd.Use, cmd.Long, cmd.Example = "attach NAME --iscsi 127.0.0.1:PORT", "", ""
	cmd.Short = "Serve a volume on a local iSCSI port, and change gateways unseen"
	_ = cmd.Flags().MarkHidden("listen") // these fail only for a flag that does not exist
	_ = cmd.MarkFlagRequired("iscsi")
	root.AddCommand(cmd)
	if err := root.ExecuteContext(ctx); err != nil {
		logqueue.Finish(func() { _, _ = fmt.Fprintln(stderr, "causeway:", err) })
		return 1
	}
	return 0
}

func runUntilSignal() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	return run(ctx, os.Stdout, os.Stderr)
}
