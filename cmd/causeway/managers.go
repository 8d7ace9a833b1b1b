package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/node"
)

func init() {
	register(func(a *app) *cobra.Command {
		return commandGroup("managers", "List, add and remove managers, and back up and restore their state",
			a.managersList(), a.managersAdd(), a.managersRemove(), a.managersRelease(),
			a.managersBackup(), a.managersRestore(), a.managersFinishRestore())
	})
}

func (a *app) managersList() *cobra.Command {
	return a.inspect("list", "List the managers", cobra.ExactArgs(0),
		func(ctx context.Context, c *admin.Client, _ []string) error {
			s, err := c.Status(ctx)
			if err != nil {
				return err
			}
			return a.emit(s.Managers, func() {
				a.table("NAME\tADDRESS\tSTATE", func(row func(...any)) {
					for _, m := range s.Managers {
						row(m.Name, m.Addr, m.State)
					}
				})
			})
		})
}

func (a *app) managersAdd() *cobra.Command {
	return a.operate("add NAME HOST:PORT", "Admit a running manager, given the address in its settings", cobra.ExactArgs(2),
		func(ctx context.Context, c *admin.Client, args []string) error {
			name := args[0]
			a.notef("Waiting for %s to copy the log...\n", name)
			done, err := c.AddManager(ctx, name, args[1])
			if _, refused := errors.AsType[*admin.Error](err); err != nil && !refused {
				return fmt.Errorf("%s has no vote yet: check that it runs at %s, and began on an empty directory with only the existing managers in its settings, then run this again. If `causeway managers list` has it and you give up, run `causeway managers remove %[1]s`, or a restart of all managers waits for it", name, args[1])
			}
			return a.committed(done, err, "%s is a manager. Add it to %s, and to the nodes' settings files.", name, config.ClusterPath(a.dir))
		})
}

func (a *app) managersRemove() *cobra.Command {
	return a.operate("remove NAME", "Take a manager out, unless that would cost the quorum", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			name := args[0]
			s, err := c.Status(ctx)
			if err != nil {
				return err
			}
			if !slices.ContainsFunc(s.Managers, func(m admin.Manager) bool { return m.Name == name }) {
				return fmt.Errorf("there is no manager %q: see `causeway managers list`", name)
			}
			done, err := c.RemoveManager(ctx, name)
			return a.committed(done, err, "Removed %s. Stop its process, and revoke its credential.", name)
		})
}

func (a *app) managersRelease() *cobra.Command {
	var yes bool
	return yesFlag(a.operate("release", "Let restarted managers and servers go on without the managers that are silent", cobra.ExactArgs(0),
		func(ctx context.Context, c *admin.Client, _ []string) error {
			a.acceptStale(c) // it is for when there is no leader
			s, err := c.Status(ctx)
			if err != nil {
				return err
			}
			byState := map[string][]string{}
			for _, m := range s.Managers {
				byState[m.State] = append(byState[m.State], m.Name)
			}
			if !slices.ContainsFunc(s.Waits, func(w admin.Wait) bool { return w.Command == admin.ReleaseManagersCommand }) {
				return errors.New("no manager is waiting, and no server waits for one: see `causeway status`")
			}
			silent, released := orNone(some(byState["silent"])), "the servers"
			loss := fmt.Sprintf("if servers' disks were reverted, this loses the writes that only silent managers (%s) know of", silent)
			if waiting := byState["waiting"]; len(waiting) > 0 {
				released = some(waiting)
				loss = fmt.Sprintf("if the disk of %s is old or empty, this loses the decisions that only silent managers (%s) remember, "+
					"and the writes made under them; so it does the writes that only they know of, if servers' disks were reverted", released, silent)
			}
			if err := a.confirm(ctx, yes, loss); err != nil {
				return err
			}
			done, err := c.ReleaseManagers(ctx)
			return a.committed(done, err, "Released %s.", released)
		}), &yes)
}

func (a *app) managersBackup() *cobra.Command {
	return a.inspect("backup FILE", "Save the managers' state: volumes, placement and settings, but no volume's data", cobra.ExactArgs(1),
		func(ctx context.Context, c *admin.Client, args []string) error {
			if _, err := os.Lstat(args[0]); err == nil {
				return fmt.Errorf("%s exists: name a new file", args[0])
			}
			b, err := c.Backup(ctx)
			if err != nil {
				return err
			}
			err = pki.WritePrivate(args[0], b.Data)
			return a.committed(admin.Done{Epoch: b.Epoch}, err, "Saved epoch %d to %s (%s).", b.Epoch, args[0], formatSize(int64(len(b.Data))))
		})
}

// checkListed refuses to restore into a manager that the new log would not have, and that could then give it to nobody.
func checkListed(self string, managers []cluster.Address) error {
	if !slices.ContainsFunc(managers, func(m cluster.Address) bool { return m.Name == self }) {
		return fmt.Errorf("these settings do not list %s itself under managers, so nothing was restored: list all the managers, in each one's settings", self)
	}
	return nil
}

func (a *app) managersRestore() *cobra.Command {
	var path string
	cmd := &cobra.Command{
		Use:   "restore FILE",
		Short: "Write a backup into one stopped manager's empty directory",
		Long: "Write a backup into one stopped manager's empty directory. Run it on that manager's machine, as its user.\n" +
			"It is for the day when most managers have lost their disks; docs/managers.md has the steps.",
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			settings, err := config.LoadNode(path, cluster.Manager)
			if err != nil {
				return err
			}
			managers := config.Addresses(cluster.Manager, settings.Managers)
			if err := checkListed(settings.Self.Name, managers); err != nil {
				return err
			}
			if err := node.CheckDisk(settings); err != nil {
				return err
			}
			backup, err := os.ReadFile(args[0])
			if err != nil {
				return fmt.Errorf("%w: name a file made by `causeway managers backup`", err)
			}
			if err := os.MkdirAll(settings.Dir, 0o700); err != nil {
				return settings.Blame("dir", err)
			}
			if err := manager.Restore(disk.OS(settings.Dir), managers, backup); err != nil {
				return err
			}
			return a.emit(map[string]string{"dir": settings.Dir}, func() {
				a.printf("Restored into %s. Start this manager, and the others on empty directories; restart every server and gateway;\n"+
					"then run `causeway managers finish-restore`.\n", settings.Dir)
			})
		},
	}
	cmd.Flags().StringVar(&path, "settings", "/etc/causeway/manager.toml", "the manager's settings `file`")
	return cmd
}

func (a *app) managersFinishRestore() *cobra.Command {
	var yes bool
	var gone []string
	var keyFile string
	cmd := a.operate("finish-restore", "End a restore: place each unit on its newest copy, and serve again", cobra.ExactArgs(0),
		func(ctx context.Context, c *admin.Client, _ []string) error {
			if len(gone) > 0 {
				loss := fmt.Sprintf("this loses every write that is only on %s. Every unit that may have had a copy there gives I/O errors until `causeway node accept-loss`. An archive cannot be read if more than %d of a set's shards are there. The disks that are given up are left as they are", strings.Join(gone, ", "), cluster.Parity)
				if err := a.confirm(ctx, yes, loss); err != nil {
					return err
				}
			}
			e, err := a.finishRestore(ctx, c, gone, keyFile)
			if err != nil {
				return err
			}
			return a.emit(e, func() { a.printExplanation(e) })
		})
	cmd.Flags().StringSliceVar(&gone, "gone", nil, "`servers` that will not come back, or are of a history that you give up")
	cmd.Flags().StringVar(&keyFile, "key", "", "the `file` whose key consents to --gone: the authority, or the leader's credential (default: ca.pem in --dir)")
	return yesFlag(cmd, &yes)
}

// finishRestore signs for the servers that are gone. If the directory has no key, the leader says which it takes.
func (a *app) finishRestore(ctx context.Context, c *admin.Client, gone []string, keyFile string) (admin.Explanation, error) {
	key, err := pki.LoadSigner(cmp.Or(keyFile, config.CAPath(a.dir)))
	hasNone := keyFile == "" && errors.Is(err, os.ErrNotExist)
	switch {
	case len(gone) == 0 || hasNone:
		return c.FinishRestore(ctx, gone)
	case err != nil:
		return admin.Explanation{}, err
	}
	return c.FinishRestoreWithConsent(ctx, gone, key)
}
