package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/base/logqueue"
)

// app is what every command gets: the global flags and the standard streams.
type app struct {
	dir            string
	json           bool
	stdin          io.Reader
	stdout, stderr io.Writer
}

// The sections of the top-level help.
const (
	groupLab     = "lab"
	groupCluster = "cluster"
	groupNode    = "node"
)

type registration struct {
	parent string
	build  func(*app) *cobra.Command
}

var registrations []registration

// register adds a top-level command; call it from the init function of the
// command's file. Without a GroupID, the command is listed under groupCluster.
func register(build func(*app) *cobra.Command) { registerUnder("", build) }

// registerUnder adds a subcommand to a top-level command of another file.
func registerUnder(parent string, build func(*app) *cobra.Command) {
	registrations = append(registrations, registration{parent, build})
}

// run executes one command line and returns the exit status.
func run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRoot(&app{stdin: stdin, stdout: stdout, stderr: stderr})
	root.SetArgs(args)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	report := func() {
		_, _ = fmt.Fprintln(stderr, "causeway:", strings.ReplaceAll(strings.TrimSpace(err.Error()), "\n", "; "))
	}
	if cmd.GroupID == groupNode || cmd.Name() == "web" {
		logqueue.Finish(report) // nothing restarts a process that has not exited
	} else {
		report()
	}
	return 1
}

func newRoot(a *app) *cobra.Command {
	root := &cobra.Command{
		Use:           "causeway",
		Short:         "Replicated block storage that keeps serving through partial network cuts",
		Long:          "Causeway is replicated block storage, served over NBD and iSCSI, that keeps serving through partial network cuts.\nTo see it work, run `causeway demo`.",
		Version:       readBuild().Version,
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(*cobra.Command, []string) error {
			if a.dir == "" { // usually a script's unset variable
				return errors.New("--dir is empty: give a directory, or leave the flag out")
			}
			return nil
		},
	}
	root.SetIn(a.stdin)
	root.SetOut(a.stdout)
	root.SetErr(a.stderr)
	root.SetFlagErrorFunc(usageError)
	root.PersistentFlags().StringVar(&a.dir, "dir", cmp.Or(os.Getenv("CAUSEWAY_DIR"), "./.causeway"), "`directory` with the cluster's addresses and credentials; also $CAUSEWAY_DIR")
	root.PersistentFlags().BoolVar(&a.json, "json", false, "print JSON")
	root.AddGroup(
		&cobra.Group{ID: groupLab, Title: "A whole cluster on one machine:"},
		&cobra.Group{ID: groupCluster, Title: "Any cluster:"},
		&cobra.Group{ID: groupNode, Title: "Nodes and workstations:"})
	top := map[string]*cobra.Command{}
	for _, r := range registrations {
		if r.parent == "" {
			cmd := r.build(a)
			cmd.GroupID = cmp.Or(cmd.GroupID, groupCluster)
			top[cmd.Name()] = cmd
			root.AddCommand(cmd)
		}
	}
	for _, r := range registrations {
		if r.parent != "" {
			top[r.parent].AddCommand(r.build(a))
		}
	}
	a.completeNames(root)
	explainMisuse(root)
	addDetails(root)
	return root
}

// explainMisuse makes wrong arguments fail with the command's usage, throughout the tree.
func explainMisuse(cmd *cobra.Command) {
	if !cmd.Runnable() {
		cmd.Args = knownSubcommand
		cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	} else if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error { return usageError(cmd, check(cmd, args)) }
	}
	for _, sub := range cmd.Commands() {
		explainMisuse(sub)
	}
}

func knownSubcommand(cmd *cobra.Command, args []string) error {
	if len(args) == 0 {
		return nil
	}
	cmd.SuggestionsMinimumDistance = min(2, (len(args[0])+1)/2)
	if near := cmd.SuggestionsFor(args[0]); len(near) > 0 {
		return fmt.Errorf("unknown command %q: did you mean `%s %s`?", args[0], cmd.CommandPath(), near[0])
	}
	return fmt.Errorf("unknown command %q: `%s --help` lists them", args[0], cmd.CommandPath())
}

func usageError(cmd *cobra.Command, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w (usage: %s; see --help)", err, strings.TrimSuffix(cmd.UseLine(), " [flags]"))
}

// emit prints v as JSON under --json, and otherwise calls human.
func (a *app) emit(v any, human func()) error {
	if !a.json {
		human()
		return nil
	}
	out := json.NewEncoder(a.stdout)
	out.SetEscapeHTML(false)
	return out.Encode(v)
}

// printf writes a result for people to standard output.
func (a *app) printf(format string, args ...any) { _, _ = fmt.Fprintf(a.stdout, format, args...) }

// notef writes progress or a warning to standard error, so that it never mixes with JSON.
func (a *app) notef(format string, args ...any) { _, _ = fmt.Fprintf(a.stderr, format, args...) }
