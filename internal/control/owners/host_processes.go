package owners

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// An attach knows a process on its socket again by a token in its own file. Another attach of that host has another
// file, and may run as another user. So from level 9 the log has a copy of each file, by the processes' host-wide names.
//
// A process that comes to a socket is judged by its token from the last other socket that it used, as that socket would have
// judged it. Its entry moves only if it is let in, so an outdated process stays so everywhere until it exits.
//
// An attach sends its file with each handshake. It also does so when the level rises, when it starts and after a restore.
// But it may have stopped by then. So a volume's description has the processes too, and each new one is saved in its handshake.

// maxDescribed bounds those in a description, which all the volume's servers store.
const maxDescribed = 256

// maxLocalName bounds wire.HostProcess.Local, which a workstation supplies.
const maxLocalName = 128

// hostProcess is a process's token, and the socket that keeps it.
type hostProcess struct {
	wire.HostProcess
	// Listed is the copy of the file that last had it.
	Listed wire.FileCopy
	Volume cluster.VolumeID
	// OwnsAs is the token under which it owns the volume, if that may be another socket's.
	OwnsAs cluster.Nonce `cbor:",omitempty" json:",omitempty"`
}

func (p *hostProcess) hasToken(token cluster.Nonce) bool {
	return p.Token == token || p.OwnsAs == token
}

// processesByName go by a volume's name, since a process may return to a later volume of that name.
type processesByName map[string][]hostProcess

// MarshalCBOR sorts the names, so that equal states give equal snapshots.
func (p processesByName) MarshalCBOR() ([]byte, error) {
	if len(p) == 0 {
		p = nil
	}
	return sortingEncoder.Marshal(map[string][]hostProcess(p))
}

// outdatesProcess reports whether other data may have come under the volume's name since a process had its token.
func (v Volume) outdatesProcess(p hostProcess) bool {
	o := &v.Ownership
	switch {
	case p.Volume != v.ID || p.Generation == 0:
		return true
	case v.Shared:
		return p.Generation <= v.SharedAt
	}
	return p.Generation <= o.Fence.Horizon && !o.lastWrittenBy(p.Token)
}

func (o *Ownership) lastWrittenBy(token cluster.Nonce) bool {
	return o.Owner != nil && o.Owner.Token == token || o.lastFreedBy(cluster.Writer{Token: token})
}

// precedes reports whether a copy of the same socket's file is later than the one that listed a process. Calls may overtake each other.
func (p *hostProcess) precedes(file *wire.TokenFile) bool {
	if p.Listed.Attach == file.Attach {
		return p.Listed.Number < file.Number
	}
	return p.Generation <= file.Newest
}

// listedElsewhere reports whether the process that is connecting comes from another socket. The log has none before level 9.
func (t Change) listedElsewhere(v Volume, q *wire.Register) bool {
	arrives := func(p hostProcess) bool { return p.Name == q.Process && p.Listed.Place != q.File.Place }
	return q.Lists == wire.ListProcesses && slices.ContainsFunc(t.clients.HostProcesses[v.Name], arrives)
}

// processWith returns the process that is listed with a token, if its socket has said which that is on its host.
func (s View) processWith(v Volume, token cluster.Nonce) *wire.HostProcess {
	for _, p := range s.clients.HostProcesses[v.Name] {
		if p.hasToken(token) && p.Local != "" {
			return &p.HostProcess
		}
	}
	return nil
}

// noteOwningProcess lets the owner's token find its process, though that has used another socket since it got the token.
func (t Change) noteOwningProcess(v Volume, name cluster.Nonce) {
	all, token := t.clients.HostProcesses[v.Name], v.Ownership.Owner.Token
	at := slices.IndexFunc(all, func(p hostProcess) bool { return p.Name == name })
	if name == 0 || at < 0 || all[at].hasToken(token) {
		return
	}
	all = slices.Clone(all)
	all[at].OwnsAs = token
	t.setProcesses(v.Name, all)
}

// MaxNeighbours bounds wire.Registered.Neighbours, and the exits that one file can report.
const MaxNeighbours = 128

func (p *hostProcess) isOn(host cluster.Nonce) bool { return host != 0 && p.Listed.Host == host }

// neighbours returns some processes of a host's other sockets, so that their exits are reported though those sockets have gone.
// Each attach is given another stretch of them.
func (s View) neighbours(v Volume, file *wire.TokenFile) (some []wire.HostProcess) {
	all := s.clients.HostProcesses[v.Name]
	for i := 0; i < len(all) && len(some) < MaxNeighbours && file.Host != 0; i++ {
		p := &all[(uint64(i)+uint64(file.Attach>>1))%uint64(len(all))]
		if p.isOn(file.Host) && p.Listed.Place != file.Place && p.Local != "" {
			some = append(some, p.HostProcess)
		}
	}
	return some
}

// listProcesses takes a socket's file, and vets the process that is connecting, if there is one.
func (t Change) listProcesses(v Volume, q *wire.Register) wire.Refusal {
	if t.before(9) {
		return 0
	}
	file, listed := &q.File, map[cluster.Nonce]wire.HostProcess{}
	for _, p := range file.Processes {
		if len(p.Local) > maxLocalName {
			p.Local = ""
		}
		listed[p.Name] = p
	}
	var kept []hostProcess
	ownsAs := map[cluster.Nonce]cluster.Nonce{}
	exited := file.Exited[:min(len(file.Exited), MaxNeighbours)]
	for _, p := range t.clients.HostProcesses[v.Name] {
		if owner := v.Ownership.Owner; owner != nil && p.hasToken(owner.Token) && t.amended() {
			ownsAs[p.Name] = owner.Token
		}
		here := p.Listed.Place == file.Place
		arrives := !here && p.Name == q.Process
		switch {
		case !here && p.isOn(file.Host) && slices.Contains(exited, p.Name):
		case arrives && v.outdatesProcess(p) && !v.Ownership.lastWrittenBy(listed[p.Name].Token):
			return wire.Outdated
		case arrives, here && p.precedes(file):
		default:
			kept = append(kept, p)
			delete(listed, p.Name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		kept = append(kept, hostProcess{listed[name], file.FileCopy, v.ID, ownsAs[name]})
	}
	if len(kept) > MaxProcesses {
		return wire.Crowded
	}
	if t.amended() && isNewsForCatalogs(v, t.clients.HostProcesses[v.Name], kept) {
		t.log.Announce(v.ID, NewProcess)
	}
	t.setProcesses(v.Name, kept)
	return 0
}

// isNewsForCatalogs reports whether a process has come to a socket. A shared volume's crowd would rewrite every catalog with each handshake.
func isNewsForCatalogs(v Volume, old, next []hostProcess) bool {
	if v.Shared && len(next) > maxDescribed {
		return false
	}
	known := map[[2]cluster.Nonce]cluster.VolumeID{}
	for _, p := range old {
		known[[2]cluster.Nonce{p.Name, p.Listed.Place}] = p.Volume
	}
	return slices.ContainsFunc(next, func(p hostProcess) bool { return known[[2]cluster.Nonce{p.Name, p.Listed.Place}] != p.Volume })
}

// DescribeProcesses returns the latest that are listed under a name.
func (s View) DescribeProcesses(name string) (described []cluster.SocketProcess) {
	all := s.clients.HostProcesses[name]
	for _, p := range all[max(len(all)-maxDescribed, 0):] {
		described = append(described, cluster.SocketProcess{
			Name: p.Name, Token: p.Token, Generation: p.Generation, Volume: p.Volume, Local: p.Local, OwnsAs: p.OwnsAs,
			Place: p.Listed.Place, Attach: p.Listed.Attach, Number: p.Listed.Number,
		})
	}
	return described
}

// RecallProcesses adds a description's processes to the backup's. Of two entries for one process, the later token stands.
func (t Change) RecallProcesses(name string, described []cluster.SocketProcess) {
	all := slices.Clone(t.clients.HostProcesses[name])
	for _, d := range described {
		p := hostProcess{
			wire.HostProcess{Name: d.Name, Token: d.Token, Generation: d.Generation, Local: d.Local},
			wire.FileCopy{Place: d.Place, Attach: d.Attach, Number: d.Number}, d.Volume, d.OwnsAs,
		}
		switch at := slices.IndexFunc(all, func(listed hostProcess) bool { return listed.Name == p.Name }); {
		case at < 0:
			all = append(all, p)
		case p.Generation > all[at].Generation:
			all[at] = p
		}
	}
	t.setProcesses(name, all)
}

func (t Change) setProcesses(name string, processes []hostProcess) {
	all := t.clients.HostProcesses
	if all[name] == nil && len(all) >= MaxOrphanClientTables { // no socket reports the exits from a deleted volume
		maps.DeleteFunc(all, func(other string, _ []hostProcess) bool {
			_, found := t.cluster.VolumeByName(other)
			return !found
		})
	}
	switch {
	case len(processes) == 0:
		delete(all, name)
	case all == nil:
		t.clients.HostProcesses = processesByName{name: processes}
	default:
		all[name] = processes
	}
}

// copyProcesses is copyClients for the hosts' processes.
func (t Change) copyProcesses(v Volume, to string) {
	namesake, hasNamesake := t.namesakeOf(v)
	both := slices.Clone(t.clients.HostProcesses[to])
	for _, p := range t.clients.HostProcesses[v.Name] {
		if ofNamesake := hasNamesake && p.Volume == namesake.ID; !ofNamesake && !slices.Contains(both, p) {
			both = append(both, p)
		}
	}
	if len(both) > 0 {
		t.setProcesses(to, both)
	}
}

// makeRoomForProcesses is part of an idle volume's release. A host that restarts leaves its last processes here.
func (t Change) makeRoomForProcesses(name string) {
	if len(t.clients.HostProcesses[name]) > MaxProcesses/2 {
		t.setProcesses(name, nil)
	}
}
