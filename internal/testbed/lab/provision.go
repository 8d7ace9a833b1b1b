package lab

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
)

// provision writes whatever credentials and settings the plan's nodes lack,
// and the cluster file. Edits to settings stay, except to the list of
// managers, and a gateway that has no portal gets one. Paths are relative, so a stopped lab can be moved or copied.
func (p *plan) provision(dir directory) error {
	ca, err := pki.LoadCA(config.CAPath(string(dir)))
	if errors.Is(err, fs.ErrNotExist) && absent(config.CredentialPath(string(dir), "admin")) {
		if ca, err = pki.NewCA(); err == nil {
			err = ca.Save(config.CAPath(string(dir)))
		}
	}
	if err != nil {
		return fmt.Errorf("the lab's certificate authority is unusable: %w", err)
	}
	var group errgroup.Group
	group.SetLimit(32)
	issue := func(id cluster.Identity) {
		if path := config.CredentialPath(string(dir), id.Name); absent(path) {
			group.Go(func() error {
				c, err := ca.Issue(id, "localhost", "127.0.0.1")
				if err != nil {
					return err
				}
				return c.Save(path)
			})
		}
	}
	issue(cluster.Identity{Name: "admin", Role: cluster.Admin})
	issue(cluster.Identity{Name: "client", Role: cluster.Client})
	var file config.Cluster
	for _, n := range p.Nodes {
		issue(cluster.Identity{Name: n.name(), Role: n.Role})
		group.Go(func() error {
			path, settings := dir.settings(n.name()), p.settings(n)
			if absent(path) {
				return settings.Save(path)
			}
			_ = config.Amend(path, func(file *config.NodeFile) bool { // a bad edit stops only its own node, which says why
				portal := cmp.Or(file.ISCSI.Listen, settings.ISCSI.Listen)
				changed := !slices.Equal(file.Managers, settings.Managers) || portal != file.ISCSI.Listen
				file.Managers, file.ISCSI.Listen = settings.Managers, portal
				return changed
			})
			return nil
		})
		switch n.Role {
		case cluster.Manager:
			file.Managers = append(file.Managers, config.Endpoint{Name: n.name(), Address: n.address(serviceAdmin)})
		case cluster.Gateway:
			file.Gateways = append(file.Gateways, config.Endpoint{Name: n.name(), Address: n.address(serviceLink)})
		}
	}
	return errors.Join(group.Wait(), file.Save(string(dir)))
}

func absent(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func (p *plan) settings(n *planned) config.NodeFile {
	inherited := func(s service) string { return "fd:" + strconv.Itoa(3+slices.Index(services(n.Role), s)) }
	file := config.NodeFile{
		Credential: config.CredentialPath("..", n.name()),
		Address:    p.linkAddress(n),
		Source:     n.ip().String(),
		Dir:        directory("..").state(n.name()),
		Rack:       n.Rack,
		Machine:    n.Machine,
		Health:     config.Health{Listen: inherited(serviceHealth), Pprof: true},
	}
	for _, m := range p.Nodes {
		if m.Role == cluster.Manager && (m != n || !n.Added) {
			file.Managers = append(file.Managers, config.Endpoint{Name: m.name(), Address: p.linkAddress(m)})
		}
	}
	switch n.Role {
	case cluster.Manager:
		file.Admin.Listen = inherited(serviceAdmin)
	case cluster.Server:
		if n.Bays > 0 {
			file.Dir, file.Disks = "", listDisks(n.servers())
		}
		if p.Capacity != 0 {
			file.Capacity = strconv.FormatInt(p.Capacity, 10)
		}
	default:
		file.Dir = ""
		file.Listen = []string{file.Address, inherited(serviceLink)}
		file.NBD.Listen, file.ISCSI.Listen = inherited(serviceNBD), inherited(serviceISCSI)
	}
	return file
}

func listDisks(servers []string) (disks []config.Disk) {
	for _, name := range servers {
		process, bay := cluster.SplitName(name)
		disks = append(disks, config.Disk{Bay: int(bay), Dir: filepath.Join(directory("..").state(process), name)})
	}
	return disks
}
