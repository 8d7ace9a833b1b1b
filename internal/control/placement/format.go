package placement

import (
	"fmt"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Format is the version of the newest commands and snapshots. Earlier
// ones are read as they are: 2 added gaps and Overtake, 3 owners and the trash,
// 4 tags, outdated clients and the rule that a move keeps the last good copy,
// 5 the rules that txn.before(5) guards, and 6 those that replaced the files named format5_*.go.
// From 6 on, an entry's format is the cluster's level.
const Format = byte(cluster.NewestLevel)

// before reports whether the entry is older than a format.
//
// What an entry does never changes. Later entries name units by epoch, so one old entry with a new outcome
// would undo moves that have long been made. Nor may it set a new field: a manager whose snapshot
// already covers the entry would lack that. So every new rule, and every new field, is guarded by this.
func (t *txn) before(format byte) bool { return t.cmd.format < format }

// upgrade brings the state of an earlier release up to date. Each step runs at the first entry of its format or a
// later one, and not when a snapshot is read, so that all managers do it at the same point of the log.
func (t *txn) upgrade() {
	neverLogged := t.cmd.format == 0
	waitsForRestore := t.p.Restoring && t.cmd.format >= byte(cluster.FirstLevel)
	if neverLogged || waitsForRestore { // neither may raise the level: see EntryLevel
		t.cmd.format = byte(t.Level())
	}
	if t.cmd.format >= byte(cluster.FirstLevel) { // it may have been proposed just before the level was raised
		t.cmd.format = max(t.cmd.format, t.p.Format)
	}
	t.upgradeEarlyFormats()
	if from := t.p.Format; from < t.cmd.format && t.cmd.format > byte(cluster.FirstLevel) {
		t.p.Format = t.cmd.format
		t.migrateFrom(from)
		t.close()
	}
}

// migrateFrom runs the migration of each level above one that the state had, up to the one that it has now.
// These are the only steps that a new level adds: both an upgrade and the end of a restore call this.
func (t *txn) migrateFrom(was byte) {
	reaches := func(level byte) bool { return was < level && level <= t.p.Format }
	if reaches(7) {
		t.outdateOnUnwritten()
		t.demoteGroupsOfReaders()
	}
	if reaches(9) {
		t.migrateGivenUp()
		for _, v := range t.p.Volumes {
			t.owners().Resettle(v.owned(), t.cmd.AskedTwins)
		}
	}
}

// upgradeEarlyFormats raises a state from before levels as far as the entry's format, or the first level.
func (t *txn) upgradeEarlyFormats() {
	skips5 := t.p.Format < 5 && !t.before(6)
	if t.p.Format < 5 && !t.before(5) {
		t.p.Format = 5
		t.upgradeTo5()
	}
	if t.p.Format < 6 && !t.before(6) {
		t.p.Format = 6
		t.p.Choices = nil
		t.owners().DropGuesses()
		t.liftCopyRates()
	}
	if skips5 {
		t.permitEarlierDrops()
	}
}

func (t *txn) upgradeTo5() {
	t.respellSerials()
	for _, v := range t.p.Volumes {
		t.owners().ListSharedWriters(v.owned())
	}
	t.owners().MarkUntagged()
	t.inferDestroyed()
	t.dateVolumes()
	t.markBackEarly()
	t.separateMachines(nil) // it drains nobody, since no kernel is known yet
	t.followBlame()         // an earlier release's restore dropped the verdicts, and left their flags
}

func encode(l cluster.Level, v any) []byte { return append([]byte{byte(l)}, wire.Marshal(v)...) }

func decode(what string, b []byte, v any) error {
	if len(b) == 0 {
		return fmt.Errorf("empty %s", what)
	}
	if b[0] < 1 || b[0] > Format {
		return fmt.Errorf("%s has format %d and this build reads formats up to %d: run the release that wrote it", what, b[0], Format)
	}
	if err := wire.Unmarshal(b[1:], v); err != nil {
		return fmt.Errorf("damaged %s: %w", what, err)
	}
	return nil
}
