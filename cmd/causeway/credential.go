package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/quantity"
	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
)

func init() {
	register(func(a *app) *cobra.Command {
		cmd := &cobra.Command{Use: "credential", Aliases: []string{"credentials"}, Short: "Make a cluster's certificate authority, and issue and renew credentials"}
		cmd.AddCommand(credentialInitCommand(a), credentialIssueCommand(a), credentialRenewCommand(a), credentialShowCommand(a), credentialExportCommand(a))
		return cmd
	})
}

// credentialInfo is a credential as commands print it.
type credentialInfo struct {
	Name    string       `json:"name"`
	Role    cluster.Role `json:"role"`
	Serial  string       `json:"serial"`
	Expires time.Time    `json:"expires"`
	Hosts   []string     `json:"hosts"`
	File    string       `json:"file"`
	// Replaces is the serial before a renewal. It stays valid until it expires or is revoked.
	Replaces string `json:"replaces,omitempty"`
}

func describeCredential(c *pki.Credentials, path string) credentialInfo {
	return credentialInfo{Name: c.Identity().Name, Role: c.Identity().Role, Serial: pki.Serial(c.Certificate()),
		Expires: c.Certificate().NotAfter, Hosts: c.Hosts(), File: path}
}

func (a *app) printCredentials(list []credentialInfo) {
	a.table("NAME\tROLE\tEXPIRES\tSERIAL\tFILE\tHOSTS", func(row func(...any)) {
		for _, c := range list {
			row(c.Name, c.Role, c.Expires.Format(time.DateOnly), c.Serial, c.File, strings.Join(c.Hosts, ","))
		}
	})
}

func (a *app) loadCA() (*pki.CA, error) {
	ca, err := pki.LoadCA(config.CAPath(a.dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no certificate authority: point --dir at the directory that does, or for a new cluster run `causeway credential init`", a.dir)
	}
	return ca, err
}

// isCredentialName tells a holder's name from a file's.
func isCredentialName(arg string) bool {
	return pki.CheckName(arg) == nil && !strings.HasSuffix(arg, ".pem")
}

// findCredential loads a credential by its name in --dir, or by its path.
func (a *app) findCredential(nameOrPath string) (*pki.Credentials, string, error) {
	path := nameOrPath
	if isCredentialName(path) {
		path = config.CredentialPath(a.dir, nameOrPath)
	}
	c, err := pki.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("there is no credential at %s: `causeway credential show` lists those in --dir", path)
	}
	return c, path, err
}

func credentialInitCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "init",
		Short: "Make a new cluster's certificate authority and its first operator, in --dir",
		Args:  cobra.ExactArgs(0),
		RunE: func(*cobra.Command, []string) error {
			caPath, adminPath := config.CAPath(a.dir), config.CredentialPath(a.dir, "admin")
			for _, path := range []string{caPath, adminPath} {
				if _, err := os.Lstat(path); err == nil {
					return fmt.Errorf("%s already exists, and replacing it would lock you out of its cluster: give another --dir", path)
				}
			}
			ca, err := pki.NewCA()
			if err != nil {
				return err
			}
			admin, err := ca.Issue(cluster.Identity{Name: "admin", Role: cluster.Admin})
			if err != nil {
				return err
			}
			if err := ca.Save(caPath); err != nil {
				return err
			}
			if err := admin.Save(adminPath); err != nil {
				return err
			}
			return a.emit(map[string]string{"authority": caPath, "admin": adminPath}, func() {
				a.printf("Made the authority %s. Back it up, and keep it off the nodes.\nMade the operator's credential %s.\n"+
					"Next: causeway credential issue manager m1 m2 m3\n", caPath, adminPath)
			})
		},
	}
}

// issuing holds the flags that issue and renew share.
type issuing struct {
	hosts    []string
	lifetime time.Duration
}

func addIssuingFlags(cmd *cobra.Command) *issuing {
	o := &issuing{lifetime: pki.DefaultLifetime}
	cmd.Flags().StringSliceVar(&o.hosts, "host", nil, "a `name` or IP address by which NBD clients or browsers reach the node; may be repeated")
	lifetime := quantityFlag[time.Duration]{&o.lifetime, "duration", quantity.ParseDurationWithUnit, formatDuration}
	cmd.Flags().Var(lifetime, "valid-for", "how long the credential lasts, with a unit")
	return o
}

// saveCredentials writes credentials once all of them have been made, so that a bad name changes nothing.
func (a *app) saveCredentials(made []*pki.Credentials, infos []credentialInfo, next string) error {
	if err := a.recordIssued(infos); err != nil {
		return err
	}
	for i, c := range made {
		if err := c.Save(infos[i].File); err != nil {
			return err
		}
	}
	return a.emit(infos, func() {
		a.printCredentials(infos)
		a.printf("%s", next)
	})
}

func credentialIssueCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue manager|server|gateway|client|viewer|helpdesk|admin NAME...",
		Short: "Issue credentials: one file for each node, workstation or operator",
		Long: "Issue credentials: one file for each node, workstation (client) or operator.\n" +
			"Of operators, a viewer changes nothing, a helpdesk destroys nothing, and an admin may do everything.",
		Example: "  causeway credential issue server s1 s2 s3\n  causeway credential issue gateway g1 --host gw1.example.com",
		Args:    cobra.MinimumNArgs(2),
	}
	o := addIssuingFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		ca, err := a.loadCA()
		if err != nil {
			return err
		}
		var made []*pki.Credentials
		var infos []credentialInfo
		revoked := a.lastRevoked(cmd.Context())
		for _, name := range slices.Compact(slices.Sorted(slices.Values(args[1:]))) {
			last := revoked(name, cluster.Credential{})
			c, err := ca.IssueAfter(last, o.lifetime, cluster.Identity{Name: name, Role: cluster.Role(args[0])}, o.hosts...)
			if err != nil {
				return err
			}
			path := config.CredentialPath(a.dir, name)
			if old, err := pki.Load(path); !errors.Is(err, fs.ErrNotExist) && (err != nil || !last.Covers(claims(old))) {
				return fmt.Errorf("%s already has a credential: choose another name, or run `causeway credential renew %[1]s`", name)
			}
			made, infos = append(made, c), append(infos, describeCredential(c, path))
		}
		return a.saveCredentials(made, infos, "Each file holds a private key. Copy it to its holder alone.\n")
	}
	return cmd
}

func credentialRenewCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "renew NAME|FILE...",
		Short: "Replace credentials with new keys and dates; running nodes take them up",
		Args:  cobra.MinimumNArgs(1),
	}
	o := addIssuingFlags(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		ca, err := a.loadCA()
		if err != nil {
			return err
		}
		var made []*pki.Credentials
		var infos []credentialInfo
		next := "Copy each file over the old one. A running node takes it up within 5 seconds.\nThe old credentials work until they expire or you revoke them:\n"
		revoked := a.lastRevoked(cmd.Context())
		for _, name := range args {
			old, path, err := a.findCredential(name)
			if err != nil {
				return err
			}
			if !old.Authority().Equal(ca.Certificate()) {
				return fmt.Errorf("%s belongs to another cluster: point --dir at that cluster's directory", path)
			}
			hosts := o.hosts
			if !cmd.Flags().Changed("host") {
				hosts = old.Hosts()
			}
			c, err := ca.IssueAfter(revoked(old.Identity().Name, claims(old)), o.lifetime, old.Identity(), hosts...)
			if err != nil {
				return err
			}
			info := describeCredential(c, path)
			info.Replaces = pki.Serial(old.Certificate())
			next += fmt.Sprintf("  %s had serial %s\n", info.Name, info.Replaces)
			made, infos = append(made, c), append(infos, info)
		}
		return a.saveCredentials(made, infos, next)
	}
	return cmd
}

func credentialShowCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "show [NAME|FILE...]",
		Aliases: []string{"list"},
		Short:   "Show credentials' roles, serial numbers and dates; by default all in --dir",
		RunE: func(_ *cobra.Command, args []string) error {
			if len(args) == 0 {
				dir := a.credentialsDir()
				entries, err := os.ReadDir(dir)
				if err != nil {
					return fmt.Errorf("%w: point --dir at a cluster's directory, or name a file", err)
				}
				for _, e := range entries {
					if strings.HasSuffix(e.Name(), ".pem") {
						args = append(args, filepath.Join(dir, e.Name()))
					}
				}
			}
			infos := []credentialInfo{}
			for _, name := range args {
				c, path, err := a.findCredential(name)
				if err != nil {
					return err
				}
				infos = append(infos, describeCredential(c, path))
			}
			return a.emit(infos, func() { a.printCredentials(infos) })
		},
	}
}

func credentialExportCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "export NAME|FILE DIRECTORY",
		Short: "Write a credential as the three files that QEMU, libnbd and nbd-client read",
		Args:  cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			c, _, err := a.findCredential(args[0])
			if err != nil {
				return err
			}
			if err := c.SaveForNBD(args[1]); err != nil {
				return err
			}
			return a.emit(describeCredential(c, args[1]), func() { a.printf("Wrote ca-cert.pem, client-cert.pem and client-key.pem in %s.\n", args[1]) })
		},
	}
}
