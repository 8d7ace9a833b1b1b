package placement

import (
	"testing"

	"causeway/internal/cluster"
)

// The client cached the first volume of its name. Only the migration to level 7 keeps it off the second.
func TestARestoreRunsTheMigrationsThatItsBackupLacks(t *testing.T) {
	for _, disks := range []cluster.Level{6, 7, cluster.NewestLevel} {
		f := withVolumeAtLevel6(t)
		f.expect("its write to the first volume", f.session("/old"), 0)
		f.must(trash("v"))
		f.must(create("v", 1))
		backup, d := f.Snapshot(), f.disks()
		for _, in := range d {
			in.Catalog.Level = disks
		}
		f.restore(backup, d)
		if refusal := f.session("/old"); refusal == 0 || f.Level() != max(disks, cluster.OldestLevel) {
			t.Errorf("with disks of level %d, the outdated client got refusal %d at level %d", disks, refusal, f.Level())
		}
	}
}

func TestNoEntryRaisesAStateThatWaitsForARestore(t *testing.T) {
	f := withVolumeAtLevel6(t)
	f.BeginRestore()
	if got := f.EntryLevel(); got != 6 {
		t.Errorf("entries are written at level %d, which the last release would take for a finished migration", got)
	}
	f.do(Command{format: Format})
	if f.Level() != 6 {
		t.Errorf("the level is %d, though no migration has run", f.Level())
	}
}

func TestANewClusterHasTheDefaultSettings(t *testing.T) {
	for _, level := range []cluster.Level{cluster.OldestLevel, cluster.NewestLevel} {
		s := New()
		s.Apply(&Command{Init: &Init{Cluster: 1}, format: byte(level)})
		if s.Level() != level || s.Settings() != cluster.DefaultSettings() {
			t.Errorf("a cluster that began at level %d is at %d, with %+v", level, s.Level(), s.Settings())
		}
	}
}
