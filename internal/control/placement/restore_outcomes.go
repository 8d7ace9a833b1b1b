package placement

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Any catalog can show that a request succeeded, but not that a restore has kept its effect. A decision about copies is spread
// over many disks, and a restore can keep a part of it. To act again would judge copies that the operator has not seen.
// So where the effect cannot be shown, the key stays spent, and its repeat is refused with words that hold either way.

const unknownAfterRestore = "this command was carried out before the managers were restored, and it is not known how much of it the restore has kept. " +
	"This repeat did nothing: look at `causeway status` or the volume, and if the command is still needed, give it again with a new key"

func unknown(d cluster.Done) cluster.Done {
	d.Refused, d.Unknown, d.Loss = true, true, nil
	return d
}

// loss describes the command, if it has just made a decision about a server's copies.
func (t *txn) loss() *cluster.Loss {
	var l cluster.Loss
	switch c := t.cmd; {
	case t.result.Err != nil:
		return nil
	case c.Accept != nil:
		l.Server, l.Accepted = c.Accept.Server, len(c.Accept.Units)
	case c.Discard != nil:
		l.Server = c.Discard.Server
	case c.GiveUp != nil:
		l.Server = c.GiveUp.Server
	case c.DiskLost != "":
		l.Server = c.DiskLost
	default:
		return nil
	}
	l.Affected = distinct(append(t.Names(t.affected(t.cmd.Request, t.p.Epoch)), l.Server))
	return &l
}

// outcome tells a success from that of a repeat which made the change again.
type outcome struct {
	request cluster.Nonce
	epoch   cluster.Epoch
}

// doubtDone marks the successes that the disks do not bear out, and adds the backup's decisions about copies, which are judged alike.
//
// A catalog that has a success has the records of its epoch. So a decision about copies needs that of every affected disk that is seen.
//
// A higher epoch shows nothing if a restore has come between. Such a success counts only if that restore kept it,
// or if one catalog has both it and a description that is as new.
func (s *State) doubtDone(merged *gathered, l *line) {
	restored := l.lastRestore()
	kept, saved := map[outcome]bool{}, map[string]map[outcome]bool{}
	witness := func(done []cluster.Done, at cluster.Epoch, volumes []wire.Described) (decisions map[outcome]bool) {
		decisions = map[outcome]bool{}
		described := map[cluster.VolumeID]cluster.Epoch{}
		for _, v := range volumes {
			described[v.ID] = v.At
		}
		for _, d := range done {
			o := outcome{d.Request, d.Epoch}
			if !d.Refused && (at >= restored || described[d.Volume] >= d.Epoch) {
				kept[o] = true
			}
			if d.Loss != nil {
				decisions[o] = true
			}
		}
		return decisions
	}
	for _, in := range s.ownDisks(l.servers) {
		c := cmp.Or(in.Catalog, &wire.Catalog{})
		saved[in.From.Name] = witness(c.Done, c.Epoch, c.Volumes)
	}
	own := s.doneSince(0)
	witness(own, s.p.Epoch, nil)
	merged.Done = cluster.LatestDone(merged.Done, slices.DeleteFunc(own, func(d cluster.Done) bool { return d.Loss == nil }))
	for i, d := range merged.Done {
		o := outcome{d.Request, d.Epoch}
		unsaved := func(server string) bool { return saved[server] != nil && !saved[server][o] }
		if !d.Refused && (!kept[o] || d.Loss != nil && slices.ContainsFunc(d.Loss.Affected, unsaved)) {
			merged.Done[i] = unknown(d)
		}
	}
}

// undone returns a test of whether the units, as they have been placed, go against a decision that their disks had saved.
// An accepted unit waits again if too many servers are gone. A copy that was given up is set aside again if it had yet to be deleted.
func (r *restoration) undone() func(cluster.Done) bool {
	waiting, served, revived := false, map[cluster.Epoch]int{}, map[string]bool{}
	for u := range r.Units() {
		if waiting = waiting || u.Lost; !u.Lost {
			served[u.Accepted]++
		}
		for _, c := range r.copies[u.ID] {
			if (c.Standing == nil || !c.Standing.Quarantined) && slices.Contains(u.Retained(), c.server) {
				revived[r.Name(c.server)] = true
			}
		}
	}
	return func(d cluster.Done) bool {
		return waiting && served[d.Epoch] < d.Loss.Accepted || revived[d.Loss.Server]
	}
}
