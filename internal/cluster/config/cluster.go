package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

// ClusterPath returns where a --dir keeps its cluster file.
func ClusterPath(dir string) string { return filepath.Join(dir, "cluster.toml") }

// CAPath returns where a --dir keeps the certificate authority, if it has it.
func CAPath(dir string) string { return filepath.Join(dir, "ca.pem") }

// CHAPKeyPath returns where a cluster's directory keeps the key from which CHAP secrets come.
func CHAPKeyPath(dir string) string { return filepath.Join(dir, "chap.key") }

// CredentialPath returns where a --dir keeps the credential issued under a name.
func CredentialPath(dir, name string) string { return filepath.Join(dir, "credentials", name+".pem") }

// Cluster is the cluster file: how commands reach a cluster, and as whom.
type Cluster struct {
	// Version is the file's format: 1.
	Version int `toml:"version"`
	// Name is the cluster's ID, from `causeway status`. With it `attach` uses no other cluster's gateway, and commands no other's manager.
	//
	// Without it `attach` asks every gateway as it starts, and refuses if those that answer
	// within a second belong to two, or theirs has never had half of those listed.
	// It then keeps to that cluster, which it notes in `served-clusters`, beside this file or in `$STATE_DIRECTORY`.
	Name string `toml:"cluster,omitempty"`
	// AdminCredential is the operator's credential; by default `"credentials/admin.pem"`.
	AdminCredential string `toml:"admin_credential,omitempty"`
	// ClientCredential is the credential of `attach`; by default `"credentials/client.pem"`.
	ClientCredential string `toml:"client_credential,omitempty"`
	// Managers is a list of `{ name, address }` for operators, with **admin** addresses.
	Managers []Endpoint `toml:"managers"`
	// Gateways is a list of `{ name, address }` for `attach`, with **link** addresses.
	Gateways []Endpoint `toml:"gateways"`

	id   cluster.Nonce
	dir  string
	file *file
}

// ID returns the cluster that the file names, or zero.
func (c *Cluster) ID() cluster.Nonce { return c.id }

// Dir returns the directory that the file was read from.
func (c *Cluster) Dir() string { return filepath.Dir(c.file.path) }

// LoadCluster reads the cluster file in a --dir.
func LoadCluster(dir string) (*Cluster, error) {
	var c Cluster
	f, err := decode(ClusterPath(dir), &c)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no cluster in %s (it has no cluster.toml): run `causeway up`, or point --dir at a cluster's directory", dir)
	} else if err != nil {
		return nil, err
	}
	f.checkVersion(c.Version)
	if f.has("cluster") {
		c.id, err = cluster.ParseID(c.Name)
		f.check("cluster", err)
	}
	f.checkEndpoints("managers", c.Managers)
	f.checkEndpoints("gateways", c.Gateways)
	c.AdminCredential = f.resolve(cmp.Or(c.AdminCredential, CredentialPath("", "admin")))
	c.ClientCredential = f.resolve(cmp.Or(c.ClientCredential, CredentialPath("", "client")))
	c.dir, c.file = dir, f
	return &c, f.err
}

// Save writes the cluster file in a --dir.
func (c Cluster) Save(dir string) error {
	c.Version = formatVersion
	return save(ClusterPath(dir), "How commands reach this cluster. See docs/settings.md.", c)
}

// Admin loads the operator's credentials. It fails if there is no manager to show them to.
func (c *Cluster) Admin() (*pki.Credentials, error) {
	if len(c.Managers) == 0 {
		return nil, c.file.blame("managers", errors.New("none is listed: add each one's name and admin address"))
	}
	return c.file.credentials("admin_credential", c.AdminCredential, cluster.Admin, cluster.OperatorRoles...)
}

// Client loads the workstation's credentials. It fails if there is no gateway to show them to.
func (c *Cluster) Client() (*pki.Credentials, error) {
	if len(c.Gateways) == 0 {
		return nil, c.file.blame("gateways", errors.New("none is listed: add each one's name and link address"))
	}
	return c.file.credentials("client_credential", c.ClientCredential, cluster.Client)
}

// Addresses gives a list of endpoints their role.
func Addresses(role cluster.Role, list []Endpoint) []cluster.Address {
	out := make([]cluster.Address, len(list))
	for i, e := range list {
		out[i] = cluster.Address{Identity: cluster.Identity{Name: e.Name, Role: role}, Addr: e.Address}
	}
	return out
}

// credentials loads the credential that a setting points at, which must be in date and of the role.
func (f *file) credentials(key, path string, role cluster.Role, others ...cluster.Role) (*pki.Credentials, error) {
	c, err := pki.Load(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("%s does not exist: copy a credential there, from `causeway credential issue %s NAME`", path, role)
	case err != nil:
	case c.Identity().Role != role && !slices.Contains(others, c.Identity().Role):
		err = fmt.Errorf("%s was issued to %s %s: use one from `causeway credential issue %s NAME`", path, c.Identity().Role, c.Identity().Name, role)
	default:
		err = c.CheckDates()
	}
	if err != nil {
		return nil, f.blame(key, err)
	}
	return c, nil
}
