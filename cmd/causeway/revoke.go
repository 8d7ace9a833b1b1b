package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/admin"
)

func init() {
	registerUnder("credential", func(a *app) *cobra.Command {
		var yes bool
		cmd := a.operate("revoke NAME|SERIAL|FILE...", "Make every node refuse credentials, for good", cobra.MinimumNArgs(1),
			func(ctx context.Context, c *admin.Client, args []string) error { return a.revoke(ctx, c, args, yes) })
		cmd.Long = "Make every node refuse credentials, for good.\n" +
			"A name revokes every credential that it has held so far, whoever issued it. A serial number or a file revokes that one."
		return yesFlag(cmd, &yes)
	})
	registerUnder("credential", func(a *app) *cobra.Command {
		var byName bool
		cmd := a.inspect("revoked", "List the serial numbers, or the names, of revoked credentials", cobra.ExactArgs(0),
			func(ctx context.Context, c *admin.Client, _ []string) error { return a.listRevoked(ctx, c, byName) })
		cmd.Flags().BoolVar(&byName, "names", false, "list the names that were revoked, each with the epoch at which it last was")
		return cmd
	})
}

func (a *app) listRevoked(ctx context.Context, c *admin.Client, byName bool) error {
	if byName {
		names, err := c.RevokedNames(ctx)
		if err != nil {
			return err
		}
		return a.emit(names, func() {
			a.table("NAME\tREVOKED AT EPOCH", func(row func(...any)) {
				for _, n := range names {
					row(n.Name, n.Epoch)
				}
			})
		})
	}
	serials, err := c.Revoked(ctx)
	if err != nil {
		return err
	}
	return a.emit(serials, func() {
		for _, serial := range serials {
			a.printf("%s\n", serial)
		}
	})
}

func (a *app) revoke(ctx context.Context, c *admin.Client, args []string, yes bool) error {
	var r admin.Revocation
	var holders, unknown, typed, said []string
	for _, arg := range args {
		_, missing := os.Lstat(config.CredentialPath(a.dir, arg))
		serial, notSerial := cluster.ParseSerial(arg)
		switch {
		case notSerial == nil && missing != nil:
			if err := a.checkTyped(serial); err != nil {
				return err
			}
			r.Serials, typed, said = append(r.Serials, serial), append(typed, serial), append(said, arg)
			if isCredentialName(arg) && (a.hasIssued(arg) || !a.hasIssuedSerial(serial)) { // a name can be all hexadecimal, as a machine's ID is
				r.Names, holders = append(r.Names, arg), append(holders, arg)
			}
			continue
		case isCredentialName(arg):
			r.Names, holders, said = append(r.Names, arg), append(holders, arg), append(said, "every credential of "+arg)
			if missing != nil {
				unknown = append(unknown, arg)
				continue
			}
		}
		creds, _, err := a.findCredential(arg)
		if err != nil {
			return err
		}
		serial = pki.Serial(creds.Certificate())
		r.Serials, holders = append(r.Serials, serial), append(holders, creds.Identity().Name)
		if !isCredentialName(arg) {
			said = append(said, serial)
		} else if name := creds.Identity().Name; name != arg {
			return fmt.Errorf("the file of %s holds a credential of %s: revoke %[2]s, or name the file", arg, name)
		}
	}
	members, err := memberNames(ctx, c)
	if err != nil {
		return err
	}
	users := a.serialUsers(ctx, c, r.Serials, len(typed) > 0 && !yes)
	holders = append(holders, users.Nodes...)
	for _, held := range a.heldCredentials(typed) {
		holders = append(holders, held.Name)
	}
	var warnings []string
	if members = slices.DeleteFunc(members, func(name string) bool { return !slices.Contains(holders, name) }); len(members) > 0 {
		warnings = append(warnings, fmt.Sprintf("this cuts %s off from the cluster until given a new credential", some(members)))
	}
	unknown = slices.DeleteFunc(unknown, a.hasIssued)
	if len(unknown) > 0 {
		warnings = append(warnings, fmt.Sprintf("%s has no credential of %s, so check the spelling: a misspelt name revokes nothing", a.dir, some(unknown)))
	}
	if strange := a.unknownSerials(ctx, c, typed); len(strange) > 0 {
		warnings = append(warnings, fmt.Sprintf("%s has no record of the serial number %s, so check its digits: a mistyped one revokes nothing",
			a.dir, some(strange)))
	}
	volumes, err := c.Volumes(ctx)
	if err != nil { // that is no reason to leave anybody in
		a.notef("warning: this may cut off a writer, since the volumes could not be listed: %v\n", err)
	}
	written := slices.Compact(slices.Sorted(slices.Values(append(writtenBy(volumes, r.Names), users.Volumes...))))
	if err := a.confirmRevocation(ctx, yes, warnings, written); err != nil {
		return err
	}
	done, err := c.Revoke(ctx, r)
	if err == nil || admin.IsPending(err) {
		a.recordRevocation(r, done.Mark)
	}
	if err != nil {
		return err
	}
	return a.emit(done, func() {
		a.printf("Revoked %s.\n", strings.Join(said, ", "))
		a.printUnheard(done.Unheard)
	})
}

// renewalWait is how long a holder may take to change to a new file.
const renewalWait = 6 * time.Second

// serialUsers asks who would be cut off. If patient, it first gives them time to take up a file that was installed a moment ago.
func (a *app) serialUsers(ctx context.Context, c *admin.Client, serials []string, patient bool) admin.SerialUsers {
	for began := time.Now(); len(serials) > 0; {
		users, err := c.SerialUsers(ctx, serials)
		if err != nil { // that is no reason to leave anybody in
			a.notef("warning: this may cut somebody off, since the managers did not say who uses the certificate: %v\n", err)
		}
		inUse := len(users.Nodes)+len(users.Volumes) > 0
		if !inUse || !patient || time.Since(began) > renewalWait || !wait.Sleep(ctx, renewalWait/20) {
			return users
		}
	}
	return admin.SerialUsers{}
}

// recordRevocation notes in the directory what was revoked. A repeat may lack the mark.
func (a *app) recordRevocation(r admin.Revocation, mark string) {
	record := config.Revocations(a.dir)
	for _, serial := range r.Serials {
		if err := record.AddSerial(serial); err != nil {
			a.notef("warning: %v\n", err)
		}
	}
	if mark == "" {
		return
	}
	for _, name := range r.Names {
		if err := record.AddName(name, mark); err != nil {
			a.notef("warning: %v; a new credential for %s must be issued while the managers answer\n", err, name)
		}
	}
}

// confirmRevocation asks a person before it cuts writers off. A script is only told of those: if it were
// stopped, it would fail to shut a workstation out just when that is at work.
func (a *app) confirmRevocation(ctx context.Context, yes bool, warnings, written []string) error {
	yes = yes || len(warnings) == 0 && !isTerminal(a.stdin)
	if len(written) > 0 {
		warnings = append(warnings, fmt.Sprintf("this cuts off a writer of %s: if it is still mounted there, what has not been written yet is lost", some(written)))
	}
	if len(warnings) == 0 {
		return nil
	}
	return a.confirm(ctx, yes, strings.Join(warnings, ", and "))
}

// writtenBy names the volumes that the holders of some credentials own or share.
func writtenBy(volumes []admin.Volume, holders []string) (names []string) {
	holds := func(w admin.Writer) bool { return slices.Contains(holders, cluster.Principal(w.Identity)) }
	for _, v := range volumes {
		if v.Owner != nil && holds(*v.Owner) || slices.ContainsFunc(v.Sharers, holds) {
			names = append(names, v.Name)
		}
	}
	return names
}

func (a *app) printUnheard(nodes []string) {
	if len(nodes) > 0 {
		a.printf("%s did not confirm this. It holds all the same: the other nodes refuse whoever was shut out.\n", some(nodes))
	}
}

func memberNames(ctx context.Context, c *admin.Client) ([]string, error) {
	s, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	nodes, err := c.Nodes(ctx)
	var names []string
	for _, m := range s.Managers {
		names = append(names, m.Name)
	}
	for _, n := range nodes {
		names = append(names, cluster.ProcessOf(n.Name))
	}
	return slices.Compact(names), err
}
