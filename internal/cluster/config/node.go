package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"causeway/internal/base/quantity"
	"causeway/internal/cluster"
	"causeway/internal/cluster/chap"
	"causeway/internal/cluster/pki"
)

// MinCapacity is the least that leaves a server space for data beside its reserve.
const MinCapacity = 512 << 20

// ScratchVariable lists, as PATH does, directories whose file systems hold nothing of value, and so may be of any kind.
// It lets a trial run on whatever disk there is, and gains no speed. It is empty because those file systems have lost synced
// writes (journal/bugs/store/unfit-file-systems.md). Set it only for data that you can lose, as a lab does.
const ScratchVariable = "CAUSEWAY_SCRATCH"

// OpenVolumesVariable, if it is "1" for the managers, opens a new volume that has no access list to every admitted client.
// It spares a trial one flag, and gains no speed. It is off because a forgotten list would expose a volume
// (journal/bugs/operators/closed-by-default.md). Set it only where every client may have all the data, as a lab does.
const OpenVolumesVariable = "CAUSEWAY_OPEN_VOLUMES"

const minMemory = 64 << 20

// NodeFile is a node's settings as written. The first paragraph of each field's comment is its text in docs/settings.md.
type NodeFile struct {
	// Version is the file's format: 1.
	Version int `toml:"version"`
	// Credential is the node's credential, which names it. Required. Only its owner and the node's user may have access.
	Credential string `toml:"credential"`
	// Address is the `host:port` where other nodes reach it. Required.
	Address string `toml:"address"`
	// Listen lists where it accepts links. The default is `[address]`.
	Listen []string `toml:"listen,omitempty"`
	// Source is the IP address that its links come from. The default is any.
	Source string `toml:"source,omitempty"`
	// Dir is the directory for a manager's or server's data. Required, unless there are `disks`.
	Dir string `toml:"dir,omitempty"`
	// Disks is a list of `{ bay, dir }` in place of `dir`, for one process with a server on each of a machine's disks. An entry may have its own `capacity`.
	Disks []Disk `toml:"disks,omitempty"`
	// Rack is a server's failure domain. Required.
	Rack string `toml:"rack,omitempty"`
	// Machine names a server's machine, and is the same for all its disks. The default is the host in `address`.
	Machine string `toml:"machine,omitempty"`
	// MachineID stands for `/etc/machine-id`, for a server in a container: give the host's. A new server off loopback needs one.
	MachineID string `toml:"machine_id,omitempty"`
	// Capacity is the most that a server stores; at least `"512MiB"`. The default is the whole disk.
	Capacity string `toml:"capacity,omitempty"`
	// Memory is about the most that a server takes beside its index and 10 KiB for each copy of a unit; at least `"64MiB"`. The default is `"512MiB"`.
	// Up to an eighth of it, and at most 64 MiB, holds recent writes for copies that are briefly away.
	// An eighth of the first 2 GiB, and three quarters of the rest, keep checksums: 1 GiB of them covers 1 TiB of data.
	Memory string `toml:"memory,omitempty"`
	// NeverPutBack promises that a server's machine is never reverted to a snapshot. Requests wait for no manager if all of their unit's servers have it. Off by default.
	//
	// It saves each request its rounds with the managers, and their work (journal/design/gateways-make-the-rounds.md). It is off because
	// a server that is reverted after all could then serve old data. Turn it on for bare metal whose disks have no snapshots.
	NeverPutBack bool `toml:"never_put_back,omitempty"`
	// Managers is a list of `{ name, address }`, the same on all of a new cluster's managers. Required.
	Managers []Endpoint `toml:"managers"`
	Admin    Admin      `toml:"admin,omitempty"`
	NBD      NBD        `toml:"nbd,omitempty"`
	ISCSI    ISCSI      `toml:"iscsi,omitempty"`
	Health   Health     `toml:"health,omitempty"`
	Log      Log        `toml:"log,omitempty"`
}

// Admin is a manager's API and web page.
type Admin struct {
	// Listen is where a manager serves the admin API. Required.
	Listen string `toml:"listen"`
}

// NBD is a gateway's door for workstations.
type NBD struct {
	// Listen is a gateway's NBD port; by default `"127.0.0.1:10809"`. Off loopback it needs `tls`, `allow` or both.
	Listen string `toml:"listen"`
	// TLS encrypts clients' traffic, and names each client by its credential. Off by default.
	//
	// It is off because the default port is on loopback, and every client would need a credential.
	// Turn it on for any network that you do not trust.
	// A gateway then needs about half as much CPU again for each large request: see journal/design/tls-for-clients.md.
	TLS bool `toml:"tls,omitempty"`
	// Allow lists the networks that may connect: `["10.1.0.0/16"]`. The default is any.
	Allow []string `toml:"allow,omitempty"`
}

// ISCSI is a gateway's portal for initiators.
type ISCSI struct {
	// Listen is a gateway's iSCSI port, usually `":3260"`. Off by default. Off loopback it needs `chap_key`, `allow` or both.
	//
	// It serves workstations that have no NBD (journal/design/iscsi.md). It is off because iSCSI is
	// not encrypted. Turn it on for a network that you trust.
	Listen string `toml:"listen"`
	// Portal is the `IP:port` that initiators should use: the gateway's floating address, or its balancer's. Discovery names it, and gateways that have one send initiators to each other. Off by default.
	//
	// A drain then stalls an initiator for a moment, and not until an operator moves it (journal/design/gateway-failover.md). It is off because
	// only you know that address, and not every initiator follows a redirect. Turn it on for Linux, Windows and QEMU.
	Portal string `toml:"portal,omitempty"`
	// CHAPKey is the file from `causeway credential chap`. With it, every initiator must log in with CHAP. The default is none.
	CHAPKey string `toml:"chap_key,omitempty"`
	// Allow lists the networks that may connect: `["10.1.0.0/16"]`. The default is any.
	Allow []string `toml:"allow,omitempty"`
}

// Health is where a node serves its health check and metrics.
type Health struct {
	// Listen serves health checks and metrics. Off by default.
	//
	// It gives a balancer and Prometheus something to ask. It is off because the port has no access control. Turn it
	// on in any real cluster, on a private address. It has no gain to measure, and no entry in the journal.
	Listen string `toml:"listen"`
	// Pprof serves `/debug/pprof/` there, to loopback only. Off by default.
	//
	// Go's profiles found the savings in journal/design/cpu-per-request.md. By itself it gains nothing. It is
	// off because any user of the machine could then profile the node, and slow it. Turn it on while you look into CPU or memory.
	Pprof bool `toml:"pprof,omitempty"`
}

// Log says what a node writes to standard error.
type Log struct {
	// Level is `debug`, `info` (the default), `warn` or `error`.
	Level string `toml:"level,omitempty"`
	// Format is `text` (the default) or `json`.
	Format string `toml:"format,omitempty"`
}

// Save writes a settings file.
func (n NodeFile) Save(path string) error {
	n.Version = formatVersion
	return save(path, "One node's settings. See docs/settings.md.", n)
}

// Amend rewrites a settings file if change reports that it has changed something.
func Amend(path string, change func(*NodeFile) bool) error {
	var n NodeFile
	if _, err := decode(path, &n); err != nil || !change(&n) {
		return err
	}
	return n.Save(path)
}

// Node is a node's settings once checked, with defaults filled in and paths resolved.
type Node struct {
	NodeFile
	Self          cluster.Address
	Credentials   *pki.Credentials
	SourceIP      netip.Addr     // zero lets the kernel choose
	CapacityBytes int64          // zero is all of the disk
	MemoryBytes   int64          // for requests; zero on all but servers
	Allowed       []netip.Prefix // for NBD
	ISCSIAllowed  []netip.Prefix
	ISCSIPortal   netip.AddrPort // zero if there is none
	CHAPKey       *chap.Key      // nil without CHAP
	LogLevel      slog.Level

	file *file
	// bays is as in Servers. Each of them has the key of its own dir.
	bays   []*Node
	dirKey string
}

// LoadNode reads the settings of a node of the given role, and its credential.
func LoadNode(path string, role cluster.Role) (*Node, error) {
	var n Node
	f, err := decode(path, &n.NodeFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s does not exist: write it as docs/deployment.md shows, or name another with --settings", path)
	} else if err != nil {
		return nil, err
	}
	n.file = f
	f.checkVersion(n.Version)
	f.require(n.Credential != "", "credential", "missing: give the path of the file from `causeway credential issue %s NAME`", role)
	if f.err != nil {
		return nil, f.err
	}
	n.Credential = f.resolve(n.Credential)
	if n.Credentials, err = f.credentials("credential", n.Credential, role); err != nil {
		return nil, err
	}
	n.Self = cluster.Address{Identity: n.Credentials.Identity(), Rack: n.Rack, Addr: n.Address}
	n.checkLinks()
	n.checkRole()
	n.checkReporting()
	n.checkDisks()
	return &n, f.err
}

// Path returns the settings file's path.
func (n *Node) Path() string { return n.file.path }

// Blame names the setting, with its line, that turned out not to work.
func (n *Node) Blame(key string, err error) error {
	if strings.HasPrefix(key, "listen") && !n.file.has("listen") {
		key = "address"
	}
	if key == "dir" && n.dirKey != "" {
		key = n.dirKey
	}
	return n.file.blame(key, err)
}

func (n *Node) checkLinks() {
	f := n.file
	f.require(n.Address != "", "address", `missing: give the host and port where other nodes reach this one, like "10.0.0.1:7400"`)
	f.check("address", checkReachable(n.Address))
	if len(n.Listen) == 0 {
		n.Listen = []string{n.Address}
		f.check("address", checkOwnName(n.Address, n.Managers, net.LookupHost))
	}
	for i, address := range n.Listen {
		f.check("listen."+strconv.Itoa(i), checkListen(address))
	}
	if n.Source != "" {
		var err error
		n.SourceIP, err = netip.ParseAddr(n.Source)
		f.require(err == nil, "source", "%q is not an IP address: give one of this machine's, or remove the setting", n.Source)
	}
	f.require(len(n.Managers) > 0, "managers", "missing: list each manager's name and address")
	f.checkEndpoints("managers", n.Managers)
}

func (n *Node) checkRole() {
	f, role := n.file, n.Self.Role
	for _, only := range []struct {
		key  string
		role cluster.Role
	}{
		{"disks", cluster.Server}, {"rack", cluster.Server}, {"machine", cluster.Server}, {"machine_id", cluster.Server},
		{"capacity", cluster.Server}, {"memory", cluster.Server}, {"never_put_back", cluster.Server},
		{"admin", cluster.Manager}, {"nbd", cluster.Gateway}, {"iscsi", cluster.Gateway},
	} {
		f.require(role == only.role || !f.has(only.key), only.key, "only a %s has this setting: remove it from a %s's file", only.role, role)
	}
	switch {
	case role == cluster.Gateway:
		f.require(!f.has("dir"), "dir", "a gateway stores nothing: remove this setting")
	case n.HasBays():
		f.require(!f.has("dir"), "dir", "each of the disks has its own: remove this setting, or the list")
	default:
		f.require(n.Dir != "", "dir", "missing: give the directory for this %s's data", role)
		n.Dir = f.resolve(n.Dir)
	}
	switch role {
	case cluster.Manager:
		n.checkManager()
	case cluster.Server:
		n.checkServer()
	default:
		n.checkGateway()
		n.checkISCSI()
	}
}

func (n *Node) checkManager() {
	f := n.file
	i := slices.IndexFunc(n.Managers, func(m Endpoint) bool { return m.Name == n.Self.Name })
	if i >= 0 { // a manager that is added later lists only the others
		f.require(n.Managers[i].Address == n.Address, "address", "managers lists %s at %s: make the two agree", n.Self.Name, n.Managers[i].Address)
	}
	f.require(n.Admin.Listen != "", "admin.listen", `missing: add an [admin] section with, for example, listen = ":7401"`)
	f.check("admin.listen", checkListen(n.Admin.Listen))
}

func (n *Node) checkServer() {
	f := n.file
	f.require(n.Rack != "", "rack", "missing: name this server's rack, so that a unit's copies go to different ones")
	f.check("rack", pki.CheckName(n.Rack))
	if n.Machine != "" {
		f.check("machine", pki.CheckName(n.Machine))
	}
	n.Self.MachineName = cmp.Or(n.Machine, cluster.Host(n.Address))
	if n.HasBays() { // which share a machine even on loopback
		n.Self.MachineName = cmp.Or(n.Self.MachineName, n.Self.Name)
	}
	var err error
	n.MemoryBytes, err = quantity.ParseSize(cmp.Or(n.Memory, "512MiB"))
	f.check("memory", err)
	f.require(n.MemoryBytes >= minMemory, "memory", "%s is too little for a server's requests: give at least 64MiB", n.Memory)
	if n.Capacity != "" {
		n.CapacityBytes = f.capacity("capacity", n.Capacity)
	}
}

func (n *Node) checkGateway() {
	f := n.file
	n.NBD.Listen = cmp.Or(n.NBD.Listen, "127.0.0.1:10809")
	f.check("nbd.listen", checkListen(n.NBD.Listen))
	n.Allowed = f.networks("nbd.allow", n.NBD.Allow)
	if _, inherited := Descriptor(n.NBD.Listen); !inherited {
		f.check("nbd.listen", n.CheckNBDAddress(n.NBD.Listen))
	}
	f.require(!n.NBD.TLS || len(n.Credentials.Hosts()) > 0, "nbd.tls",
		"the credential names no host, so NBD clients would refuse it: run `causeway credential renew %s --host NAME`", n.Self.Name)
}

func (n *Node) checkISCSI() {
	f := n.file
	if !f.has("iscsi") && n.ISCSI.Listen == "" {
		return
	}
	f.require(n.ISCSI.Listen != "", "iscsi.listen", `missing: give one such as ":3260", or remove the [iscsi] section`)
	f.check("iscsi.listen", checkListen(n.ISCSI.Listen))
	n.ISCSIAllowed = f.networks("iscsi.allow", n.ISCSI.Allow)
	if n.ISCSI.Portal != "" {
		n.ISCSIPortal, _ = netip.ParseAddrPort(n.ISCSI.Portal)
		at := n.ISCSIPortal
		f.require(at.IsValid() && at.Port() != 0 && !at.Addr().IsUnspecified() && at.Addr().Zone() == "", "iscsi.portal",
			`give the IP address and port that initiators connect to, such as "10.0.2.101:3260"`)
	}
	if n.ISCSI.CHAPKey != "" {
		var err error
		n.CHAPKey, err = chap.LoadKey(f.resolve(n.ISCSI.CHAPKey))
		f.check("iscsi.chap_key", err)
	}
	if _, inherited := Descriptor(n.ISCSI.Listen); !inherited {
		f.check("iscsi.listen", n.CheckISCSIAddress(n.ISCSI.Listen))
	}
}

// networks reads a list of those that may connect.
func (f *file) networks(key string, list []string) (networks []netip.Prefix) {
	f.require(list == nil || len(list) > 0, key, "the list is empty: name the networks that may connect, or remove the setting to allow any")
	for i, text := range list {
		network, err := netip.ParsePrefix(text)
		if ip, bad := netip.ParseAddr(text); bad == nil {
			network, err = ip.Prefix(ip.BitLen())
		}
		f.require(err == nil, key+"."+strconv.Itoa(i), `%q is not a network: write it like "10.1.0.0/16"`, text)
		networks = append(networks, network)
	}
	return networks
}

// CheckISCSIAddress is CheckNBDAddress for the portal.
func (n *Node) CheckISCSIAddress(address string) error {
	if IsLoopback(address) || n.ISCSI.CHAPKey != "" || len(n.ISCSI.Allow) > 0 {
		return nil
	}
	return fmt.Errorf(`%s would let anyone on the network use the volumes: under [iscsi], set chap_key or allow = ["NETWORK/BITS"]`, address)
}

// CheckNBDAddress refuses to offer volumes to anyone who can reach the address.
func (n *Node) CheckNBDAddress(address string) error {
	if IsLoopback(address) || n.NBD.TLS || len(n.NBD.Allow) > 0 {
		return nil
	}
	return fmt.Errorf(`%s would let anyone on the network use the volumes: under [nbd], set tls = true or allow = ["NETWORK/BITS"]`, address)
}

func (n *Node) checkReporting() {
	f := n.file
	if n.Health.Listen != "" {
		f.check("health.listen", checkListen(n.Health.Listen))
	}
	f.require(!n.Health.Pprof || n.Health.Listen != "", "health.pprof", "profiles are served on health.listen: set that too")
	f.require(n.LogLevel.UnmarshalText([]byte(cmp.Or(n.Log.Level, "info"))) == nil, "log.level", "%q is not a level: use debug, info, warn or error", n.Log.Level)
	f.require(slices.Contains([]string{"", "text", "json"}, n.Log.Format), "log.format", "%q is not a format: use text or json", n.Log.Format)
}

// Descriptor reads a listening address of the form "fd:3", which stands for a socket that the process inherited.
func Descriptor(address string) (fd int, ok bool) {
	number, ok := strings.CutPrefix(address, "fd:")
	fd, err := strconv.Atoi(number)
	return fd, ok && err == nil && fd > 2
}

func checkListen(address string) error {
	if _, ok := Descriptor(address); ok {
		return nil
	}
	_, err := splitAddress(address)
	return err
}
