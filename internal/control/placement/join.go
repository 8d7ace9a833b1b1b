package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

const (
	// MaxNodes bounds the servers and gateways that have ever joined.
	MaxNodes = 1 << 16
	// keptBoots bounds Node.Over.
	keptBoots = 32
	// maxAddress is the longest host name and port.
	maxAddress = 253 + 6
)

func (t *txn) join(j *Join) error {
	n, err := t.admit(j)
	if err == nil {
		err = t.checkLevel(j)
	}
	if err == nil {
		err = cmp.Or(t.checkProcessName(j.From.Name), t.checkRack(j))
	}
	if err != nil {
		t.result.Joined = wire.Joined{Cluster: t.p.Cluster, Refusal: err.Error()}
		return err
	}
	// The leader has checked this, but another Join may have committed since.
	if replace := n.WouldReplace(&j.Join); replace != 0 && j.Replaces != 0 {
		t.result.Joined = wire.Joined{Replace: replace}
		return nil
	}
	if n == nil {
		n = &Node{Node: cluster.Node{ID: cluster.NodeID(len(t.p.Nodes) + 1)}}
		t.p.Nodes = append(t.p.Nodes, n)
		t.named[j.From.Name] = n
		t.index.addNode()
		t.undrainName5(j.From.Name)
	}
	if n.Boot != j.Boot {
		t.boot(n, j)
	}
	t.quarantineStrays(n, j.Strays, max(j.WeighBefore, n.OtherDisk))
	t.result.Joined = wire.Joined{Cluster: t.p.Cluster, ID: n.ID, Epoch: n.Joined}
	return nil
}

// WouldReplace returns the epoch of the process that a Join would replace without
// naming it, or zero. Only a living process can learn that epoch and ask again.
func (n *Node) WouldReplace(j *wire.Join) cluster.Epoch {
	if n == nil || n.Boot == j.Boot || n.Joined == j.Replaces {
		return 0
	}
	return n.Joined
}

// admit checks a Join, and returns the node's record if it has one.
func (t *txn) admit(j *Join) (*Node, error) {
	name, server := j.From.Name, j.From.Role == cluster.Server
	n := t.named[name]
	switch {
	case name == "" || !server && j.From.Role != cluster.Gateway:
		return nil, errors.New("only servers and gateways join: start this node with a certificate for one of those roles")
	case j.Boot == 0 || max(len(j.Addr), len(j.MachineName), len(j.Portal)) > maxAddress:
		return nil, fmt.Errorf("%s sent a malformed request to join", name)
	case j.Cluster != 0 && j.Cluster != t.p.Cluster:
		return nil, errOtherCluster(name)
	case t.leftOut(j) && !t.removedSinceRestore(j), t.hasUnknownUnits(j):
		return nil, fmt.Errorf("%s's disk was not seen when the managers were restored, and may hold newer data than they know: restore again with it running, or give it an empty folder", name)
	case t.namesManager(cluster.ProcessOf(name)):
		return nil, errManagersName(cluster.ProcessOf(name))
	case server && j.Rack == "":
		return nil, fmt.Errorf("%s names no rack: set its rack", name)
	case n == nil && len(t.p.Nodes) >= MaxNodes:
		return nil, fmt.Errorf("the cluster has had its limit of %d nodes: reuse the name of one that is not removed", MaxNodes)
	case n == nil:
		return nil, nil
	case n.Role != j.From.Role:
		return nil, fmt.Errorf("%s is already the name of a %s: remove that one, or choose another name", name, n.Role)
	case slices.Contains(n.Over, j.Boot):
		// A Join that arrives late would look like an old disk, and shut out the process that runs.
		return nil, fmt.Errorf("%s has been started again since this process began: stop one of the two", name)
	}
	if server {
		if err := t.checkNewRack(n, j.Rack, t.cmd.format); err != nil {
			return nil, err
		}
	}
	return n, nil
}

func errOtherCluster(server string) error {
	return fmt.Errorf("%s's disk belongs to another cluster: point it at that cluster's managers, or if those have lost their disks, keep this one as it is and run `causeway managers restore`; only if its data is not wanted, give it an empty folder", server)
}

// CheckStart says why a server's Join would be refused, as far as that shows without opening its store.
func (s *State) CheckStart(c wire.Check) error {
	if c.Disk != nil && c.Disk.Cluster != 0 && s.p.Cluster != 0 && c.Disk.Cluster != s.p.Cluster {
		return errOtherCluster(c.Name)
	}
	err := cmp.Or(s.checkProcessName(c.Name), s.CheckRack(c.Site), s.CheckRoomFor(c.Identity))
	if n := s.named[c.Name]; err == nil && n != nil && n.Role == cluster.Server {
		return s.checkNewRack(n, c.Rack, Format)
	}
	return err
}

// CheckJoin says why the leader refuses a Join before it asks the log, whose rules below level 9 are laxer.
// The level comes first: a release that is too old misreads its own disk, and any other refusal would be of that.
func (s *State) CheckJoin(from cluster.Identity, j *wire.Join) error {
	if s.p.Restoring {
		return nil
	}
	if err := s.checkLevel(&Join{From: from, Join: *j}); err != nil {
		return err
	}
	n := s.named[from.Name]
	if isOurs := j.Cluster == 0 || j.Cluster == s.p.Cluster; isOurs && n != nil && n.Identity == from && n.Role == cluster.Server {
		return s.checkNewRack(n, j.Rack, Format)
	}
	return nil
}

// boot records a node's new process.
func (t *txn) boot(n *Node, j *Join) {
	last, known, overlaps := n.Boot, n.Knows(), t.mayOverlap(n, &j.Join)
	t.touchNode(n)
	t.recordProcess(n, j)
	t.setMayBeAhead(n, false)
	if j.OtherDisk {
		n.OtherDisk = t.p.Epoch
	}

	d := Decision{Action: ActionJoin, Fact: fact.Fact{Kind: fact.Restarted, Name: n.Name}}
	if last == 0 {
		d.Fact.Kind, d.Fact.Other = fact.Joined, string(n.Role)
	}
	if n.Role == cluster.Gateway {
		d.Gateways = []string{n.Name}
		t.followVerdicts() // it may let a fence that was held back take effect
		t.decide(d)
		return
	}

	d.Servers = []string{n.Name}
	t.separateMachines(n)
	contested := 0
	if overlaps {
		contested = t.contest(n, known)
	}
	old := last != 0 && !slices.Contains(j.Earlier, last)
	if len(j.Earlier) == 0 && !j.Damaged {
		t.forgetDeclared(n)
	}
	if old {
		t.offerLast5(n.Name)
	}
	found, lost, doubted := 0, 0, 0
	for _, u := range t.Held(n.ID) {
		switch {
		case (u.Lost || u.Lacking) && u.Primary == n.ID && slices.Contains(j.Earlier, u.LostBoot):
			// The starts since then served nothing, so it does not matter that this disk missed them.
			if u.Lost {
				// It may still be a snapshot from that start, so it must first reach the floor and the gateways' receipts.
				t.edit(u, func() { u.Lost, u.Lacking = false, true })
				found++
			}
		case old && t.loseCopy(u, n.ID, last):
			lost++
		}
		if u.Primary == n.ID && (u.Lost || u.Lacking) {
			doubted++
		}
	}
	t.takeBackGivenUp(n, !old)
	switch {
	case found > 0:
		d.Fact.Kind, d.Fact.Count = fact.BackWithDisk, found
	case lost > 0:
		d.Action = ActionOldDisk
		d.Fact.Kind, d.Fact.Count = fact.OldDiskLostUnits, lost
	case old && doubted > 0:
		d.Action = ActionOldDisk
		d.Fact.Kind, d.Fact.Count = fact.OtherDisk, doubted
	case old:
		d.Action = ActionOldDisk
		d.Fact.Kind = fact.OldDisk
	}
	if old {
		d.Details = append(d.Details, fact.Fact{Kind: fact.StartsRemembered, Count: len(j.Earlier)})
	}
	if contested > 0 {
		d.Details = append(d.Details, fact.Fact{Kind: fact.EarlierProcessMayRun, Count: contested})
	}
	t.decide(d)
}

// loseCopy stops counting a server's copy, whose data was last seen in the process boot, and
// reports whether that lost the unit. Even a stale copy or a target takes a new epoch, so that
// no Rejoin or FinishMove that is on its way can commit.
func (t *txn) loseCopy(u *Unit, id cluster.NodeID, boot cluster.Nonce) (lost bool) {
	t.edit(u, func() {
		switch {
		case !u.Current(id):
		case !u.Degraded:
			u.Drop(id)
		case u.Lacking:
			u.Lost, lost = true, true
		default:
			u.Lost, u.LostBoot, lost = true, boot, true
		}
	})
	return lost
}

// loseDisk stops counting all of a server's copies. They stay in the records
// as stale, so that the server deletes nothing before a successor is current.
// If the disk works after all they may rejoin, which is better than one copy,
// and they are moved off it just the same.
// With keep, its current copies that are not the only ones are set aside instead (declared.go), and counted.
func (t *txn) loseDisk(n *Node, keep bool) (kept int) {
	t.epoch()
	if n.DiskLost = true; !t.before(9) {
		t.touchNode(n) // so that no server chooses it as a deputy
	}
	t.setMayBeAhead(n, false)
	t.drainUnfit(t.servers())
	if !t.before(5) {
		n.Declared, n.BackEarly = t.p.Epoch, false
	}
	for _, u := range t.Held(n.ID) {
		if t.leavesUnit(u) {
			t.touchNode(n)
			n.Failed = true
		} else if keep && !u.Degraded && u.Current(n.ID) {
			t.quarantineDeclared(u, n.ID)
			kept++
		} else {
			t.loseCopy(u, n.ID, n.Boot)
		}
	}
	n.BehindSinceDeclared = !t.before(9) && t.hasStaleCopy(n)
	return kept
}

// leavesUnit reports whether a declaration leaves a unit as it is, since its other current copies are absent too. Dropping this one
// would serve nothing, and would make the unit depend on which server returns. The server then counts as one whose disk has failed,
// so its copy is compared when it returns, or can be given up by a second declaration.
func (t *txn) leavesUnit(u *Unit) bool {
	if t.cmd.Confirmed == nil || u.Degraded {
		return false
	}
	_, left := slices.BinarySearch(t.cmd.Confirmed.Left, u.ID)
	return left
}

// failDisk takes a stopped disk out of service. Its copies go on counting until
// their partners ask to write alone: the log cannot tell whether a partner has
// restarted on an old disk, and this one may yet return with the newer data.
func (t *txn) failDisk(n *Node) {
	t.touchNode(n)
	n.DiskLost, n.Failed = true, true
	t.drainUnfit(t.servers())
	for _, u := range t.Held(n.ID) {
		if u.Degraded && u.Current(n.ID) {
			t.loseCopy(u, n.ID, n.Boot)
		}
	}
}
