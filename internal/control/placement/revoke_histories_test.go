package placement

import (
	"fmt"
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// reissue revokes a name, and returns a credential that is issued afterwards.
func (f *fixture) reissue(name string, others ...string) cluster.Credential {
	f.must(Command{RevokeNames: append(others, name)})
	return f.issue(name)
}

func (f *fixture) issue(name string) cluster.Credential {
	names := f.Revoked().Names
	last := names[slices.IndexFunc(names, func(n cluster.RevokedName) bool { return n.Name == name })]
	return cluster.ParseMark(name, last.Mark()).Shown()
}

func TestRevokingANameCoversWhatAnotherHistoryIssued(t *testing.T) {
	for _, gaps := range [][2]uint64{{0, MinSkip}, {MinSkip, 0}} {
		t.Run(fmt.Sprint(gaps), func(t *testing.T) {
			f := newFixture(t, 2, 4, 0)
			f.reissue("op")
			backup := f.Snapshot()
			f.restartManagers(gaps[0])
			f.reissue("op")
			first, bystander, d := f.reissue("op"), f.reissue("edit"), f.disks()
			lists := []cluster.Revocations{f.Revoked()}

			if err := f.Restore(backup); err != nil {
				t.Fatal(err)
			}
			f.restartManagers(gaps[1])
			second := f.reissue("op")
			if !f.Revoked().Covers(first) || f.Revoked().Covers(second) {
				t.Errorf("%+v misjudges %+v or %+v", f.Revoked(), first, second)
			}
			lists = append(lists, f.Revoked())
			d["s3"], d["s4"] = f.disks()["s3"], f.disks()["s4"]

			for _, from := range [][]byte{backup, f.Snapshot()} {
				notes := f.restore(from, d).Details
				if now := f.Revoked(); !now.Covers(first) || !now.Covers(second) || now.Covers(bystander) {
					t.Errorf("%+v misjudges %+v, %+v or %+v", now, first, second, bystander)
				}
				if !slices.ContainsFunc(notes, func(n fact.Fact) bool { return n.Kind == fact.RevokedAgain && slices.Equal(n.Names, []string{"op"}) }) {
					t.Errorf("the notes are %+v", notes)
				}
			}
			renewed := f.issue("op")
			d["s1"] = f.disks()["s1"]
			f.restore(backup, d)
			for _, list := range append(lists, f.Revoked()) {
				if list.Covers(renewed) {
					t.Errorf("%+v refuses %+v", list, renewed)
				}
			}
		})
	}
}

func TestEveryOldListOfOneHistoryAdmitsTheNewestCredential(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	var newest cluster.Credential
	var backups [][]byte
	for i := range 30 {
		if i%3 == 0 {
			f.reissue("other")
		}
		newest, backups = f.reissue("op", []string{"other"}[:i%2]...), append(backups, f.Snapshot())
	}
	d := f.disks()
	for i, backup := range backups {
		finish := f.beginRestore(backup, d)
		before := f.Revoked().Covers(newest)
		f.must(finish)
		if before || f.Revoked().Covers(newest) {
			t.Errorf("backup %d refuses %+v", i, newest)
		}
	}
}

func TestRevokingANameCoversOneThatALostHistoryRevokedNineTimes(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	backup := f.Snapshot()
	f.restartManagers(MinSkip)
	var held cluster.Credential
	for range 9 {
		held = f.reissue("op")
	}
	if err := f.Restore(backup); err != nil {
		t.Fatal(err)
	}
	f.restartManagers(0)
	f.reissue("op")
	if !f.Revoked().Covers(held) {
		t.Error("the credential still works")
	}
}

func TestRevocationsAreToldApartHoweverManyRestartsCameBetween(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.reissue("op")
	backup, oldList := f.Snapshot(), f.Revoked()
	var held cluster.Credential
	for range 40 {
		f.restartManagers(MinSkip)
		held = f.reissue("op")
	}
	if oldList.Covers(held) {
		t.Error("an old list refuses the newest credential")
	}
	if err := f.Restore(backup); err != nil {
		t.Fatal(err)
	}
	f.restartManagers(0)
	if f.reissue("op"); !f.Revoked().Covers(held) {
		t.Error("the lost history's credential still works")
	}
}

func TestAMarkDoesNotGrowWhileTheManagersRun(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.restartManagers(0)
	first, last := f.reissue("op"), cluster.Credential{}
	for i := range 100 {
		other := fmt.Sprint("edit", i)
		f.reissue(other)
		last = f.reissue("op", other)
	}
	if len(last.LastRevoked().Mark()) != len(first.LastRevoked().Mark()) {
		t.Errorf("%+v has become %+v", first, last)
	}
}
