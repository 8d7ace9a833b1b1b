package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/wait"
	"causeway/internal/control/admin"
)

// client returns a client of the managers that --dir names. It takes only the leader's answers.
func (a *app) client() (*admin.Client, error) { return admin.Open(a.dir) }

// acceptStale lets a client settle for what a manager last knew, and warns of that once.
func (a *app) acceptStale(c *admin.Client) {
	var once sync.Once
	c.AcceptStale = true
	c.OnStale = func(warning string) {
		once.Do(func() { a.notef("warning: %s\n", warning) })
	}
}

// operation is the body of a command that talks to the managers.
type operation func(ctx context.Context, c *admin.Client, args []string) error

// operate returns a command that runs an operation.
func (a *app) operate(use, short string, args cobra.PositionalArgs, f operation) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: args,
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := a.client()
			if err != nil {
				return err
			}
			return f(cmd.Context(), c, args)
		},
	}
}

// inspect is operate for a command that changes nothing in the cluster, and so may show a stale answer.
func (a *app) inspect(use, short string, args cobra.PositionalArgs, f operation) *cobra.Command {
	return a.operate(use, short, args, func(ctx context.Context, c *admin.Client, args []string) error {
		a.acceptStale(c)
		return f(ctx, c, args)
	})
}

func commandGroup(use, short string, subcommands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short}
	cmd.AddCommand(subcommands...)
	return cmd
}

// committed reports a command's outcome.
func (a *app) committed(done admin.Done, err error, format string, args ...any) error {
	if err != nil {
		return err
	}
	return a.emit(done, func() { a.printf(format+"\n", args...) })
}

// follow prints a long operation's progress whenever it changes, until it is
// done. The operation is the managers', and goes on if this command ends.
func (a *app) follow(ctx context.Context, step func() (progress string, done bool, err error)) error {
	for last := ""; ; {
		progress, done, err := step()
		if e, ok := errors.AsType[*admin.Error](err); ok && e.Code == admin.Unavailable {
			progress, done, err = "waiting for the managers: "+e.Message, false, nil
		}
		switch {
		case ctx.Err() != nil:
			return errors.New("stopped watching, but the cluster carries on: see `causeway status`")
		case err != nil || done:
			return err
		case progress != last:
			a.notef("%s  %s\n", time.Now().Format(time.TimeOnly), progress)
			last = progress
		}
		wait.Sleep(ctx, time.Second)
	}
}
